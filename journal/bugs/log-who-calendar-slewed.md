# log-who-calendar-slewed

## How it showed
In an independent check of [log-who-calendar-put-back](log-who-calendar-put-back.md). On a lab of four nodes, the owner's calendar and boot clock gained 6 s together, and were later slewed back. Every other calendar was right throughout.
For 16 packets of that time, `keel who` gave 12 wrong names and 4 times "nobody", live and with `--archive`. A node whose NTP stops for a day or two, and is then started again, does this.

## Cause
A shard compares the calendar with its own clock, which runs on `CLOCK_BOOTTIME`. That has the same oscillator, and NTP slews both. So there was no step and no skew, and by the time of the question every calendar agreed.

## Fix
Every ten seconds a node asks up to four others for their calendars (`block_log/peer_calendars.rs`), and its checkpoints say how far the median is from its own. An answer must hold by that calendar too.
The search takes each difference from all the checkpoints that enclose the time, by either calendar, and no longer from the nearest. If one shows an error and is far from the time, it allows for the fastest slew in between.

`CLOCK_MONOTONIC_RAW` was rejected: it does not see drift either, and against a calendar that is right it would add seconds of skew a day.

## Test
`a_calendar_that_drifted_and_was_slewed_back_blames_nobody` and the randomised `beside_peers_that_are_right_a_calendar_may_also_be_slewed`, which were seen to fail with the search blind to the peers, and
`a_checkpoint_says_how_far_most_calendars_are_from_its_own`. On the lab, the 16 answers are now gaps. No lab test in the suite shifts a clock.

## Cost
- Four short connections from each node every ten seconds, and a thread. Nothing for a packet.
- Formats: `peers_ahead_ms` in checkpoints, and `Request::Calendar` without a shard. `FORMAT` is 10.
- While most of the nodes that an owner asks are wrong, its answers for that time are widened too, though it is right itself.
- Still unseen: an error that most nodes shared and were slewed out of, and one that came and went without a step while no checkpoint reached a disk.
