# 0022: Comparing copies, and explaining a packet

## Problem
A backup that has silently parted from its owner is found out only at a failover. But under load the two are never at
the same point, so most ways of comparing them raise false alarms.

## Options
Only the last was built.

1. **List both copies and compare**, asking again about what differs. A busy flow differs every time, and the busy
   flows are the ones that matter.
2. **A running hash**, updated with each change. It costs every packet, and it covers what was applied and not what
   is in memory now, so it would miss a flipped bit in an idle record.
3. **Digests in the log.** The owner hashes 256 slots (XXH3) and logs the result as a 20-byte change. The log's order
   makes the comparison exact. Digests are numbered, so a backup can say which it has compared without a gap, and
   `keel verify` only has to wait until that covers a whole table.

## Numbers
Three idle nodes with one worker and 1.8 million owned slots each, on a busy machine. CPU is a worker's, as owner and
backup together, in two samples of 15 s. The work does not depend on how many slots are in use. It was not measured
under load.

| Slots a second | 0 | 10,000 (default) | 80,000 | 500,000 (`keel verify`) | 2,000,000 |
|---|---|---|---|---|---|
| CPU | 0.14% | 0.25–0.29% | 0.42–0.47% | 9% for 3.7 s | 21% for 1 s |

`keel verify` first ran at the last of these, which is too much to take from a worker under load.
It also gave up if it began just as the node in its configuration died, and etcd could not answer either. The lab test
found that in one run of six. It now tries for 10 s.

The simulator runs the check in about half of its setups, and fails on any difference. The other half stay without,
since digests keep a log moving that might otherwise be seen to stick. Three of the planted bugs are now first caught
by a digest. The model check runs without them.

## Explaining a packet
Calling the checks one by one would have been a second copy of their order, and a read-only mode in `Transaction` a
branch for every packet. So the owner runs the real transaction with a log of its own, and undoes that log
(`keel-state/src/engine/rehearsal.rs`). The one trace that it can leave is in which free slot or port is chosen next.
