# A flood of repeating senders keeps the room if it lasts half a timeout

**Mended.**

**Found by** an independent test of [the rule for what a flood has left](../0610-which-flows-a-flood-has-left.md), which had caused it.

**How it showed.** 300 senders each called an open port once a second for 160 s. Afterwards no client got in for a whole timeout.

**Cause.** Their flows passed a review, which overwrote the time that they opened at. `as_stray` left such flows out.

**Fix.** The first review keeps that time in `opened_at`, and such a flow is a stray like any other. A real sender is [spared by its pace](../0614-a-flood-is-a-spell-of-refusals.md).

**Tests.** `a_flow_that_a_flood_has_kept_through_its_reviews_is_a_stray_that_knows_when_it_opened`, and `a_sender_that_keeps_its_pace_is_spared_while_the_others_may_not_have_stopped`.

**Cost.** None on the fast path. The record had the field.
