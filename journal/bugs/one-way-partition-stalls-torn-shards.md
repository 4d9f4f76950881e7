# A one-way partition stalls torn shards

**Open.** Found by an independent test of subscribers' traffic. 0.2.0 has it too.

**How it showed.** Of four nodes, the two with etcd's majority could no longer send to the others. In 4 of 8 runs only 80 to 160 of 240 flows then worked, where a cut both ways left 200. With two zones, all shards stopped in 1 of 8. It also showed if the other direction was cut 100 ms later. It lasted until the network was mended, and no flow was lost.

**Cause.** The deaf side gives its failover to the member of etcd on its own side, which has yet to miss its leader, and passes it on with no round trip. The write commits, but neither its answer nor the watch comes back. So the owner that the map names never learns of it, and the other side has only a kept copy. The cut stalled shards in 6 of 14 labs, and in none of 14 when etcd's peer port alone was cut the other way too.

**Tried.** In `control/precedence.rs`, a node that had lost two or more peers held its failovers back until etcd had answered a linearizable read that began after the cut, for at most 100 ms from the cut. None of 48 labs then stalled, and a zone's failover took 12 to 45 ms from the first suspicion, against 4 to 51. It would not cover an election timeout of over 50 ms, or nodes of 0.2.0.

It is left out because, with its timing, the simulator's seed 1206 reports a breach of survival, in which a SYN-ACK was let in. The cause of that has not been found.

**Test.** `open-bugs/cases/one-way-partition-stalls-torn-shards.py`.
