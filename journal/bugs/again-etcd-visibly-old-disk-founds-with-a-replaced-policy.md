# again-etcd-visibly-old-disk-founds-with-a-replaced-policy

**Gone with its code.** [No etcd is founded without an operator](../0195-no-new-etcd-without-an-operator.md) any more, so what this calls open cannot happen.

## How it showed
An independent test of [the rule for founding](etcd-founded-twice-after-an-old-disk.md) found it. A policy was applied on two members. After a blackout one of them was late, and the other came back from an image. A new etcd was founded with the replaced policy.

## Cause
That change had `judge` pass over the note of an earlier run, so that a founding that was cut short could end. But that note was the only proof that the disk had gone back.

## Fix
That part is undone. Passing over the note only on a server whose log is not needed will not do, since [its node may run](again-etcd-founds-while-a-node-runs.md).

## Test
`refounding::tests::the_note_of_an_earlier_run_rules_a_new_etcd_out_on_a_member_and_on_a_spare`.

## Cost
Still open: a founding that was cut short again takes an operator if a late node has such a note (`open_bug_a_founding_that_was_cut_short_ends_whatever_a_late_node_has_noted`).
