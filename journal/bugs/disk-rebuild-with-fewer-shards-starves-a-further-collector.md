# After a rebuild with fewer shards, a further collector misses the events of the others

**Mended.**

**Found by** an independent test of the log's disks and collectors. It lacked two thirds of 600 blocks, with no warning.

**Cause.** Only the files of the present plan's shards were looked for, and lines with blocks of another size were dropped in silence.

**Fix.** The hour's folder says which files there are, and each line which ports.

**Test.** `the_shards_of_an_earlier_cluster_are_sent_too`.

**Cost.** None.
