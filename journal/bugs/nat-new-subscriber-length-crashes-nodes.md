# nat-new-subscriber-length-crashes-nodes

## How it showed

Found by an independent test of the NAT. With endpoint-independent mapping, a prefix was removed and added again with another `subscriber_length`. The hosts' next packets stopped each owner in turn, and 0 of 60 unrelated flows worked. DS-Lite and `keel explain` took the same path.

## Cause

A resting mapping was judged by its own subscriber, and then rewritten from the new flow, which had the new length. So a port passed to another subscriber within the old one's block, and the table was contradicted.

## Fix

`Middlebox::grant` ([the decision](../one-answer-for-each-new-flow.md)) uses no record whose subscriber is not today's for that address. A resting one is set aside. A live one is left only by an interrupted `--rejudge`: its port then takes no new flow, and its flows are forbidden.

A live mapping cannot be set aside, since its flows find it by their inside end when they leave.

## Test

`nat64::lengths::`, for NAT64, DS-Lite and `explain`.

## Cost

A second look-up of the prefix, for an IPv6 host's flow that finds an earlier record.
