# 0273: A congested network

## Problem
On 48 machines with `ecmp`, a cluster near its limit lost one node and never recovered: 304 failovers followed, and 38% of packets were lost. Probes and pings came to 42 MB/s a node, three times the hand-offs. The control thread took 50 to 97% of a core on every node.

## Causes, by reading
- **Every bad path asked for more probes**, each of 9,000 bytes: up to 47 in 20 ms. And four suspects at once were each pinged at the full rate, with their relays and witnesses: up to 16,000 pings a second.
- **A few paths always look sound.** They made witnesses against all the others, and relays for them.
- **The choice of routes was cubic.** For each peer it went through all relays, and for each through a list of bad grades. It ran up to seven times for each peer, at every heartbeat that had news, and in trouble all have.

## The rule for mostly bad paths, reviewed
[It](bugs/a-restarted-node-relays-for-everybody.md) took away the detours between two nodes that both have over three in four paths bad. The threshold stays: a bundle of two links with one bad has half of all paths bad, and there detours are what is needed.
Below three in four a sound detour nearly always exists, so there are no suspects either. But the rule was itself cubic, `keel status` named relays that were not used, and pings and rejections went on. It is now one predicate in `Routes::route`, and holds for all four.

Its price: while the whole network is held down, for 4 to 16 s after a storm, a node whose workers' paths die is not pinged, and so not given up unless its heartbeats stop too.

## Budgets
| | Before | Now |
|---|---|---|
| Full-size probes in 20 ms, 48 nodes, while nothing is lost | 16 | 6 |
| In lasting trouble | 47 | 20 |
| Suspects pinged at the full rate, in the long run | 4 | 1 |
| Full-size pings a second over ways that are only lossy, in the long run | 16,000 | About 70. The rest are small |
| Runs of the detector in a second, over nine nodes | One for each heartbeat | 500 |

A first version had no small pings. On 48 machines with much stolen time it still sent 26 MB/s a node.

Three smaller budgets failed tests of the simulator, and were dropped. With one calm probe in 20 ms, a path that only loses large datagrams was not found in 300 ms unless it carried some. With half a test's rate of pings,
a node whose loss came back was given up in 913 ms, where 700 are allowed.
With 10 probes in trouble, a node of 48 whose MTU had shrunk was given up in 231 to 341 ms. Testing all paths at once at the first loss, or at the first missed probe, did not mend that, and why was not found.
So with jumbo frames a worker in trouble may still send 9 MB/s of probes. A smaller `cluster.mtu` lowers that in proportion.
