# stale-after-a-slow-path

## How it showed
It was a lead from [slow_path](slow_path.md). In the simulator a node's paths began to take 0.6 or 1.5 s. The packets that it handed off before it was given up left the cluster that much later.

## Cause
A packet's wait was counted from when it reached the receiver's socket. Nothing counted its time on the path.

## Fix
`keel-cluster/src/paths/overdue.rs`, and `Path::first_fresh` in the worker. Datagrams are numbered, and heartbeats already say how many have been sent. One that was counted a hold ago is stale when it comes, and so is one that was overtaken a hold ago.
If the heartbeats fall silent together with the path, all its packets are dropped until a heartbeat is in time. The log in such datagrams is still taken. [network.md](../../docs/network.md#packets-that-come-too-late) has the bounds.

A time in each datagram would be more exact. It would take room from every one, and would drop fresh packets whenever a sender's clock had stood still.

## Test
`no_packet_leaves_that_has_spent_long_on_a_path`, in `keel-sim`, holds up all datagrams, a share of them, or the heartbeats too. Each of the three was seen to fail without the fix.

## Cost
One comparison for each datagram, and none for each packet: without link-time optimisation, `keel-count` gives 4,943 instructions for the average packet both before and after. After a node has been silent for a hold, its hand-offs are dropped until its next heartbeat. While a path is dead, the workers get a command every 20 ms.

## Independent check

In the simulator, 4, 13 and 58 nodes ran with the shortest hold, 50 ms, and clocks that drifted by 2% either way. Three were paused for 70 to 400 ms, two of them with their clocks stopped. Nothing counted as overdue before the pauses,
nor from 0.1 s after the longest. A wrong offset makes probes seem late, which fetches a fresh echo. By reading, a restart of either end starts all the counts afresh.

Two ways to drop fresh packets were found by reading, and not tried. If a peer's heartbeats are lost and no relay leads from it, one pause of a hold has its hand-offs dropped until its heartbeats are back.
And where both a round of heartbeats and a round of probes take longer than the hold, an idle path counts as silent until the next heartbeat. With the default hold that takes about a thousand paths for one worker.

Both have since been shown, and are in [known-defects.md](../../docs/known-defects.md). No fix was tried. In each the counts and the heartbeats are just those of a queue that holds up both, so a fix would have to trust the probes' stamps.
