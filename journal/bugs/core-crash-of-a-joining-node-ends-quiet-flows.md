# The crash of a joining node ends quiet flows

**Open.**

**Found by** an independent test of faults on full tables. A node returns, and dies again before it has been given a shard. The connections whose keepalive it swallowed are gone.

**How it shows.** Default settings but for a shorter timeout. n3 has been dead for a while, and is restarted. It is in the routes half a second before it has any copy, and is killed then. Quiet connections send a keepalive at 0.6 of their timeout.

- Expected: A connection whose keepalive was lost is dormant when its next one comes, and goes on, as in the control.
- Got: No flow is dormant, and those connections are reset.

**Cause**, by reading. `Engine::adopt` in keel-state/src/engine/roles.rs calls `note_failover` only for an entry whose cause is a failover. The death of a node that holds no shard changes no entry, though the routers send it their share of every shard's packets until BFD notices.

**Test.** `core-crash-of-a-joining-node-ends-quiet-flows`, which is expected to fail, in `open-bugs/cases`.
