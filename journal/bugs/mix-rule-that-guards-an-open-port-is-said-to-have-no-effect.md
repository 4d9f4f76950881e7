# The one rule that guarded a subscriber was said to have no effect

**Mended.** An independent test of features in combination dropped UDP from outside to a subscriber with 1:1 NAT, a PCP mapping or TFTP. `keel apply` warned that the rule had no effect.

**Cause.** The search for dead rules knew of forwards, filtering and bypasses as ways in, and not of those three.

**Fix.** It knows of them, each for its own protocols.

**Test.** `a_rule_that_can_decide_nothing_is_warned_of`.

**Cost.** Nothing.
