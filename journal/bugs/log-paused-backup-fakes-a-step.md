# log-paused-backup-fakes-a-step

## How it showed
An independent check ran `audit/run thirds --episodes thirds,storm,chaos,fault_without_etcd --seconds 90 --set node.workers=2 --seed 1098372119` on `994f845`. Two of 52 answers of `keel who` were gaps of the kind `calendar`, though no calendar
had moved, and the first still was after a minute. A backup had been paused for 1.25 s while its owner was killed. The twelve shards of that owner each logged a step; it was 1.25 s in the two that were read.

## Cause
A backup sets the shard's clock from each batch as it reads it (`keel-state/src/replica.rs`). After a pause those are old, and if their owner is dead no fresh one follows. So the clock loses the length of the pause.
That only makes flows expire late, but the block log takes a difference of over half a second between that clock and the calendar for a step.

## Fix
None yet.

## Test
`open-bugs/run log-paused-backup-fakes-a-step` is expected to fail. Its control passed, and then 10 of 60 holders were not named.

## Cost
None.
