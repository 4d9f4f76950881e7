# log-paused-backup-fakes-a-step

**Mended.** The expected failure that this names now passes, as `a_backup_whose_whole_machine_was_paused_takes_over_with_its_owners_clock`.

## How it showed
An independent check ran `audit/run thirds --episodes thirds,storm,chaos,fault_without_etcd --seconds 90 --set node.workers=2 --seed 1098372119` on `994f845`. Two of 52 answers of `keel who` were gaps of the kind `calendar`, though no calendar
had moved, and the first still was after a minute. A backup had been paused for 1.25 s while its owner was killed. The twelve shards of that owner each logged a step; it was 1.25 s in the two that were read.

## Cause
A backup set the shard's clock from each batch as it read it (`keel-state/src/replica.rs`). After a pause those are old, and if their owner is dead no fresh one follows. So the clock loses the length of the pause.
That only makes flows expire late, but the block log takes a difference of over half a second between that clock and the calendar for a step.

## Fix
When a read of the peers' socket may have waited for over 50 ms, the worker asks for a time by which each datagram had surely arrived (`Io::arrived_by`), and the engine adds the wait since then to the age in each batch
(`Engine::sort_late`). A batch was sent before it arrived, so the backup's clock is still never ahead of the owner's (rule 9).

That time is the kernel's stamp of the datagram's own train, less the *least* offset of the calendar that has been seen from when the socket was last empty until after the read, and no later than now (`keel-io/src/arrival.rs`).
So one step either way can only make a batch look newer. A stamp that still comes out before the socket was last empty is not believed. The simulator gives its kernel's stamps too, so its judge of early expiry covers the worker's and the engine's part.

## Test
- `a_backup_that_was_paused_takes_over_with_its_owners_clock_less_only_the_time_in_transit`, in `keel-worker`. It was seen to fail with the dating turned off.
- `no_step_of_the_calendar_dates_a_train_before_it_came`, in `keel-io`. It was seen to fail with the furthest offset in place of the least.
- `each_datagram_of_a_late_read_is_dated_by_its_own_arrival`, in `keel`, on real sockets.

The first case, on a lab, left 9 of 60 holders unnamed just before the fix, and none with it. It has been deleted. Every promise held in the simulator's seeds 0 to 299.

## Cost
A stamp is copied with each datagram from a peer, and each read makes a few more comparisons. Nothing is added for each packet, and the instructions were not counted. No format changes.

## What remains
- **A pause of the whole machine.** Its kernel stamps the batches as it resumes. The backup then sees the same in two histories: the batch waited outside the machine for a second; or the owner's machine stood still for that second too, clock and
  all, and sent the batch just now. In the first the clock should be put forward, and in the second that would put it ahead of the owner's. A batch that the network or a paused relay held up is the same. The clock stays late, and the log
  answers `gap`. The test is `open_bug_a_backup_whose_whole_machine_was_paused_takes_over_with_its_owners_clock`.
- From reading: a step of the backup's own calendar during the pause, or a pause that begins between the two readings of the clocks that make an offset, leaves the batches looking new, as before.
- This fix at first let flows expire early after two steps that cancel out, which is [mended](state-two-steps-date-a-batch-early.md).

## Independent check
It looked, by reading, for a way to put the backup's clock ahead of the owner's, and found none that matters. No lab was run.

- **The wait counts once.** It runs up to the `now` with which the batch then sets the clock, and which is read after the socket. An overdue datagram is taken out of the read before the rest is sorted.
- **A batch that waits for a gap** keeps its raised age together with that same `now`. A relay passes on the bytes, not the raised age, so only the last hop's wait counts.
- **A train has one stamp.** Should that be its first datagram's, the others look older by the time for which GRO held it: one poll of the card, or `gro_flush_timeout` if that is set. That was not tried.
- **Nothing overflows.** An age on the wire has 63 bits of milliseconds, far less than a `Duration` holds, and the subtractions saturate. The order of batches does not depend on their ages.

`each_datagram_of_a_late_read_is_dated_by_its_own_arrival` passed 1,622 runs of 1,622 beside two busy loops for each CPU. It would fail if its thread lost the CPU for over a millisecond between two adjacent readings of the clocks, or if the calendar were set while it ran.
The tests in `keel-worker` run on a test's clock. The older tests changed only to supply the stamp.
