# Two nodes stall together, and the healthy third stands aside

**Mended.**

**Found by** an independent test of overload. Two of three nodes froze for 60 ms in each second, and the third gave up its shards for as long as that went on.

**Cause.** The two ends of one silence measured it differently. The node that ran counted a lapse from 45 ms, and those that were frozen only from the adapted timeout. So they said that they were fit, and outvoted it.

**Fix.** A node that has twice in 10 s been out of touch for as long as makes a lapse, for whatever reason, no longer says that it is fit. It still stands aside only for stalls that its peers would not sit out.

**Test.** `a_node_stays_although_all_its_peers_keep_stalling_together`, which failed before.

**Cost.** Where most nodes stall for 45 ms every few seconds, none stands aside.
