# 0280: Copies that no entry lists

## The problem
While etcd is down an owner [enlists any node](0197-enlisting-any-node.md) that would give its shard a third copy or a second zone. Only the two of them know. An entry that was proposed before that, or by the backup in a takeover, could name another node and land first.
The enlisted one then gave up a complete table. If the old holders crashed before the new backup was filled, the shard was lost, although that table and the new backup's log had everything.

## The options
Only the last was built.

| Option | Verdict |
|---|---|
| Tell the backups through the log, so that every writer lists the node | A proposal that was made earlier can still land, and nothing can fence it without etcd |
| The node writes itself into the next entry | It leaves a gap of one write, in which etcd may go down again |
| Count an enlistment only while no proposal without the node is pending | Then a stale proposal keeps the shard at two copies for as long as etcd is down |
| The node says in its heartbeats that it *has* such a copy | A heartbeat from before it had one would be taken for a no |
| Keep such a copy under every entry that has a past, with no new field | Owners would retain their whole log in every planned move, and a failover during one would first have to send all that |
| **One bit in the entry: "a node that I do not list may have been enlisted"** | The writer cannot know whether one was, but it knows whether one could be |

## How it works
`Entry::keeps_unlisted` is set in every entry that follows an exposed one, and is carried on until the past is cleared. It is not set in a cluster that has only one zone and enough nodes, where there is nobody to enlist.

- The node keeps a complete table under such an entry. It is then a kept copy in all but name: it may take over, and asks a holder of each epoch that it missed (rule 14). What makes that safe did not change.
- The owner does not know where that copy stands, so it forgets no batch until the shard is protected, and then keeps up to half the bound, as for an awaited copy. It does not feed it.
- The shard starts afresh only once every node in contact has said that it has no copy. That used to be asked only if the owner had ended. Now a kept copy that took over in vain may be the owner, and still run.
  So a kept copy no longer waits for those answers before it takes over.
- An unlisted copy whose entry's holders have all ended can never serve, and is abandoned.

What a node says of being stranded stays true for the epoch at its peers. So a bystander says it only once the owner cannot lead, by that one's word or a kept copy's. If it is cut off from all of them, and not from the node that would start the shard afresh, the shard stays closed until that link is mended.

## Checks
- **The model** has a new start: four nodes, of which one is enlisted and filled, with every earlier proposal still able to land. In each state the first two holders restart, and the shard must come back whole if every later entry had another holder.
  With one rewrite and a packet it holds in all 830,000 states with three copies, and all 232,000 with zones. With two rewrites and a packet it was cut short at depth 8, after a million.
- `kept_copies::an_unlisted_copy_outlasts_…` on the engine, and `exposure::it_does_so_even_if_…` in the simulator, which excuses no loss there. `rule-12-unlisted` and `rule-13-unlisted` plant the two halves.

## Cost
One byte in each entry of a heartbeat. A heartbeat that also names stranded shards has room for 26 members, where it had 28.
