# router-link-slight-loss

**What is left was not mended.** It has no expected failure any more: `a_link_that_loses_one_in_five_hundred_stays_in_use` pins today's behaviour.

## How it showed

On a test's clock a link to a router that lost 2% stayed in use for good. So did one that was full because it ran too slowly.

## Cause

Loss was judged over 256 echoes, which cannot tell 2% from chance. A standing queue excused all loss, since nothing told a slow link from a flood.

## Fix

- Loss that is too slight for one window is added up over many, less 0.4% and four times the other nodes' loss. Each round adds little, so it takes at least 20 s, and a few bursts never do it. The sum must fall to a quarter before the link is used again, so it does not come and go.
- Bursts that overflow a queue for 1% of the time cost an attacker little, and the first form of this fix would have taken them for such loss. So a lost echo counts only if the small one behind it came back within 100 µs of the median,
  and the counters showed no burst in that beat (`short_bursts_that_overflow_a_policer_or_a_queue_take_no_link_out`).
- Loss behind a standing queue goes into the same sum, if a tenth fewer bytes arrive than the [other nodes' links](router-link-policed-flood.md) lead one to expect. A flood would have made it more.

## Test

In `keel`, `a_link_that_loses_one_in_fifty_is_avoided` was the expected failure. `a_link_with_slight_loss_is_avoided_once_and_until_it_is_mended` and `a_link_that_is_full_with_less_than_others_carry_is_avoided` were seen to fail without the sum.
Against false alarms there are `the_odd_lost_packet_or_rare_outage_takes_no_link_out`, and `a_fault_that_all_share_takes_no_link_out` as it was. On a lab of three under load, with heartbeats of 5 ms, a node whose links lost 2% gave one up after 11 to 14 s in three runs, and no other node did. A slow link was not tried on a lab.

## Cost

A link that loses 0.4% to 5% now costs a move of its node's shards, and returns up to 30 s later than one that lost more. Congestion by others' traffic that lasts 20 s, on a way that only this node takes, counts as a slow link.

**Left open.** A link that loses under 0.4% stays in use (`open_bug_a_link_that_loses_one_in_five_hundred_is_avoided`). That is a choice and no impossibility: sound links drop the odd burst, and to act on less would risk moving a healthy node's shards.
One that is too slow by under a tenth looks like a flood, and slight loss that takes both echoes of a round looks like bursts. Bursts can still pass for a fault where the queue is under 100 µs deep, or a policer's bucket under 2.5 ms of the normal load.

## A lower limit: tried and failed

`TOLERATED` was lowered from one lost echo in the window to three eighths of one, which is 0.15%. On a test's clock:

| | At 0.4% | At 0.15% |
|---|---|---|
| One link loses 0.2%: runs of 40 in which it is avoided within ten minutes | 0 | 37 |
| One link loses 0.1% | 0 | 0 |
| All of 3, 16, 48 and 64 links lose 0.2%: links avoided in 20 minutes | 0, 0, 0, 0 | 0, 0, 2, 6 |

So it finds the fault, and does two kinds of harm.

- A large cluster gives up links that are no worse than the rest. Under 0.27% most windows have no loss, so the others' median is nought. A longer count in the heartbeats should mend that, and was not tried because of the next.
- The first row is also an attack. Bursts that overflow a policer with a small bucket for 2 ms in each second take a large echo as often, spare the small one, and are too short for the counters. That history and the fault's are the same, and need opposite actions.
  They are the same over 0.4% too, which is a [known defect](router-link-policed-flood.md). The lower limit would at least halve what a failover costs an outsider, and would take out a sound link that drops the odd burst at peak.

That is worse than a link that loses one packet in 500, so the limit stays.

## Short outages of a port

[cluster-lost-router-link](cluster-lost-router-link.md) notes that an outage which ends BFD, and lasts 50 ms more, moves the node's shards away and back. That is no bug. Until the moment of the decision it is the same history as a port that is dead for good,
whose shards must be served elsewhere within 300 ms. Shorter outages count for three echoes at most, and not towards the sum, so they move shards only if four come within 2.6 s.

## Independent check

On a test's clock, clusters of 2, 3, 4 and 7 whose links all lost the same share, from 0.2% to 3%, had no link avoided in ten minutes. Where the shares were in the ratio 1, 2, 3 and so on, at most half were out at once.
On a lab of three under load, 2% on every link for 45 s brought only warnings. A link that was shaped to 20 Mbit/s was avoided after 20.7 s. One that lost every large packet just after the 2% had ended took 0.42 s, since the others' recent loss raises the bar. That is [mended](router-link-total-loss-after-shared-loss.md).
