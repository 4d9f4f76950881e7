# A lost SYN starts a relay

An independent test of [the relay](a-pause-after-a-partition-is-taken-over-late.md) found it. With one member dead and 3% of TCP lost between the other two, etcd had 14 to 28 elections in 12 s and took 167 to 231 writes. Before the relay it had 9 to 20, and took 225 to 295.

**Cause.** One failed call counted as a partition. The next started a relay, which closes streams that work.

**Fix.** It takes ten failed calls in a row, which is half a second. At 20% loss a call fails one time in three, so four in a row would still be common. Three runs had 9, 15 and 12 elections, and 275, 260 and 261 writes.

**Test.** `etcd_members::a_lost_syn_is_not_taken_for_a_partition`. It is meant for attendants that [always call](a-cut-between-followers-is-not-relayed.md), and did not fail with the programs in which the bug was found.

**Cost.** After a shorter cut the member waits for TCP's next try.
