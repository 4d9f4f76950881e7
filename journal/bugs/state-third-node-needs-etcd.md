# state-third-node-needs-etcd

**Open.**

## How it showed
docs/guarantees.md made etcd a condition of the sixth promise, and nobody had shown that to be unavoidable. In the simulator, with three nodes and three copies, one stalls and is replaced. etcd goes down, and the node returns.
A second later the other two crash, and etcd comes back. The flows are lost, though only two holders lost their memory.

## Cause
The node that returned follows the log as a kept copy, but no packet waits for it until an entry makes it a backup. So it cannot know that it has all that was released, and rule 14 keeps it from serving.

## Fix
None was tried. **The condition can be avoided**, so it is a bug and no exception. Once the kept copy has caught up, the owner could begin to wait for it unasked, and say so in the log: "from this batch on, until the next epoch".
A copy that has that batch counts as a holder of that epoch under rule 14, and etcd, once it is back, says whether the epoch was the last. Waiting for more nodes needs nobody's consent; only waiting for fewer needs the map.
The price is that another stall of that node, while etcd is still down, closes the shard, as any holder's does. It changes rules 1 and 14 and a message, so it needs the model.

The other exceptions stand. With no third node in reach, what leaves is on two nodes alone under any design that goes on forwarding.

## Test
`faults::exposure::open_bug_a_third_node_that_returns_while_etcd_is_down_saves_no_flow`, in `keel-sim`, is expected to fail.

## Cost
None.
