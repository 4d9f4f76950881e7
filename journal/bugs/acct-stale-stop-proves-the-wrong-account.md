# `keel who` proves the account of a dead line

**Mended.**

**Found by** an independent test of accounting: Alice's BNG sent her Stop after Bob's first update had named the address, and `keel who` proved Alice for a flow of Bob's.

**Cause.** A rival counted only from its first message, and only up to the time asked about. Its `Acct-Session-Time` was ignored, and so was all that came before the message which closed the proof.

**Fix.** A proof needs two messages between which no rival was open. [The model](../0530-who-had-an-address-when.md) has the rules.

**Test.** `a_session_that_outlasts_its_line_proves_nothing_once_the_next_is_open`, and the simulated BNGs of `whoever_had_the_address_and_was_heard_of_is_named_and_nobody_else_is_proved`. Both failed before. An older test expected a proof across a rival's Start, against the manual, and now expects none.

**Cost.** Fewer times are proved where sessions overlap. A BNG that gives addresses to sessions which have long been open gets few proofs, since each such session may have had the address from its beginning.
