# router-link-total-loss-after-shared-loss

## How it showed

On a lab, a link that lost every large packet just after 2% loss on every link took 0.42 s to leave. The promise is 300 ms.

## Cause

A link had to lose 12 echoes more than four times what the others had. That factor allows for chance, and an unbroken run of lost large echoes, each with its small one back, is no chance.

## Fix

Such a run need only be 12 longer than the others' count, while that is under 24. In a fault that all share, their count keeps pace with the run, so news of it may still be 110 ms late.
The link then stays out while the run is 4 ahead. Otherwise it could come straight back, since it has not yet lost twice what they have.

## Test

In `keel`, `a_link_that_loses_large_packets_is_avoided_in_time_though_the_others_lose_a_few` was seen to fail without the fix. After 2% each way the link is now given up in 22 rounds, which is 220 ms.
`a_router_that_loses_all_large_packets_after_a_few_takes_no_link_out` holds the other side. The lab's run was not repeated.

## Cost

No format changes, and a subscriber's packet runs no new code. By reading, a node whose beats are over half as quick again as the others' can give up its link for a moment in a fault that all share.

## What is left

If the others have lost over about 6%, it still takes over 300 ms (`open_bug_a_link_that_loses_large_packets_is_avoided_in_time_though_the_others_lose_a_tenth`).
They say how many echoes they have lost, and not whether those were the last. A heartbeat that carried their runs too would mend it, and was not tried.
