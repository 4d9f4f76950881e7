# hold-of-four-heartbeats

## How it showed
With heartbeats of 100 ms and a hold of 200, a path that took 150 ms passed for sound, and no packet could be committed over it. An independent check found that a hold of exactly four heartbeats leaves a sliver of the same.

## Cause
A delay of under two heartbeats is not noticed, and one of two fifths of the hold has to be. The check of the settings asked for four heartbeats, and never for more than 200 ms.

## Fix
`cluster.hold_ms` must be five heartbeats, however long those are. The refusal gives both settings, their values, and a value for each that would do.

To compare the clocks more finely was the other way. But in a large cluster a heartbeat may wait for a beat before it is read, so sound paths would then have looked slow.

## Test
`a_hold_that_an_unnoticed_delay_could_use_up_is_refused`, in `keel`, now has a hold of 49 ms and the settings of the expected failure, all of which used to be accepted.
That expected failure is now `a_path_that_is_too_slow_for_the_hold_is_bad_though_heartbeats_are_slow`, with the shortest hold that such heartbeats allow.

## Cost
A node with such a file no longer starts, and `cluster.heartbeat_ms` can be 180 at most. One lab test had heartbeats of 100 ms and the default hold, and now has a hold of 500.

## Independent check

No setting in the example, the package, the documents, the audit or the lab's variations breaks the new rule. The changed tests are as strict as they were:

- The test of the refusal still tries both sides of the limit, and now the slow heartbeats too.
- The test of the rounds has heartbeats of 8 ms so that its hold of 40 meets only the rule that it is about. Its limits are the same.
- The expected failure's settings are now refused, which is tested. Its successor has the least hold that is allowed, the least delay that must be found, and asks for `Dead` where any bad grade would do.
- `a_node_with_slower_timers_takes_its_share` is about placement and timers, and no check in it depends on the hold.
