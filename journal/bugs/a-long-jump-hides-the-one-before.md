# A long jump of a clock hides the one before

- **Found by** a fresh seed of the simulator, `2701100024150`. The cause was found by reading, since other changes had shifted that seed.
- **How it showed.** A port's rest was cut short, after three jumps of the clocks by 74 minutes each and a move to a new copy.
- **Cause.** A new copy is told of the jumps of the last 15 minutes, which no rest counts. Those minutes were themselves counted with the jumps.
- **Fix.** They are counted without.
- **Test.** `skips::tests::a_long_stretch_does_not_hide_the_one_just_before_it_from_a_new_copy`.
- **Cost.** None.
