# log-apply-returning-node

## How it showed

A node was isolated during `keel apply --rejudge`. When it came back it was handed its shards before its connection to etcd had returned, and admitted forbidden flows, which kept their verdict.

## Cause

A node learnt the map from its peers' heartbeats, but the policy only from etcd, and nothing compared the two.

## Fix

What makes it safe is rule 17, which [log-apply-skips-owner](log-apply-skips-owner.md) argues: the entry that gives a node a shard names the policy that it needs, and it opens no flow without that.
The rest keeps that from costing service, and narrows the time before `keel apply` has succeeded:

- Heartbeats carry the sender's version. A node that hears of a later one is behind at once. It refuses new flows and untracked protocols (`drop_old_policy`), and does not enter the routes.
- No planned move gives a copy or a shard to a node with an older version than the owner's. A failover takes it as a backup only if there is no other, an exposed shard (rule 18) takes it too, and it may still take over, since open flows need no policy.
- A node that is behind for 100 ms asks its peers for the policy, and checks it as it would etcd's. Otherwise a node without etcd would refuse new flows for as long as that lasted.
- `keel status` warns of a node that is behind, and so does the alert `KeelOldPolicy`.

## Test

- `keel-cluster` `policy::*`: such a node gets no shard, a takeover does not lower the version, and workers hear of the version before the entry.
- `keel-functions` `policy::a_node_that_knows_of_a_later_policy_keeps_its_flows_and_opens_none_until_it_has_it`.
- The lab test of log-apply-skips-owner has a node refuse flows, and then take the policy from a peer.

The first two kinds were seen to fail with the checks taken out. The first case says `mended`, with 0 of 200 in each of its four tries.

## Cost

In every change, a node may hear of the version just before its own watch brings it, and refuses new flows for that moment. In three runs of 20 changes, 33, 10 and 28 of about 18,000 new flows
lost their first packet, which is about a millisecond's worth for each change.
A node that can reach neither etcd nor a peer by TCP, or that cannot use a policy which the others took, keeps its shards and opens no flow until an operator mends, drains or stops it.

## Independent check

The first case says `mended`. Nodes that returned from pauses, cuts and kills, also without etcd or TCP, opened no forbidden flow in [the runs under faults](log-apply-skips-owner.md#independent-check).
One could after damage to etcd: [apply-version-used-twice](apply-version-used-twice.md). A node with no TCP still keeps its shards and refuses new flows, as the cost says. No existing test was changed.

The node with no TCP has since been mended: [apply-node-without-tcp](apply-node-without-tcp.md).
