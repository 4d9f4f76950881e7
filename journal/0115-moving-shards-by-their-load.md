# 0115: Moving shards by their load

## The problem

With eight heavy subscribers in eight shards of one node, that node lost 10 to 17% of 746,000 packets a second for as long as they sent, beside three idle nodes. Placement knew only counts.
[docs/operate/nodes.md](../docs/operate/nodes.md) has the rules that were chosen.

## What load is

| Measure | |
|---|---|
| The share of time that a worker is busy | A worker that polls is always busy, and rounds get cheaper as they grow. A stolen CPU looks like load |
| The length of its rounds | The same for stalls, and it says nothing of which shard to move |
| Overload alone | It comes only once packets are lost, and a starved worker has it with no traffic |
| **The packets that it processes as an owner** | Chosen. A stall can only lower it, and it is the unit in which capacity is quoted |

Packets need a capacity to be held against. One that was learnt in overload would be a stall's, on a noisy machine, and `keel status` would warn by it ever after. So it is a setting.
Overload only lowers the bar from 80% to 5%, and a move is then judged by comparing two workers, in which a wrong setting cancels out.

A burst is counted whole for the shard of one of its packets, so the packets themselves pay nothing.

## Who decides

A central planner would need an election, which the reconciler does without. Loads in the placement function would have to be the same on all nodes, and so be in etcd, and each change would move shards everywhere.
So the hot node decides, and writes the result into the entry as a *home*. That comes first in the shard's ranking, and failovers, drains, zones and spare tables all follow with no further code.

Swapping with the backup alone would have mended the case above, with no copy and no memory. But two nodes that hold the heavy shards between them would stay hot, so a copy is the last resort.

Several hot nodes could all choose the one idle node. Turns by rank were weighed. It is enough that a node whose entries have just changed is no target, since each node looks at its own time and a write takes milliseconds.

A shard does not go back when the load has passed. That would be a move in a cluster with room, and it would be undone at the next peak.

## Weights

To play back the cluster's growth with weights would let one changed weight alter every later step. So growth is played back with equal weights, and a last step moves the difference.
The lab's tests give their nodes different numbers of workers, and now also equal weights, so that they test what they did.

## Not done

- A backup's work is not counted, and a worker that is hot from that alone gets no relief.
- A shard that is nearly all of a worker's load stays, and so do its small neighbours.
- The rule against going back is each node's memory, and a restart forgets it.
