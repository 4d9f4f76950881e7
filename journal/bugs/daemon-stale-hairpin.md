# daemon-stale-hairpin

## How it showed
An owner was paused for 0.8 s. Hairpins from before the pause were then processed a second time, which can open a flow, and delivered.

## Cause
The gate moved a released hairpin to a queue whose label had no age, and the next flush took it in as new.

## Fix
The label keeps the time at which the packet goes stale, and `Engine::loop_back` drops it after that, as `drop_stale`.

## Test
`hairpins::a_hairpin_that_waited_out_a_pause_is_not_processed` in `keel-state`, seen to fail without the check. The case says `mended`.

## Cost
Eight bytes and one comparison for each hairpin.

## Independent check
Only the head of the queue is looked at, which is enough, since the gate fills it in order of age. No new experiment was made. The first case was run again on the merged code, and says `mended`.
