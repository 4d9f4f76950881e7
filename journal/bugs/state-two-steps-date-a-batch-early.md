# state-two-steps-date-a-batch-early

## How it showed
By reading, and then in a unit test, as a new bug of [the fix that dates a batch by its arrival](log-paused-backup-fakes-a-step.md). A backup's calendar is put back and forward again while Keel is paused there, and its dying owner's last batch comes in between.
The batch looks older than it is, so after the takeover the shard's clock is ahead by that step, and flows can expire that much early.

## Cause
The kernel stamps by the calendar, and Keel saw steps only by comparing clocks before and after.

## Fix
A `timerfd` that the kernel cancels whenever the calendar is set (`keel-io/src/calendar_steps.rs`). If that may have happened since the socket was last empty, no stamp is believed, and the batch counts as new.

## Test
`arrival::tests::a_train_that_comes_between_two_unseen_steps_is_not_dated_before_it_came`, in `keel-io`, fails without the fix. It replaces the expected failure of that name, which asked the arithmetic alone for what its inputs could not tell.
No test sets the machine's calendar, so this one has the timer fire instead. That the kernel cancels it on a step is from `timerfd_create(2)`, and was not tried.

## Cost
One file descriptor for each socket that dates its input, and one system call a second. A pause within a second or so of a real step can still leave the shard's clock late, and `keel who` with a gap.

## Independent check
The timer is read after the socket, so a step before any stamp of that read is seen. A timer that could not be made, or any answer but `EAGAIN`, counts as a step. `strace` showed the kernel accept `TFD_TIMER_CANCEL_ON_SET`. No calendar was set here either.

The new test is a fair replacement. The old one could never pass: its inputs were also those of a train that must be dated earlier. The new one has the same history and the same bound, and goes through `arrived_by`. It failed when the timer's answer was ignored.
It does not show that a stamp is believed when there was no step; `each_datagram_of_a_late_read_is_dated_by_its_own_arrival` does. It passed 433 runs of 433 beside two busy loops for each CPU, and no stall can fail it. A real step of the calendar while it runs could.
