# Dead collectors over UDP hold up a live one

**Mended.**

**Found by** an independent test of accounting. Seven of them delayed a message by half a minute.

**Cause.** All connections over UDP took turns, though only those to one server share its one ICMP error a second.

**Fix.** Each server has its own turn.

**Test.** `connections_over_udp_to_different_servers_do_not_wait_for_each_other`.

**Cost.** None.
