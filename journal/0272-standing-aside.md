# 0272: A node that is slow, or flaps

## Problem
A node that ran for 2 ms in every 137 kept its shards, and a quarter of the cluster's packets were lost for as long as that lasted. One whose link flapped owned no shard, but returned to the routes each time.
[0035](0035-slow-is-not-dead.md) had decided never to replace a node for being slow, since its peers are likely to be just as busy.

## Who judges
Its peers see only that their own packets go stale, which a bad path or a dead partner causes too. The node knows whether its own worker was late when it dropped them. And a node that flaps must be kept out of the routes, which only it can do.
So it judges itself, and resigns as it does for a hung worker or for lost routers. That needed one field in the heartbeat, and no change to the reconciler or to any rule.

## By what
| Signal | |
|---|---|
| Drops alone | No. The owners whose backup is slow drop too |
| CPU time that the worker gets | No. It misses a throttled clock and bad memory |
| Packets a second, beside the peers' | No. It misses a slow node that has more than its share |
| Drops while late, and packets a second beside what the peers do in a second *of work* | Chosen. A flooded worker is busy all the time and gets through more than that, so a flood does not go round the cluster |

A worker that polls is always at work, so its peers' figure is only their rate. That errs towards keeping the node.

## Wrong guesses
- That a peer has room if its last 400 ms were good. In the simulator all four nodes were slow and recovered together, and the last to finish its stretch stood aside. A peer must now have had room for as long as the node has been failing.
- That a slow worker reports its drops in time. In the lab, one that took 160 ms for each read stayed for 23 s, and returned after 2: it reports between rounds, and those took seconds. Silence now counts, and so does any wait beyond the hold, for which the owners of the shards that it backs up drop packets.
- That a node which loses touch is at fault if its peers do not. In seed 14 of the simulator the peers kept crashing, came back with no memory of it, and the one sound node stood aside just when a shard needed it. Lapses are now forgotten when a peer restarts, and a node that flaps stays in contact.
- That of two nodes which stand aside, both should return when a third of five dies. One is enough to give the other its majority.

## Measured
On real processes, from the 10th to the 20th second of the fault, one run each:

| | Before | Now |
|---|---|---|
| One of six nodes runs for 2 ms in 137 | 25 to 27% lost | 0.0% |
| One of four has its link down for half of every 300 ms | 1.5 to 12% | 0.0% |

## Not done
The probes of paths, the ping test and the routers' echoes are still three estimators, and this is a fourth. They answer different questions from different evidence, each is held to some forty tests of timing, and a merger was not attempted.
The thresholds here are by reasoning. A ring that overflows before its worker sheds loses packets that no counter of the worker's has, and they are not seen.

## A slow node is a last backup too
A slow node at first acted as a hung one for as long as it stood aside. With three nodes and three copies, three stalls then left two holders, and two crashes lost the flows (`two_crashes_after_a_stall_leave_the_third_copy`).
A fresh seed of the simulator left a shard with two holders in the same way, while other nodes failed. It now acts so only while some entry lists it, and its peers are enough for all copies and two zones. Otherwise it is in contact, as one that flaps is.
That alone failed seed 282: a node that was called on as the last backup still counted a peer that had just crashed, and withdrew again. So it does so only once, as it stands aside.
