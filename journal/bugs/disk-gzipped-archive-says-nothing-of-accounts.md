# A small gzipped archive says nothing of accounts

**Mended.**

**Found by** an independent test of disks and the log: after `gzip -r`, answers lacked `sessions`.

**Cause.** One of the two looks for a log of accounts did not try the packed name.

**Fix.** Both use one test.

**Test.** `a_packed_log_of_accounts_is_noticed_though_it_lacks_the_subscribers_file`.

**Cost.** None that can be measured.
