# state-third-node-behind-unfit-backup

**Open.**

## How it showed
docs/guarantees.md promised a third copy by way of the backup only if that "may be given shards at all", and nobody had shown that to be unavoidable. On real `Control`s, with three nodes and three copies, one has lost its routers
and the link between the other two is cut. Five seconds later shards still have two holders, so two crashes would lose them. Those crashes were not played.

## Cause
Only an owner sends the log, and a backup must be in contact with it. So the one way to a third holder is to hand the shard to the node between, which is refused if that drains, has no routers, is on probation or lacks the policy.

## Fix
None was tried. **The condition can be avoided**, so it is a bug and no exception: the node between could pass the log on, as in chain replication, without owning anything. Workers already relay for each other.
What is missing is that the owner judge a backup that it hears only by way of another, and that such a backup not take the owner for dead. To hand the shard over regardless would be simpler, but a node without routers forwards nothing.

## Test
`exposure::open_bug_a_third_node_that_only_a_backup_without_routers_reaches_is_no_holder`, in `keel-cluster`, is expected to fail.

## Cost
None.
