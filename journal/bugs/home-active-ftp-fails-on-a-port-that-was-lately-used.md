# Active FTP failed on a port that had lately been used

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** With shared mappings, the command was edited and the server's SYNs were dropped.

**Cause.** The invitation joined the inside port's mapping, which kept its own filtering.

**Fix.** An invitation has a port of its own. The rules are also asked before a command is edited. See [0550](../0550-an-invitation-is-a-flow-that-one-call-takes-over.md).

**Test.** In `gateways::`: `a_call_gets_in_on_a_port_that_has_a_mapping_and_leaves_that_as_it_is`, and `a_call_needs_the_rules_and_a_command_needs_room`, which used to expect an edit whose call is dropped.

**Cost.** None.
