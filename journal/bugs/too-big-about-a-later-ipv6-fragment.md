# too-big-about-a-later-ipv6-fragment

## How it showed

Found by an independent test against the RFCs. A "too big" that quoted a fragment other than the first was dropped.

## Cause

Such a quote has no ports, so it cannot be matched with a flow, and RFC 6092 has it dropped. That does harm only if the first fragment fits the link and a later one does not. Keel cuts datagrams anew, but its last piece could be up to 7 bytes longer than its first.

## Fix

No piece is longer than the first, so there is always an error about that one, which passes. The others are still dropped.

## Test

`ipv6::headers::no_fragment_leaves_longer_than_the_first`.

## Cost

Now and then one more fragment.
