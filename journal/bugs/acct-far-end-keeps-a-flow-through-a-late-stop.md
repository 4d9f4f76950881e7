# A remote endpoint keeps the last customer's flow through a late message

**Mended.**

**Found by** a review of the code. With accel-ppp, one dead node then made a Stop three seconds late, and a server that kept sending still reached the address 20 s later.

**Cause.** A late message ended only flows that were silent by their deadlines, which either end's packets put off. A message that had waited did the same on a copy that had not seen the flow open.

**Fix.** [A flow notes when its subscriber last sent, and every copy knows how old a connection is at least](../0641-a-late-change-of-customer.md). That page also has the narrower case that is left.

**Tests.** `no_far_end_keeps_a_flow_beyond_a_report_that_is_late_or_has_waited`, and `the_next_customer_keeps_a_flow_between_the_ends_that_the_last_one_had`.

**Cost.** With sessions, up to two outbound datagrams a second of each flow leave the fastest path, and log one more word. Without them, each tests that word.
