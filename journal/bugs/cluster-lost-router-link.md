# cluster-lost-router-link

## How it showed

When a server's link to the routers failed, and its link to the other nodes did not, its flows stopped for 400 ms. With the timers at their ceiling it was 600 ms, and 700 while another node started.

## Cause

Three waits came one after another. The routers' BFD was slowed along with the node's own, to 48 ms times their multiplier. The node then waited 300 ms more. And the shards left by a planned move,
which waited for calm, for every copy, and for the backup's probation.

## Fix

- The routers are slowed only as far as lets them be missed in 120 ms.
- The further wait is 50 ms. It stays 300 ms while the routers are heard and it is the node that keeps the session from coming up.
- A node without routers stops a shard as soon as one backup is complete, in contact and has routers of its own (`Steward::urgent_heir`).

## Test

`routers_that_fall_silent_are_given_up_in_170_ms_however_slow_the_timers` in `keel`, and `the_handover_waits_for_no_newcomer_and_no_copy` in `keel-cluster`. Both were seen to fail without the fix.
`nothing_moves_when_all_lose_their_routers_at_about_the_same_time` guards the other side. The checker now holds `lost_routers` to 300 ms, in place of 600.

With a further wait of 80 ms the first case gave 283 to 349 ms, on a machine so busy that its control twice took over 300 ms itself. The wait was then cut to 50 ms.
In one run after that, still on a busy machine, the case says mended: 176 ms, and 300 ms with the timers at their ceiling. That has no margin, and has not been timed on a quiet machine.

## Cost

An outage of the link that ends BFD, and lasts 50 ms more, now moves the node's shards away and back. That loses no flow. On a noisy cluster a router that stalls is missed after 120 ms, where it was up to 288.
A backup that is filling at the handover begins again. A shard whose only backup is still filling has to wait for it.

## Independent check

The node's own stall used up the shorter wait, and a router's stall could move every shard to one node: see [router-link-false-alarms](router-link-false-alarms.md). The end of the wait was also overslept by up to a heartbeat.
At a load of over 100 the first case gave 273 and 240 ms before those changes, and 180 and 270 ms after. The timers make up 170 ms of that. A shard whose only backup is filling now has an expected failure.
