# verdict-waits-for-the-next-beat

## How it showed
`a_quiet_cluster_acts_on_every_failure_within_50_ms` failed with one set of changes, where a deaf node took 31 ms against 30, and passed with the next. Its 24 faults of each kind only sample a tail that was there all along.
With 100 of each, `keel-sim --detection` found a deaf node at 32 ms before those changes, and a cut at 47 ms, against 45, after them.

## Cause
There were two, and each made a verdict wait for the next beat.
- A node that suspects a peer asks the others for an answer at once. If its next heartbeat overtook that one, the question was dropped with the rest of it.
- The wait for a broken link, half a timeout, was not among the detector's deadlines. It lasted for up to a beat longer.

## Fix
An overtaken heartbeat's question is answered, and the control thread wakes when the wait for a partner's link ends. The test and its limits are unchanged.

## Test
`a_question_is_answered_though_a_later_heartbeat_has_overtaken_it` in `keel-cluster`, and `the_wait_for_a_broken_link_ends_on_time` in `keel-sim`.

## Cost
A link that is broken for a moment has one and a half timeouts to mend, as docs/timers.md says, and no longer up to a beat more.
