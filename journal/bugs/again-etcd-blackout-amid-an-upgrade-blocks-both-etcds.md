# again-etcd-blackout-amid-an-upgrade-blocks-both-etcds

## How it showed
Found by an independent test of the fixes to etcd's recovery. Two of five servers were upgraded when all lost power. They returned with one of 0.2.0, and the other two later. No etcd ever got a leader.

## Cause
The founder counted 0.2.0's guard as free to follow it, so one log was left to a claim that could never get a majority. That log held the old etcd back.

## Fix
A guard says in its report that it heeds heirs, and none claims unless every member's does. A server that is off is judged by its node's registration, since the manual restarts the guard first.
Counting only the new guards towards the majority would not do: a late guard of 0.2.0 starts its member whatever has been left to whom, nothing ends that member, and no founder finishes while one runs.

## Test
`a_guard_of_the_last_release_is_known_by_its_report_or_else_by_its_node`. The model has no guards of 0.2.0.

## Cost
Amid an upgrade, a blackout from which a member stays off takes the operator's signal, unless a guard of 0.2.0 founds the etcd in its own way. Format 15 adds `heeds_heirs` to the report. A server that is off, and whose node was restarted into this release but whose guard was not, is misjudged.
