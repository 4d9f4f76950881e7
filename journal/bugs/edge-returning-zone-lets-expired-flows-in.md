# A returning zone lets expired flows in on twelve nodes

**Mended** from format 17.

- **Found by** an independent test of a larger cluster.
- **How it showed.** After one return in five or ten of a zone whose links all came back at once, the idle flows of some nodes' shards let their far ends in for another timeout.
- **Cause.** Over nine nodes, heartbeats go by turns, so a returning node is in the routes before most have heard it. The rest is [the same bug on six nodes](core-returning-zone-revives-ended-flows.md), with its fix, test and cost.
