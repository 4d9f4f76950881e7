# Idle hairpins never expire while a kept copy's node is dead

**Mended.** No node of 0.2.0 can join any more, so what was left open for format 14 cannot happen.

Found by an independent check of recorded traffic. One node stayed dead, and a shard's other holders restarted in turn. With every shard forwarding, strangers got in by 60 of 60 ports whose hairpins had been idle for ten timeouts.

- **Cause.** [An earlier fix](record-shard-awaiting-a-kept-copy-ends-hairpins.md) took a shard for stopped if a past epoch had no holder left to ask. But an entry keeps its past for as long as it awaits a kept copy, and does not say whether its owner has recovered.
- **Fix.** In format 15 each heartbeat says whether all its sender's shards have. And while a shard does count as stopped, hairpins to it that time out are [suspended](record-ipv4-down-stops-ipv6-expiry.md), so a wrong guess opens no port.
- **Tests.** `exposure::one_whose_owner_has_recovered_passes_them_…` in `keel-cluster`, and `outages::an_idle_flow_to_a_shard_that_seems_stopped_…` in `keel-functions`.
- **Cost.** A byte in each heartbeat, and one more pass over the map in each plan.
- **Still open.** Format 14 has no such word, so before `keel upgrade finish` those hairpins stay suspended while there is room, and are live for one timeout when the node returns.
