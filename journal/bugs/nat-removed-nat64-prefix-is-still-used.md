# nat-removed-nat64-prefix-is-still-used

## How it showed

Found by an independent test of the NAT. After a renumbering, new flows from outside came from the removed prefix, and their answers were lost.

## Cause

They took the mapping's prefix, which changed only when the subscriber opened a flow.

## Fix

The mapping follows when a flow moves to another prefix. If its prefix is gone all the same, the first listed is used.

## Test

`nat64::policy::new_flows_from_outside_come_by_the_prefix_that_was_last_used_unless_that_is_gone`.

## Cost

One more write, in the packet that moves a flow.
