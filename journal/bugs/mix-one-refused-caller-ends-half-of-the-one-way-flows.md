# One refused caller ended half of the one-way flows

**Mended.**

**Found by** an independent test of features together.

**How it showed.** A collector of syslog had the 16 senders that it may have. A seventeenth sent one datagram, and eight flows were ended.

**Cause.** After any refusal, half of the subscriber's unanswered flows were taken for what a flood had left.

**Fix.** The first ended one for each refusal, so one sender still lost its flow. Now a flow is ended only if it [came with a flood](../0610-which-flows-a-flood-has-left.md), and has had no packet since.

**Test.** `without_a_flood_no_flow_is_taken_for_a_floods_however_busy_the_few_callers_that_are_refused` and its neighbours in `keel-cgnat/src/node/floods/traces.rs`.

**Cost.** A room that fills at under ten callers a second is no longer cleared. Its flows have their timeouts.
