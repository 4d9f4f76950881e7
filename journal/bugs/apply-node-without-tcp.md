# apply-node-without-tcp

## How it showed
In [the check of the promises](status-silent-node-lacks-policy.md), a node had no TCP while a rule was applied. It kept its shards, and 21 to 46% of all new flows were refused for as long as that lasted.

## Cause
Heartbeats told the node that it was behind, but the policy itself came only by TCP. Nor could it give its shards away, which takes etcd.

## Fix
A node that is behind also asks its peers for the policy in sealed datagrams between the heartbeats' sockets (`node/policy_pages.rs`), 16 pages at a time, and checks it as it would etcd's. Any node that can keep its shards has that path.
`keel apply` still fails while it cannot ask that node, and says so.

**Not mended:** with the log of port blocks on, such a node reaches no second disk. Its shards refuse new blocks once their `log.backlog` is full. That was reproduced, and no fix was tried: `open-bugs/run log-node-without-tcp-refuses-blocks` gave 31 of 40 new subscribers a port, and its control all.
A node that cannot use a policy which the others took still keeps its shards.

## Test
`keel-lab` `apply::a_change_is_not_reported_in_force_while_an_owner_lacks_it_and_a_rerun_finishes_it` was changed. Its first part needs a node that cannot get the policy, so that now loses the pages too, and asserts what it did before.
Where the node then got TCP to its peers back, it now gets only the pages, and must open an allowed flow and refuse a forbidden one. It was seen to fail with the earlier programs. `policy_pages::tests` cover loss, disorder, and peers with different policies.

## Cost
Two more kinds of message between nodes (`FORMAT` 11). A peer's pulse thread sends up to 16 datagrams for each request.

## Independent check
By reading: pages are sealed like heartbeats, so none is forged or replayed without the key. An older version is neither sent nor taken, and the text passes the checks that etcd's does.
The changed test is as strict: its first part asserts the same of a node that can get the policy in no way, and its later part still has a node without etcd.
The log without TCP has since been mended: [log-node-without-tcp-refuses-blocks](log-node-without-tcp-refuses-blocks.md).
