# 0030: Saying that shards have stopped, and what the kernel drops

**The problem.** An independent check killed two of etcd's three hosts in a lab of four nodes. Two thirds of the flows stopped, and `keel status` spoke only of shards that were "unprotected", which
it also says of shards that forward with one complete copy. In overload, likewise, nearly all the loss was in the kernel's queues, and no counter had it.

## What counts as evidence

| Option | Why not, or why |
|---|---|
| The map and the heartbeats | They miss a backup whose workers get nothing while its heartbeats pass, and they condemn every shard of a node that has one stuck worker |
| Packets released by each shard | An idle shard looks dead, and it would add a count to the packet path |
| A probe batch for each question | Exact, but only the owner could answer, and anyone who can scrape could make it write to the log |
| **The log's own progress** | Chosen. An idle owner already sends an empty batch twice a second, and each batch says how far the log is committed. So the owner and its backups each have evidence, at no new cost |

Only the last was built. It is sampled in each shard's turn at expiry. The owner times one batch at a time, and does not merely see whether the log moves: acknowledgements that all come 300 ms
late keep it moving while every packet goes stale. Heartbeats still decide one case, a holder that nobody hears, because they show it in 40 ms where an idle log takes over half a second.

BFD alone cannot say whether an owner can send, since a node that is out of the routes still forwards what it is handed. A node asks for a router's Ethernet address twice a second while BFD is down, so
the replies decide that. The evidence has a request of its own, because the status of a node waits for every worker, and a stuck worker is one of the things to report.

## The metric

The owner that matters is the one that cannot be scraped. A series for each shard, joined by a recording rule, would be right only inside Prometheus, and would be a second definition beside the command's.
Verdicts in heartbeats would cost the pulse thread work at every beat. Instead a scraped node asks the others, with the command's own code. That is N questions for each node's scrape, so a count is reused for
N tenths of a second, which holds each node to ten questions a second. At 48 nodes the metric can then be 5 s old. Beyond a few hundred it would be too old, and verdicts should travel in heartbeats after all. Only four nodes were measured.

## Figures

Four nodes, on a machine that had more runnable threads than CPUs. Times include starting `keel-lab` and `keel`.

| | |
|---|---|
| Answers with any shard stalled: idle; during drains and undrains; while a node rejoined; at 250,000 packets/s | 0 of 563; 0 of 810; 0 of 331; 0 of 338 |
| `keel status`: healthy; with two nodes dead and no quorum; with the file's own node dead as well | 14 ms; 114 ms; 217 ms |
| From a kill with no quorum to the first report | 113 ms, which is the first answer |
| From losing the log of idle shards, with heartbeats intact, to a report of them all | 673 to 796 ms, in five tries |

With three workers on one shared CPU and 90 times what they carried, most answers had shards `unacknowledged`. More packets went stale in the gate (4.5 M) than were released (3.3 M), so this was left as it is.

## The kernel's drops

`SO_MEMINFO`, `XDP_STATISTICS` and `PACKET_STATISTICS` are read through duplicates of the descriptors, so no worker takes part. `SO_RXQ_OVFL` gives the same count at the price of a control message for each read.

The count is of socket buffers, and one can hold a whole GRO batch. In that flood, sent in batches of 64, 182.1 M packets were offered, 25.6 M were read, and the kernel counted 2.45 M drops: one for every 64 packets lost.
Multiplying by the mean size of the batches that were read would give a figure in packets, but it would be a guess, so the counters keep the kernel's unit and the documents name it.
