# A one-way partition stalls torn shards

**Open, and no fix has been tried.** Found by an independent test of subscribers' traffic. 0.2.0 has it too.

**How it showed.** Of four nodes, the two with etcd's majority could no longer send to the others. In 4 of 8 runs only 80 to 160 of 240 flows then worked, where a cut both ways left 200. With two zones, all shards stopped in 1 of 8. It also showed if the other direction was cut 100 ms later. It lasted until the network was mended, and no flow was lost.

**Likely cause**, from `keel status` and the logs. The side without etcd loses its peers first, and sends its failover. That write commits, but neither its answer nor the watch comes back. So the owner that the map names never learns of it, and the other side has only a kept copy. Beacons carry no entries; if they did, the named side could serve.

**Test.** `open-bugs/cases/one-way-partition-stalls-torn-shards.py`.
