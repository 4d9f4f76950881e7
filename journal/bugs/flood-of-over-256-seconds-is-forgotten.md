# A flood of over 256 seconds is forgotten

**Mended.**

**Found by** an independent test of [the rule for what a flood has left](../0610-which-flows-a-flood-has-left.md), which had caused it.

**How it showed.** After a flood of 262 s, clients stayed shut out until its flows timed out. After one of 240 s they got in.

**Cause.** An owner kept a room's last 256 seconds of refusals, and the flows that had the room opened in the first.

**Fix.** An unbroken flood is [one spell](../0614-a-flood-is-a-spell-of-refusals.md), remembered from its end. With too many spells, the closest two are joined, and none is dropped.

**Tests.** `a_flood_is_remembered_however_long_it_lasts` and `a_flood_is_remembered_however_often_it_comes_back`.

**Cost.** None.
