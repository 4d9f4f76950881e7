# mix-removed-forward-gives-its-port-to-new-connections

## How it showed

Found by an independent test of features in combination. 12 of 12 new connections left from a removed forward's port, so its next holder never got that.

## Cause

Any closed flow that shared its port was inherited.

## Fix

`Middlebox::grant` ([the decision](../one-answer-for-each-new-flow.md)) inherits a shared port only if that is the forward's or the mapping's which the flow would get anyway.

## Test

`forwards::a_removed_forward_gives_its_port_to_no_new_connection_of_its_subscriber`.

## Cost

A connection that reuses a shared port reads its mapping.
