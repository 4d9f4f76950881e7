# A forward that was removed came back

**Mended.** An independent test of the API and the connectors removed a forward by one server while the other still waited to answer its addition. In 7 to 28 of 30 tries it came back.

**Cause.** An edit that saw a later version while it waited took that for a lost race, and was made again. A write could also be taken for lost when its twin had won.

**Fix.** An edit that is stored is never made again, and its write has no twin. See [0541](../0541-edits-take-effect-once.md).

**Test.** `an_edit_that_another_follows_before_it_is_answered_is_not_made_again`, and `edits_of_the_same_items_at_once_have_one_order`.

**Cost.** Nothing.
