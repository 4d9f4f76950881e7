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

## While the others lose a tenth: fixed

**How it showed.** If the others had lost over about 6%, it still took over 300 ms.

**Cause.** They said how many echoes they had lost, and not whether those were the last. And on a link that shared their loss, each lost small echo ended the run.

**Fix.** Heartbeats also carry how many of the last 32 large echoes are missing. The run must be 12 ahead of that, or of their older loss up to 8. A round that is lost whole no longer ends the run, unless the node is overloaded.
The others' whole count holds as before in three cases: the node is overloaded, the link has had a burst of five in the window, or they lose so much (24%) that the link used to stay for good.
They do not report their own runs, as was first proposed. Chance ends those at a router that loses only most large packets, and some node would then always be ahead.

Rounds of 10 ms until the link is avoided, on a test's clock. Three links all lose a share, news is 30 ms late, and there are 200 runs of each:

| All lose | Before: median, 95th percentile | After | Worst after |
|---|---|---|---|
| 2% | 20, 39 | 19, 21 | 22 |
| 6% | 59, 98 | 21, 23 | 25 |
| 10% | 112, 143 | 22, 25 | 29 |
| 15% | 166, 204 | 24, 28 | 139 |
| 20% | 222, 305 | 26, 40 | 222 |

**Test.** `a_link_that_loses_large_packets_is_avoided_in_time_though_the_others_lose_a_tenth` was the expected failure. It and `a_link_that_loses_large_packets_on_top_of_a_tenth_that_all_lose_is_avoided_in_time_and_stays_so` were seen to fail without the fix.
`a_router_that_loses_most_large_packets_after_many_takes_no_link_out` and `a_run_of_lost_large_packets_must_be_long_while_all_lose_some_and_longer_after_bursts_or_overload` hold the other side, and were seen to fail with the guards taken out.
With two and five nodes, no link was avoided in half an hour each of nine shared losses from 2% to 80%, overloaded or not, nor in 300 runs each of eight ways in which such a fault can begin.
The lab's `router_links` pass, and the first cases of `router_mtu` and `cluster-lost-router-link` say mended. A share of loss on every link was not tried on a lab.

**Cost.** Format 13: a heartbeat has a byte more. A subscriber's packet runs no new code.
Where every link loses large packets alone, in bursts of its own, a burst of 200 ms is the same history as the fault until the decision is due. So links that were already given up for a moment in that state are so more often.
The first form of the fix had no rule for bursts, and was much worse. These are the times that any of three links was avoided in an hour:

| Mean burst | All lose | Before | First form | Now |
|---|---|---|---|---|
| 30 ms | 5%, 10%, 20% | 44, 4, 0 | 47, 17, 12 | 47, 6, 1 |
| 50 ms | 5%, 10%, 20% | 193, 61, 2 | 292, 330, 294 | 225, 103, 6 |

## What is left

It still takes over 300 ms if the others lose over about 15%, or over 6% in the first two of those cases, and from 24% the link stays (`open_bug_a_link_that_loses_large_packets_is_avoided_though_the_others_lose_a_quarter`).
Two histories give those inputs. In one the link's MTU has become too small while all lose a quarter, and it should be avoided. In the other all links are over a policer's limit at peak, and the busiest has room for small packets only. To avoid that one takes capacity from a cluster that is short of it.
Under 24% they look alike too. There the line was left where it was, and only the decision comes sooner.

## Independent check

Of the second fix, with the real check on a test's clock: three links, whose news is 30 ms late. **It stays, with two repairs.**

**A new bug,** now fixed: [a router that falls silent](router-link-silent-after-large-loss.md) had every link given up.

**The cost in bursts was greater than recorded,** where some packets of any size are lost too. Most of it is gone. The rule for bursts forgot one after 2.6 s, so a long burst after a lull was not in doubt.
A burst of eight is now remembered for a minute. `a_long_burst_is_remembered_for_a_minute` was seen to fail without that. These are the times that a link was avoided in an hour, where all lose 5%, 10% and 20% of their large packets in bursts:

| Mean burst | Other loss | Before the second fix | With it | Now |
|---|---|---|---|---|
| 30 ms | none | 25, 3, 0 | 31, 5, 0 | 25, 3, 0 |
| 50 ms | none | 169, 49, 0 | 230, 87, 4 | 169, 49, 0 |
| 100 ms | none | 473, 328, 49 | 623, 493, 97 | 473, 329, 49 |
| 30 ms | 5% | 0, 0, 0 | 5, 2, 0 | 0, 0, 0 |
| 50 ms | 5% | 0, 1, 0 | 61, 29, 2 | 1, 1, 0 |
| 100 ms | 5% | 69, 46, 5 | 349, 246, 33 | 110, 57, 5 |

What is left of it, in the last row, is by reading because a round that is lost whole no longer ends a run. What was there before had no test, and is now `open_bug_links_that_all_lose_large_packets_in_bursts_of_their_own_stay_in_use`.
The time to leave a link while all lose 2% to 20% is unchanged in median, 95th percentile and worst of 200 runs. To remember bursts of five was tried first, but chance makes those, and it was then late at 10%.
The cost is that for a minute after a long burst, or after the same fault, a link is judged as slowly as before the second fix.

**Without a key.** By reading, no failover has become cheaper than it is in a sound cluster, where a run of 12 is enough. While all links lose a tenth, whoever can starve one link's large packets unseen by the counters needs 0.2 s of that, and needed 1.1 s.
**The new byte** is sealed with the heartbeat and is only compared, or subtracted with saturation. Any value over 23 merely turns the rule off.
**The changed tests** are as strict. The former expected failure has its old body, and no assertion or input of the others was eased. `Link::run` supposes that the others' loss is spread evenly, which the tests with three real links do not.
The lab's `router_links` pass after the repairs. The first cases of `router_mtu` and `cluster-lost-router-link` say mended.

A further check of those two repairs found no new bug, and saw both their tests fail without them. **The memory of long bursts works, at a little more than the recorded cost.**
One link lost large echoes for 100 ms, and 15 s later for good. While all lost 0%, 2%, 5% and 10%, it left after 120, 200, 340 and 1,520 ms, in one run of each. Without the memory that was 120, 200, 200 and 200 ms, and 75 s after the burst it was 220 ms at most.
So 300 ms can be missed from 5%, where the known defect said 6%, and that is corrected. The table of bursts was not measured again.
