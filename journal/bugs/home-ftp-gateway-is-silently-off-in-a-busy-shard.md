# FTP's gateway was silently off in a busy shard

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** While others had filled the table up to its reserve, a new control connection was never read, and nothing was counted.

**Cause.** A stream's two records were refused whenever the reserve was in force, however few its subscriber had.

**Fix.** They are admitted by `table_has_room`, as a flow is. A refusal counts as `ftp_ports_refused`.

**Test.** `gateways::a_subscriber_with_few_flows_has_the_gateway_in_a_table_that_others_have_filled`.

**Cost.** A subscriber's streams are not in its count of records, so control connections can take up to three times its part of the reserve.
