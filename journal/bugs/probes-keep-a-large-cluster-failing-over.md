# Probes keep a large cluster failing over

**Mended**, as far as it could be shown: the machines on which it happened could not be had again.

- **Found by** [a run on 48 machines](../0480-forty-eight-machines-again.md#an-idle-node-is-a-load).
- **How it showed.** With the default timers an idle cluster failed over several times a second.
- **Cause.** The failure timeout adapted to the stalls, but the probes that caused them kept their pace.
- **Fix.** They are spread while stalls outlast the timeout ([0600](../0600-forty-eight-machines-with-the-default-timers.md), which has the cost).
- **Test.** `a_large_cluster_sends_a_third_of_the_probes_when_they_are_spread_and_a_small_one_all`, `probes_are_spread_for_a_while_after_a_stall_that_outlasts_a_long_timeout`.
