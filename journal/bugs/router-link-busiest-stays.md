# router-link-busiest-stays

**What is left was not mended.** It has no expected failure any more: `a_faulty_link_that_has_just_become_the_busiest_is_warned_of_and_stays_in_use` pins today's behaviour.

The fix of [router-link-policed-flood](router-link-policed-flood.md) caused it. It is bounded now, and not gone.

## How it showed

On a test's clock, a link that lost a fifth of its packets, or every large one, stayed in use for as long as its node carried a quarter more than the others. A node learns its normal share only while nothing is lost, so that could be for good.
An independent check found a second way: a link that was rightly avoided was taken back, still faulty, once the node's other links were that busy.

## Cause

A heavy load excused all loss, without end. And load is measured for the whole node, so it also excused a link that carried nothing.

## Fix

- No load excuses a link that is avoided.
- The excuse runs out after 36,000 rounds of heavy load with over 5% loss, which is six minutes. The link is then avoided like any other, and that is the trial. A flood's loss leaves with the traffic, and the link is back in 4 s. A fault stays with the link, which stays out.
  Only rounds with a heavy load count, so a flood in pulses must send as much in all as a steady one. A standing queue shows that the link really is full, so that excuse does not run out.

## The weighing

Without a trial the two histories are the same: `a_flood_that_a_policer_cuts_takes_no_link_out` and `open_bug_a_faulty_link_is_avoided_though_it_has_just_become_the_busiest` give the node the same inputs for five minutes, and ask for opposite actions. Every trial moves shards. So some cost is left on one side or the other.

| | A flood at a policer | A fault on the busiest link |
|---|---|---|
| No excuse, which is to undo the first fix | Up to half the nodes are out within seconds, whenever an outsider likes | Avoided in 0.1 to 3 s |
| An excuse without end | Nothing moves | Lasts until an operator acts |
| An excuse that runs out | One link at a time is out for 4 s in every six minutes | Avoided after six minutes |

The old bug was worse: anyone could cause it, and it took capacity away just when that was short. The new one takes a fault that meets an unusual load, and `keel status` warns of it at once. So the first fix stays.
Half a minute would serve the faulty link better, but the flood's test demands five minutes without a move, and was not weakened. `LONGEST_EXCUSE` is the one figure to change.

## Why no rule can mend both

This covers both expected failures, the faulty link that stays and the flood that moves shards after six minutes.

- **A flood.** An outsider sends one node more than its policer allows. Half as much again as usual arrives, a fifth of the echoes are lost, and none is late. The link must stay.
- **A fault.** An honest flow of the same size reaches that node, whose link loses a fifth. The same arrives, and the same echoes are lost. The link must go.

The packets can be the same too, since the outsider chooses them. A rule that ever leaves the faulty link leaves the flooded one at the same moment. Only taking the traffic off the link tells them apart, and that is the failover.

Cheaper evidence was looked for, with nftables in a network namespace: about 10,000 packets of 1,200 bytes a second, and 1,000 rounds of a large echo, a small one and a second large one.

| | Random loss of a fifth | Policer of bytes | Policer of packets |
|---|---|---|---|
| Large echoes lost | 20% | 23% | 26% |
| Small echoes lost | 20% | none | 38% |
| How much arrivals vary, from a sender that changes its rate | 37% | 26% | 12% |
| Second large echo lost, where the first was | 16% | 99% | 94% |
| The same, sent 75 µs or 150 µs later | not run | 29%, none | not run |

- **The small echoes.** A policer of packets drops them as a fault does, and one of bytes spares them as a small MTU does.
- **A ceiling on what arrives.** The sender decides how much that varies. An honest flow at a steady rate has a ceiling too.
- **A second large echo** looks best, but it works only while the bucket cannot refill between the two. The 75 µs at this policer's 79 Mbit/s are 1.2 µs at 5 Gbit/s, which is back to back on a link of 10 Gbit/s. At a carrier's rates a flood would thus pass for a fault within seconds, which is the old bug.
  Nor would it end the trials, since a small MTU or short outages take both echoes, as the slow policer does.

By reasoning only: a card's error counters miss whatever is lost on the way out or in a switch. And a node that loaded its own link, to see whether more can arrive, would have to send a good part of its rate, at an outsider's bidding.
So nothing was changed.

## Test

In `keel`: `a_faulty_link_of_the_busiest_node_is_avoided_in_the_end_and_until_it_is_mended` and `a_faulty_link_is_not_used_again_because_the_nodes_others_are_busy`, each seen to fail without the fix.
`a_flood_that_goes_on_takes_out_one_link_at_a_time_and_for_a_few_seconds` has the flood follow the routes among three nodes. The first case asks for five minutes, and is still an expected failure.
On a lab of three, the link of a node that drew a flood lost every large packet. It was avoided after 362 s, and had not returned 25 s later.

## Cost

A policed flood that lasts moves a node's shards away and back every six minutes (`open_bug_a_flood_that_a_policer_cuts_for_over_six_minutes_takes_no_link_out`). Loss under 5% on the busiest link is still excused without end. No format changes, and a subscriber's packet runs no new code.

## Independent check
By reading, and by running its tests. The count towards a trial cannot rise while half the links are out, or while all lose alike, and it begins anew after each trial. Nothing was found.

A second check read "Why no rule can mend both", and did not repeat its experiments. The argument holds: a fault may lose any packets, so every flood's history, probes included, is also some fault's. Its arithmetic is right. It shows less than might be read into it, though.
- It shows that one of the two expected failures must stay, and not both. To have both, each bounded, is a choice.
- It is of the worst case. By the table, loss that takes small echoes too is no policer of bytes, and a node that was told what its policer counts could act on that.
- It is of what the node can see. A router's own counters, or a policer that exempts the echoes' class, tell the two apart with no failover.
