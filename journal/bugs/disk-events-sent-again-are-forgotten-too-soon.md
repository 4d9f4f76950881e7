# disk-events-sent-again-are-forgotten-too-soon

## How it showed

An independent test of the logs found it. rsyslog hung and was killed, and the next was killed a second after it had read the repeats. 300 of 300 blocks never arrived.

## Cause

A repeat counted as safe at TCP's first acknowledgement, without the four seconds that other events get, and a close then dropped it.

## Fix

An event that is sent again joins those of the new connection, as its newest. Those that are still owed have a queue of their own, so new events no longer push them out before their turn.

## Test

`a_collector_that_dies_without_reading_what_it_acknowledged_is_sent_it_again`, in `collector.rs`. Also `events_that_were_sent_again_are_owed_again_after_the_next_end` and `new_events_push_out_none_that_is_owed`, in `replay.rs`.

## Cost

Up to twice the memory for those events.
