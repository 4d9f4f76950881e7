# One refused caller ended half of the one-way flows

**Mended.**

**Found by** an independent test of features together.

**How it showed.** A collector of syslog had the 16 senders that it may have. A seventeenth sent one datagram, and eight flows were ended.

**Cause.** After any refusal, half of the subscriber's unanswered flows were taken for what a flood had left.

**Fix.** One ends for each refusal, and those with the fewest packets go first. To spare every flow with several packets was considered, but a flood that repeats its ports would then keep its places.

**Test.** `one_stray_ends_for_each_refused_caller_unless_they_are_a_flood`, in `keel-cgnat/src/node/floods/callers.rs`.

**Cost.** After a flood, each new caller is refused once, and not only the first, until the flood's flows time out. One silent sender can still lose its flow to a caller.
