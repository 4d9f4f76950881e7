# The API said to try again what could never succeed

**Mended.** An independent test of the API and the connectors asked who had an address that was never the cluster's, and sent an edit to a server with a read-only key. Each got a 503.

**Cause.** Those errors were not marked as refusals.

**Fix.** They are, and so is a cluster with no log. An unknown address stays a 503 while a node is silent, since that node may know it.

**Test.** `what_can_never_be_answered_is_refused_and_a_rotated_key_is_taken_up`.

**Cost.** Nothing.
