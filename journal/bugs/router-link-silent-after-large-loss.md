# router-link-silent-after-large-loss

The second fix of [router-link-total-loss-after-shared-loss](router-link-total-loss-after-shared-loss.md) caused it, and an independent check found it.

## How it showed

On a test's clock, a router lost every node's large echoes for 0.2 to 0.6 s, and then returned none at all. Three links were given up 102 times, and taken back as often, in a fault that all shared. Before that fix none was.

## Cause

After 32 silent rounds a node reported none of its latest echoes as lost. But its own run of lost large echoes stood where it was, so each node thought itself far ahead of the others.

## Fix

A silent link reports what it had lost before, up to 32. One that had lost nothing still reports nothing.

## Test

`a_router_that_loses_all_large_packets_and_then_all_echoes_takes_no_link_out`, in `keel`, was seen to fail without the fix. It was not tried on a lab.

## Cost

For 2.6 s after a lossy router falls silent, a link to another that loses all large packets may take as long to leave as it did before that fix. No format changes, and a subscriber's packet runs no new code.

## Independent check

**It holds.** Three real links on a test's clock all lost their large echoes for 0 to 2.5 s, then all echoes for 0.05 to 3 s, and were then mended or went on losing the large ones.
That was on top of 0%, 2% and 10% of loss, with news 10 to 100 ms late. No link was given up in any of 1,584 histories. With this repair and the memory of long bursts undone, one was in about a third.
Nodes whose beats differ in speed were not tried, and nor was a lab.
