# A new replica forgets a jump of the clock, if the function has no idle timeout

**Mended.**

- **Found by** the simulator's seed 1350, with bulk traffic, once its clocks leapt in several steps.
- **How it showed.** All clocks jumped by hours. A shard then moved to a new replica, which freed 1,614 ports at once, two minutes before their rest was over.
- **Cause.** The stretches that a fixed lifetime leaves out travel in the owner's notes. An owner wrote those only if its function had a `longest_idle_timeout`. The NAT always has one, so only other functions were hit.
- **Fix.** It also writes them while there is such a stretch to tell of.
- **Test.** That seed, in `fixed_seeds_hold_and_reach_every_rare_situation`.
- **Cost.** Such a function's idle shard sends four notes a second for 15 minutes after a pause.
