# log-arrears-are-not-copied-again

## How it showed

An independent test of [the arrears](known-dead-collector-locks-out-new-subscribers.md) retired two nodes while the collector was down, and it never got what those two owed it. With a hung collector and one broken disk, that fix's own test had 2,278 of 12,000 new subscribers refused.

## Cause

Nothing recorded which node had a file's other copy, and one copy had to be on the owner's disk.

## Fix

A file's name has its twin. Each new run of that node is asked for the first and the last of the events that the two share. If it lacks one, or is forgotten, the events are deferred anew. An owner that cannot write them gives them to a second peer.

To copy after every restart needs no question, but each side would send back what it had just been sent, and a rolling restart would multiply the files. To drop repeats on arrival takes memory for every event, and the arrears have no bound.

## Test

`what_the_collector_is_owed_is_copied_again_just_when_its_other_copy_is_lost` and `a_node_with_a_broken_disk_has_two_peers_keep_what_the_collector_is_owed`.

## Cost

A new errand, in format 15. A node reads the arrears that it shares with a peer once after either starts. The two peers of a broken disk both name its node as the twin, so the first events are copied once more, and later ones only when that node restarts or is forgotten. `keel forget` therefore still fails while there are arrears.
