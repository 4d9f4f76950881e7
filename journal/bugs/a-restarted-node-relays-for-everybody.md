# After general loss, a restarted node relays for everybody

- **Found by** the simulator: `keel-sim --seeds 12..13 --nodes 40`, once other changes had altered that seed's course.
- **How it showed.** A live flow could not be reached for 220 ms, long after the network had calmed. Its record was sound.
- **Cause.** The whole network had lost up to 40% of datagrams, so every path was held down. A node that restarted afterwards had the only sound ones. All 39 others sent their logs and hand-offs through it, and it shed them.
- **Fix.** A path that still carries datagrams gets no detour if over eight, and over three in four, of the paths to each of its ends are bad too. The thresholds are by reasoning, and were not tuned. [A review](../0273-a-congested-network.md) kept them, and made the same rule hold for pings, rejections and `keel status`.
- **Test.** `forty_nodes_hold`, which failed without it.
