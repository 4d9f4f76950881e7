# leads-worker

## Reordered packets without parking

Five runs of the bench had counted 29 to 24,192 reordered packets. This first try did not reproduce it. [A second](leads-times.md#reordered-packets-without-parking) did.

Pairs of a large and a small packet, 0.3 to 3 ms apart, went through four nodes with no parking, and were judged by the kernel's times of arrival at one socket.

| Other traffic offered to their node | I/O thread | Fault | Pairs reordered |
|---|---|---|---|
| 900,000 packets/s | No | | 0 of 5,674 |
| 900,000 | Yes | | 0 of 5,453 |
| 100,000 | Yes | A kill | 0 of 7,019 |

The machine was busy, so the sender may have fallen short of those rates. No run had a detour, or a long path on which hand-offs linger.

By reading, a flow's packets take one path of first-in, first-out queues for as long as its entry node, its owner and the detour between them stay the same. When one of those changes, a packet on the new path can overtake one on the old,
which [the guarantee](../../docs/reference/guarantees.md#4-order) does not cover. The bench also takes the order in which its threads report for the order of arrival, so it can count reordering that did not happen when a flow changes its node.

## The other leads

Both reproduced: [config-hold-shorter-than-rounds](config-hold-shorter-than-rounds.md) and [daemon-refusing-outlasts-surge](daemon-refusing-outlasts-surge.md).
