# 0043: The log on a long and lossy path

## Problem
Keel's transport was tuned on one machine, where a round trip takes 0.2 ms and nothing is lost. Between separate virtual machines it takes 2 to 4 ms under load, and the network charges by the datagram.
[0040](0040-a-slice-beside-each-node.md#what-it-showed-of-keel) showed what followed.

| What was seen | Why |
|---|---|
| A new copy took 4 to 9 s, and the retained log reached its bound. That caused every loss of over 300 ms | A window of 32 batches is 65 KB, or about 20 MB/s at that round trip, and a copy may use half of it. A copy in spare time also waited for "at most three batches outstanding", which was never true |
| 36,000 batches sent again in a run that had 33 out of order | The timeout was a fixed 5 ms |
| One lost datagram cost every batch behind it | The backup threw those away |
| A datagram for every few packets | A round sends to each peer that it has anything for, and rounds were as short as on one machine |
| Probes of 9,000 bytes would take nearly as much of the network as the log, on 48 nodes | 32 paths in each turn |

## What was built
All but the last follow from one measurement: the round trip from a worker to its backups (`keel-state/src/round_trip.rs`). Up to 0.5 ms nothing changes, so one rack behaves as before.

- **The window grows with the round trip**, from 32 batches to 256, and the timeout grows too.
- **A backup keeps batches that come after a gap**, and its acknowledgement has a bit for each (`early.rs`). The owner sends only the missing ones. Those bits acknowledge nothing, so rule 3 is as it was,
  and to the protocol a kept batch is one that the network delayed. It remembers when it came, or it would set the shard's clock back.
- **A round gathers input** for a quarter of the excess round trip, and at most 1 ms. A worker that has left input in a queue does not wait.
- **Hand-offs linger** for up to 4 ms, in proportion to the round trip and to the number of peers. They still leave at once when the log goes to the same peer. They keep the deadline that they had (rule 10).
- **Full-size probes** go over 8 paths in a turn. The small ones still go over 32.

## Options
| Question | Chosen | Not chosen |
|---|---|---|
| How to estimate | A running median: each sample moves it by an eighth | TCP's mean and variance. One stall of 150 ms would move a mean by 19 ms, and such stalls come every few seconds |
| For whom | One estimate for each worker | One for each backup. A new backup would start from nothing, just when it has the most to be sent |
| A larger window | Only on a long path | Always 256. It would have changed what [the number](../docs/reference/performance.md) was measured with, for no gain there |
| Sending to 47 peers | Linger | Two hops through groups. That halves the datagrams again but doubles the bytes, and [the slowest machines](0044-forty-eight-machines.md) are short of bytes. It was not built |

## Measured
Six separate virtual machines, with two workers and a failure timeout of 100 ms. One machine loses 2% of what it is sent for 7 s, and later another is killed. Before is `d3ad803`, and after is a draft of this change.
**Each line is one run.** None had a breach, and their reports are `reports/six-*.json`.

| | Two copies, s | Batches, M | Sent again | Cores, all nodes | p50, p99, ms | False failovers |
|---|---|---|---|---|---|---|
| `direct`, pace 1, before | 3.2 | 6.8 | 38,899 | 7.1 | 3.0, 12.8 | 0 |
| after | 1.3 | 4.2 | 5,130 | 5.9 | 3.8, 17.7 | 0 |
| `ecmp`, pace 0.5, before | 3.7 | 6.1 | 46,230 | 6.3 | 6.4, 20.4 | 4 |
| after | 4.4 | 4.2 | 4,165 | 4.6 | 5.7, 17.9 | 1 |

Gathering costs about a millisecond of latency with `direct`. With `ecmp` the copy is no quicker; we did not find out why. That run also reordered 29 packets of 131 million, and the one before none.
The likely cause is a packet that took a detour and overtook one that lingered.

## Wrong guesses
- **"Eight probes in a turn will do, small ones too."** The simulator's test that a dead port is worked round as soon among 24 nodes as among 5 failed. A path with little traffic is found dead by its small probes.
- **"Nobody needs a round trip of over 10 ms."** The estimate first stopped there, and took no sample while there was a gap. On 48 machines the queue of one overloaded machine reached 270 ms, and the cluster
  sent 1.2 million batches again. The estimate now goes to 50 ms, and a batch that is reported beyond a gap is a sample too.
