# A repeated SYN moved a connection that its client had opened

**Found by** an independent test of subscribers' traffic. The first SYN-ACKs were lost, as in a failover, and their backend was taken out. From 14 to 28 of 50 Linux clients connected, and were then reset.

**Cause.** Both ends repeat after a second. The SYN-ACK opened the client's connection, and the SYN that crossed it moved the record, which stayed only once the client's ACK had passed.

**Fix.** A copy of a SYN stays with a backend that has answered it, unless that is down.

**Test.** `health::a_syn_that_has_been_answered_stays_…` was seen to fail without the fix.

**Cost.** If a backend is taken out and stopped before its lost answer is repeated, that client fails to connect. A backend that is wrongly found down in the same second still loses the connection: to keep it there would hang the clients of one that has really died.
