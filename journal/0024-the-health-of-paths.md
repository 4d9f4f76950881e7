# 0024: The health of the paths between nodes

## Problem
A node judged its peers by heartbeats alone, which are small and have a port of their own. A test from outside dropped
only the datagrams for one worker's port, and then only those over 1,000 bytes. A quarter of the flows stopped, for good,
and `keel status` showed a healthy cluster. A node that came back behind such a firewall was even given copies.

[docs/operate/network.md](../docs/operate/network.md) says what Keel does now. This is how it came to that. How a node is given up has changed since: see
[0033](0033-a-ping-test-before-an-eviction.md).

## Who can tell that a path is bad?
The hard part is not to notice silence but to know whose it is. A worker that stalls for 100 ms, or whose socket overflows,
looks from the other end just like a dead path, and both happen on healthy virtual machines.

| Way | Why not, or why |
|---|---|
| Time out the log's acknowledgements | It says nothing of paths that carry only hand-offs, and cannot tell a slow backup from a dead path. Not built |
| Send the heartbeats from the workers' sockets | Load would then look like death, which the separate thread exists to prevent. Not built |
| Probe, and wait for an echo | The prober cannot tell the direction at fault, nor a stalled peer from a dead path. Not built |
| **The receiver compares what came with what the sender says that it sent** | Built. The sender's count comes in its heartbeats, as in an RTCP sender report. A stalled sender claims nothing new, and the receiver knows how far it has read and whether its socket overflowed |

Loss is the gaps in the sequence numbers that sealed datagrams already have, so real traffic is measured at the cost of two
additions a datagram. It is put to a CUSUM test in which no 20 ms counts for more than two datagrams, since one lost
GSO batch is dozens of them.

## Go round it, or move the copy?
Both were built. `251d891`, "Experiment: move the copy off a bad path, even where a detour exists", treats a bad path like a
cut: one end evicts the other, and only hand-offs take a detour. `239a1ed` sends the log by way of a third node too.

They took turns on the EPYC with the traffic of `harborline.toml` at pace 0.5, while all that one node sent to another's worker was lost for 8 s.
No run had a breach.

| | Longest outage, ms | Shards with one copy for, s | p99, ms |
|---|---|---|---|
| Move the copy | 134, 116, 118 | 3.7, 3.7, 4.1 | 1.38, 1.30, 1.10 |
| **Detour** | 82, 97, 88 | 0, 0, 0 | 1.01, 0.90, 1.06 |

The detour is a little quicker, but what decided it is the middle column, and that a mistaken detour costs nothing but a hop.
That lets the threshold for loss be as low as 1%. The copy is moved only when no detour exists.

## What we got wrong
Our first version passed every lab test and 600 seeds of its own scenario. A review, and longer runs of the simulator, then found these.
The remedies for the first three were not enough: 47 more seeds in 24,600 failed, and an idle lab that lost 30% on every path
evicted healthy nodes. [0033](0033-a-ping-test-before-an-eviction.md) replaced them.

- **A fault of the whole network was taken for one node's.** Paths are graded some milliseconds apart, so for a moment the first
  node looked like the only bad one, and was evicted. The same happened in reverse when the fault was mended. We made the cause
  last for three probes, and the peer that showed the network to be sound had to have been spared by the fault.
- **A node that restarted after a storm of loss** had clean paths while all the others were still held down. One node took that as proof
  against its live peers and evicted them, and the simulator lost a shard. We made a newcomer no such proof for 20 s.
- **With 2% loss everywhere, a dead node was never given up**, since no peer was clean. We asked only for a peer that was clearly better.
- **Corruption excused itself.** The kernel counts a bad checksum among a socket's drops, which we took for an overflow. Drops now excuse a path
  only if the worker has also seen a backlog.
- **Loss that only load causes came back every 16 s**, because probes alone were clean. The hold-down for that kind now grows to 512 s.
  So such a path is still retried, and each retry of a node with no detour is a failover.

## Measured
`keel-lab bench workloads/bad-paths.toml --nodes 4 --scale 0.1 --warmup 10`, three runs in a row on the Xeon ([reports](../reports)). It is at a tenth of the
reference load because the lab has to cut batches into single datagrams in order to lose some of them.

| What is lost | Longest outage, ms | What Keel did |
|---|---|---|
| All from one node to another | 84, 78, 91 | A detour |
| The same, above 1,000 bytes | 0, 29, 48 | A detour |
| A tenth of them | 0, 0, 0 | A detour. Scattered losses make no outage as the bench defines it |
| All that any node sends to one | 152, 146, 163 | A failover, and two copies again in 0.5 s |

All three runs passed, so loss was within its limit of 0.001% from 300 ms after each fault.

The frames of that workload are small, and so are nearly all its datagrams at that load. `bad_paths::` in the lab's tests sends large ones.

In the simulator, `keel-sim --bad-path` requires that no datagram of the log and no hand-off is lost later than 300 ms after a path
dies or its MTU shrinks. For a share of loss it allows 2 s, because its traffic is so light that a path carries little but probes.
Five planted bugs (`bad-path-*`, `daemon-small-probes`) check that these tests can fail.

## Not done
The times for large clusters were worked out from the timers, and with 24 nodes they missed the 300 ms (0033). The links to the routers are not probed at full size.
