# state-awaited-in-vain

## How it showed
An independent check of [state-third-copy-let-go](state-third-copy-let-go.md) found it by reading, and reproduced it on real `Control`s. With three copies, the third node was down for good, and not yet forgotten.
The two holders then lost their memory, as in a power cut. The shard stayed closed until `keel forget` was run for the third node. A zone that was down did the same. Before rule 18 the shard started afresh by itself.

## Cause
Rule 11 waits for every listed node, and rule 18 keeps an absent one listed for as long as it is away. Its copy is of no use here: under rule 14 it may serve only after a holder of the last epoch has answered, and none is left.

## Fix
A shard that awaits kept copies is lost as soon as all its holders have ended (`Entry::awaits_in_vain`). `keel status` and `keel forget` judge by the same function.

**What is left.** If one holder restarts, and the other ends while the first is being filled again, the shard still waits for the absent node. That one may have followed the log, so nobody else can tell. `keel status` names it.

Since [state-third-node-needs-etcd](state-third-node-needs-etcd.md), a shard with too few holders also waits if both end within two minutes of the third's failure.

## Test
`a_shard_whose_holders_have_all_ended_does_not_wait_for_an_awaited_copy`, in `keel-cluster`, was seen to fail without the fix. A test of that name in `keel` holds what the operator is told.

## Cost
None.

## Independent check
The claim that such a copy can never serve holds, by rule 14. `keel-sim`'s `storm`, with zones, lost routers and two and three copies, broke nothing in 6,000 fresh runs; see [the weak checks](../weak-checks.md). It fails a start afresh while a holder of every epoch runs.
**Found and fixed:** [a second awaited copy](state-awaited-copy-takes-over-in-vain.md) got round the fix. No existing test had been changed.
