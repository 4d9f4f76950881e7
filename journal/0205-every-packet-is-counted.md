# Every packet is sent or counted as dropped

## The problem
[A planned move dropped parked packets](bugs/a-planned-move-drops-parked-packets.md), and only the bench's figure of loss showed it. Each drop had been given a counter by whoever wrote it, and nothing checked that all had.

## When to give up a parked packet
| Option | |
|---|---|
| Wait 200 ms in place of 20 | Measured: 0 lost in two runs, against 6,031 and 7,289. But a flood that the owner drops then has its shard's room for a whole hold |
| Have the owner answer every drop | Exact, but it needs a new message, and a flood would be answered packet for packet |
| Give up only when the room is needed | Some hostile packet is always unanswered, so the queue would always be 200 ms long and not 20, and its buffers taken. A move under a flood would still lose packets. Not built |
| Give up only on a verdict of the same epoch | The old epoch's packets then block the front of the queue, so the defence is off for a hold after each move. It also misses the old owner's own reordering, which is within one epoch |
| **On a change of route, move the parked packets to a second list. Keep order at the old owner** | Chosen. A verdict looks in that list only when it has missed the first, so the usual path has no new test |

## The check
The first plan was for the bench to add up the nodes' counters. That cannot be exact. A killed node takes its counts with it, the kernel drops datagrams without saying how many packets were in them,
and some `drop_` counters count frames that never were `packets_in`.

So each worker keeps its own balance (`keel-state/src/engine/balance.rs`), and works it out between two rounds, whenever its counters are asked for. The two ends come from the wire's code and not from the engine's:
what the ingress took, and what the egress sent or counted. No clock and no other node is in it, so it is exact under any load or fault. The simulator checks it after every round, with its sockets' counts as the ends;
`testing::Pair` after every packet, which covers the NAT's tests and the fuzzers; the bench five times a second; and `make count` after every scene.

A parked packet counts as being where its headers are, and then its verdict. To count the stored bytes instead would have balanced on the old code too, since it did count `packets_unanswered`.

A function may take a packet and emit nothing, which would hide any drop. So the NAT says how many it has taken on purpose, from its own counts of fragments, and the balance compares the two.

All the new counts are made once for a datagram or a release, or on a cold path. The link counts a train's packets in the high bits of its count of their bytes.

## Drops that had no counter
These were found by reading, in working out the balance. With them counted it showed no further one.

| What was dropped | Now |
|---|---|
| A parked packet whose verdict came after it was given up | `drop_stale` |
| Hairpins that had passed the gate, when their owner was replaced before its next flush; and the count of what its gate had turned away since the last | `drop_unacknowledged`; `drop_gate_full` |
| What one transaction emitted beyond 128 kB | `drop_gate_full` |
| Headers with no ticket | `drop_no_ticket` |
| The fragments of a datagram that was given up or contradicted, and repeated ones | `drop_fragment` |
| Packets and verdicts in a datagram that the node could not send. Only the datagram was counted, and not as a drop | `drop_unsent_to_peer` |
| Frames that went stale in a sending ring, and were spoiled there | `drop_stale_in_ring` |

## Seen to fail
| With | The check said |
|---|---|
| The old parking: no second list, and a late verdict not counted | The simulator failed at seed 5. A bench on memif whose processes were stopped in turns failed with 874 packets, and the same run on the mended code had none |
| `full-waiting-queue-is-no-drop` | The simulator failed at seed 3 |

The run that first showed the loss, at 16 Gbit/s, was not repeated. At a fiftieth of its rate, three kills and three restarts left no verdict unmatched.

## Cost
Instructions, by `make count`, before and after.

| | VXLAN | memif |
|---|---|---|
| TCP packet of a live flow | 1,146; 1,147 | 1,720; 1,721 |
| Hand-off | 464; 468 | 354; 356 |
| Parking | | 1,516; 1,519 |
| Harborline's average packet | 1,909; 1,913 | 2,406; 2,409 |

The first row differs by as much between two runs of one build. The hand-off's rise is all in `keep_served`, where the link's code is inlined, and seems to be the choice of registers:
with the link's unknown peer out of line it was 470 on VXLAN, and without the count of a train's packets as well, 473. Neither was kept.

## Not covered
The last two, and `drop_worker_behind`, come after the balance has counted a packet as sent on, so only their own tests hold them. What the network between nodes loses can be worked out from the counters, but is not judged.
Reports for the logs pass the gate as packets do, and one that is dropped there still counts as a packet.
