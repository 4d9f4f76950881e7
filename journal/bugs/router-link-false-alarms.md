# router-link-false-alarms

Found by an independent check of [router_mtu](router_mtu.md) and [cluster-lost-router-link](cluster-lost-router-link.md), whose fixes caused it.

## How it showed

In a lab of four nodes whose links from the routers carried 20 Mbit/s, an outsider sent one flow of 25 Mbit/s for 8 s. Links were avoided ten times, and each node logged about 200 moves.
The other four ways below were found by reading.

## Cause

- A full link loses echoes, though no worker is overloaded. Once it was avoided, the flood followed the routes to the next node. A queue that is limited in bytes also drops every large echo and no small one, like a small MTU.
- An avoided link carries nothing, and so reported no loss. With two routers on a side its node still counted among those that do better, and every node could give up the same router.
- Echoes take every queue of a card, so those behind one stalled CPU were overtaken, and counted as lost.
- The 50 ms wait for a router ran from when the node last saw the session up. After a stall of its own that ended the session, the wait was over before it began.
- When a stalled router came back, the first node to have its session could be handed the shards of all the others.

## Fix

- Loss is not held against a link while the quickest of its last eight echoes takes half a millisecond more than the least. `keel status` says that it is full.
- An avoided link reports the greatest loss.
- Two echoes that are both missing are waited for 32 rounds.
- The wait begins when the node finds the session down, a stall within it is added to it, and the thread wakes at its end.
- A node that had lost its routers offers to take shards only 100 ms after it has them back.

## Test

In `keel`: `a_link_that_a_flood_fills_is_warned_of_and_stays_in_use`, `a_full_queue_with_room_for_small_packets_is_not_a_small_mtu`, `a_link_that_is_avoided_is_not_one_that_does_better`,
`a_queue_that_stalls_is_not_loss_and_a_dead_one_is`, `a_stall_of_the_node_is_not_part_of_its_wait_for_a_router` and `the_first_node_to_have_a_stalled_router_back_leaves_the_others_time`.
Each was seen to fail with its fix taken out. The same flood now moves nothing. Nor do floods of 5,000 packets a second of 500 or 1,400 bytes, though the former still did with the first form of this fix.

## Cost

A share of loss is acted on up to 320 ms later, and shards return 100 ms later. A link that is full because it runs too slowly is only warned of.
A flood that is cut with no queue, as by a policer, still took links out. See [router-link-policed-flood](router-link-policed-flood.md) and [router-link-slight-loss](router-link-slight-loss.md) for those two.
