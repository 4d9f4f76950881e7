# nat-closed-connection-keeps-a-removed-nat64-prefix

## How it showed

Found by [the test of all settings together](../0165-all-settings-together.md), in 5 of 1,200 seeds. A NAT64 host's open port had a closed TCP connection, and its prefix was then removed.
The far end connected again from the same port. Its SYN reached the host from the removed prefix, so the answer could not be translated. It was not tried on real nodes.

## Cause

A SYN from outside replaces a closed connection only once it is answered. Until then it is a packet of the old flow, so the fix of [new flows' prefixes](nat-removed-nat64-prefix-is-still-used.md) never saw it.

## Fix

Such a SYN gives a closed flow the first listed prefix, if its own is gone. One on the ports of an open connection changes nothing, as before.

## Test

`nat64::policy::a_caller_on_the_ports_of_a_closed_connection_comes_by_a_prefix_that_is_listed`.

## Cost

A look at the prefixes, for such a SYN.
