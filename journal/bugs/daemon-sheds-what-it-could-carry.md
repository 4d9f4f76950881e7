# daemon-sheds-what-it-could-carry

## How it showed
[daemon-overload-declared-in-long-rounds](daemon-overload-declared-in-long-rounds.md) left two ways. On the clock of `floods` in `keel-worker`:
- A burst of 100 ms of hand-offs, on a load of four fifths, lost 11,500 packets while its backlog drained.
- A worker that was nine tenths busy, and whose rounds settled at 13 ms, counted as overloaded. With the load spread over all its subscribers it shed a tenth of their packets, and at 22 ms over a fifth.

## Cause
A worker shed once it had been behind with its peers for 200 ms, whatever `Overload` thought. And hand-offs that had waited for 10 ms were a backlog that stood, although each round emptied the queues.

## Fix
Being behind makes only an overloaded worker shed. A round that empties every queue within a quarter of the hold starts no overload and no shedding, and fails no trial. It still starts the 100 ms for which a backlog must stand, so a flood that makes rounds grow fast is noticed as soon as before.

Taking the first rule away altogether was tried. It doubled the longest wait at the start of a real overload, in the queue that acknowledgements share.

## Test
`a_long_burst_of_hand_offs_is_worked_off_without_loss` was the expected failure. `a_worker_that_keeps_up_in_rounds_of_over_10_ms_is_not_overloaded` has the loads that lost packets without the fix.
`a_worker_that_all_its_subscribers_overload_sheds_before_its_input_is_stale` holds the other side. No existing test was changed.

## Cost
A slight overload is noticed later, when rounds reach 50 ms. At 1.06 times what the worker can carry, the longest wait rose from 23 to 58 ms, and at 1.27 times from 70 to 113 ms. At 1.6 times and more it is as it was. Nothing is added for each packet.

**Still open:** after a real surge, a worker whose usual rounds last over 10 ms goes on cutting a subscriber that sends most of its load. Each cut shortens the rounds, they grow back, and the next cut puts off the trial.
To have the trial all the same would make the others wait for over 50 ms every two seconds of a real flood. `open_bug_a_heavy_subscriber_is_let_go_after_a_surge_even_if_rounds_last_over_10_ms` shows it.

**Seen, and not changed:** in a lasting overload by all subscribers, in long trains, waits as long as those at its start come again later. They stayed under the hold.

## Independent check
The lab's tests of overload, floods, stale input, monitoring and slow workers pass. No existing test was changed: the helper for rounds only sets `kept_up` to false, which is the old meaning.

**Found:** a quarter of the hold is 225 ms at the longest hold. A flood of 1.06 times what can be carried then kept the others waiting for 181 ms, against 54 with the default. The limit is now 50 ms at most.
`a_long_hold_does_not_let_a_flood_keep_the_others_waiting_for_longer` was seen to fail without that.

No flood in 256 settings went unnoticed. In lumps 20 ms apart, at a worker that rests between them, the others waited up to 179 ms, which is within the hold.
What was still open is mostly mended: [daemon-heavy-subscriber-cut-after-surge](daemon-heavy-subscriber-cut-after-surge.md).
