# nat-who-names-a-prefix-of-the-old-length

## How it showed

Found by an independent test of the NAT. After a change from /64 to /56, `keel who` named a /64 that did not have the host.

## Cause

A /56 and its first /64 have one `SubscriberId`. So the /56 was given ports in the other's resting block, and nothing was logged.

## Fix

A block's head has its holder's length, in two bytes that were unused. The owner passes over a block of another length, as it does a forward's.

To put the length into the identity was rejected. A backup of this release would then take a block that 0.2.0 had already mixed for a contradiction, and such a cluster could not be upgraded. Such a block stays wrong in the log until it is free.

## Test

`nat64::lengths::a_host_gets_a_block_that_is_logged_for_its_new_prefix`.

## Cost

One comparison for each port of an IPv6 subscriber, and one more block for each while the old one rests.

## Still open

A block that 0.2.0 mixed now has an expected failure, `open_bug_a_block_that_an_earlier_release_shared_…`. Two fixes were weighed, and neither was built. To end its flows would make an upgrade lose them.
To log it anew would be right only once the old length's last port has rested, and the log would stay wrong for the time before.

**Mended since** by [expiry by credit](../0175-expiry-by-credit.md). The conversion to format 16 ends such flows: `an_upgrade_ends_the_flows_in_a_block_that_is_logged_for_another_length`.
