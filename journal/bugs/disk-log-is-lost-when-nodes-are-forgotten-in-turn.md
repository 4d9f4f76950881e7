# disk-log-is-lost-when-nodes-are-forgotten-in-turn

## How it showed

An independent test of the logs found it. A script retired two nodes as the manual said, and 40 of 200 blocks were on no remaining disk.

## Cause

The only warning came once a scrub had found a file that lacked a copy, which is seconds to minutes after the loss. Until then `keel status` was clean. The same held for a node that came back with an empty disk.

## Fix

`Doubt` counts the causes of a loss, and is settled only by a pass that began after the last and left nothing undone. The status counts them too, so it does not depend on the scrub's thread. After a node is forgotten, no pass settles it while another is away. `keel forget` waits until every node has heard of it and has no doubt.

The command still forgets the node when it cannot wait, and then fails. To refuse would keep shards closed after a double failure. The doubt travels as a warning's text, which needs no new format. A node of 0.2.0 has none, so it is not waited for.

## Test

`copies_are_in_doubt_from_each_start_and_each_forgetting_until_every_disk_has_been_compared`, in `disk_tests.rs`, and the lab's `forget_succeeds_only_once_the_nodes_events_are_on_two_other_disks`.

## Cost

A warning for one pass after each start, which is 1.5 s at least. `keel forget` takes as long as the copy, and exits 1 while another node is down.

## What a second test found

An independent test of this fix got "on two other disks" wrongly in two ways. Both took the lack of a warning for proof. Nodes of 0.2.0 never warn, so the command now fails while one is registered: `forget_vouches_for_nothing_while_nodes_of_the_last_release_run`. And two nodes that went together each passed when the command was run again, since the rest compare only what they have. It now succeeds only if it saw for itself that every other forgotten node had been copied before this one went: `forget_vouches_for_neither_of_two_nodes_that_went_together_however_often_it_is_run`.

The cost is that a second run never succeeds in a cluster with another forgotten node, however long ago that went. A mark in the registration would end that, and would outlast a restart of all nodes, which `Doubt` does not. It needs a new field, and was not tried.
