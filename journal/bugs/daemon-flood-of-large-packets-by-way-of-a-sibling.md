# daemon-flood-of-large-packets-by-way-of-a-sibling

## How it showed

On the clock of `floods` in `keel-worker`, a flood came by a sibling's queue that held 700 packets, as one does of 1,500 bytes among eight workers. The other subscribers lost 33,655 of 150,000 packets.

## Cause

Only over 2,048 hand-offs in a round were a backlog. From three workers on, a queue is full of large packets before that. The sender then dropped whatever came next, and the receiver never knew that it was overloaded.

## Fix

A read of the siblings says whether a queue was over half full (`Siblings::is_filling`), and the round counts that as a backlog.

## Test

`a_flood_of_large_packets_by_way_of_a_sibling_costs_only_its_subscriber` in `keel-worker` was seen to fail without the fix. The others now lose under 1% once the overload has been judged.
`a_worker_is_told_of_a_siblings_queue_that_fills` in `keel` holds the real queues to it. It was not tried on a lab.

## Cost

Each round looks at each of its queues once more. No format changed. In the first 100 ms of such a flood the queue still overflows, for everyone who shares it.
