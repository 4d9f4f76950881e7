# Enlisting any node

## The problem
While etcd was down, an exposed shard took only a copy that it had lost in the last two minutes ([state-third-node-needs-etcd](bugs/state-third-node-needs-etcd.md)). Another node could return and stand idle, and the shard started afresh if its holders then crashed.

## Options
| | |
|---|---|
| The entry lists every node that could be enlisted | No new role, but an entry has room for 32 members and must fit in a heartbeat, and a lost zone can have more. Weighed by reading |
| The enlisted node simply takes over first | The same registration lets it take over and lets another node start the shard afresh, so it would be a race |
| **Enlist any node, and ask all in contact** | No new field or message |

## How it works
- An owner that cannot write to etcd enlists a node that would cover the shard, once that has been in reach for 400 ms. It follows it as a kept copy, and fills it.
  "Cannot write" first went by the node's connections to etcd, and both of the simulator's scenarios lost their shards: an etcd without a leader keeps its connections. It now goes by a proposal that has been unanswered for 300 ms.
- A node that the entry does not list begins to follow at the owner's first probe. Datagrams are sealed between two runs, so a probe for an earlier run cannot do that.
- Once it is complete it is like any enlisted copy: it may take over, and vouches for that epoch alone (rule 14). What makes that safe is unchanged, since the owner waits for it until the epoch ends.
- When an exposed shard's owner has ended, each other node says that it is stranded unless it was enlisted. The shard starts afresh only once all in contact have. A kept copy that only wants to find out waits for that too, since its entry might leave the enlisted node out.
  An owner that still runs, and has no table, never served in that epoch and so enlisted nobody. Asking then would let one cut link keep a lost shard closed.
- An enlisted copy in a second zone takes no turn among planned moves. Otherwise its owner would discharge it and enlist it again until that turn came. That was found by reading.
- It is used only in format 16, since a node of format 15 neither follows such a probe nor answers.

The owner no longer checks `may_enlist`, which now says only whom a shard waits for. The choice is the reconciler's.

## What is left
- **The node is silent** when etcd is back. It died long ago, or it has the flows and has stalled; the map is the same. The shard starts afresh: `a_shard_does_not_wait_for_a_silent_node_whose_enlistment_was_not_foreseen`.
- **A later entry leaves it out.** A rewrite that names another backup can land, and the holders then crash before that one is filled. The owner's proposal and its enlistment choose in the same order, so that takes two nodes that return together, or a takeover. That has since been [mended](0280-copies-that-no-entry-lists.md).
- **Availability.** As with any enlisted copy, its shards stop if it fails while etcd is still down. `keel status` does not name an unlisted one as the cause, though it warns that the node does not answer.

The judges of the simulator and the storm do not count an unlisted copy as a holder, because of the first two. So they excuse what they did before, and no more. That such a copy does save the shard is held by the model and by the scenarios.

## Checks
- **The model** holds in 3.5 million states on a bad network, in 1.7 million with zones, and in 3.7 million around a rewrite. In each state in which the node says that it is complete, both holders restart and the shard must come back whole. Two rewrites, and a second spare node, were not searched.
- **The simulator** has the former expected failure, and a third holder that was away for over two minutes. Both were seen to fail. 460 seeds held, 160 of them with three copies on four nodes.
- **The asking** is not needed in those scenarios, where the enlisted node is quicker than a fresh start anyway: a planted bug without it passed them. `exposure::it_waits_for_one_in_contact_until_that_says_that_it_has_no_copy` holds it.
- **The storm** held in 1,600 fresh runs, but an unlisted node became complete in only 8, even with the writes dropped that would have listed it. Its faults are shorter than a fill.
- **On real nodes:** `three_copies::a_node_that_no_shard_lists_returns_while_etcd_is_down_and_outlives_their_holders`.

No cost was measured. A message of the log pays one more comparison.
