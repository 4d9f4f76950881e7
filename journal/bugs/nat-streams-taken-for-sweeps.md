# nat-streams-taken-for-sweeps

**Gone with its code.** [A plain rule for sweeps](../0060-a-plain-rule-for-sweeps.md) has replaced the rule that this describes, and its expected failures. [SECURITY.md](../../SECURITY.md) says what a forger can still do.

## How it showed

The defence of [nat-blind-sweep-fills-pool](nat-blind-sweep-fills-pool.md), though patched twice, still ended slow streams that only the far end sends on, with no attack: those that filled a subscriber's quota or a
shard's table, those of a far end that also sent to two dead ports, and those that the outside had opened. docs/guarantees.md had been narrowed to except them.

## Cause

Every one-way flow was presumed to be a sweep's, and exceptions were added one by one. The evidence that the last patch asked for was a sketch, which counted a port again and again, and charged one end with another's misses.

## Fix

The presumption is reversed (`middlebox/refresh.rs`, `misses.rs`; the figures are in [docs/features/limits.md](../../docs/features/limits.md#what-keeps-a-flow-alive)). A shortage alone ends nothing, and new flows are refused instead.

- A flow that its subscriber opened is *suspect* only if its own far end has missed twice as many different ports as it has streams, and at least 63 by default. That holds for every resource.
- Misses are kept exactly. Only those of far ends that keep flows are noted, and only as many as would convict, so the table bounds their memory.
- A flow that passed two reviews with no sweep in sight is proven, in its record. A later sweep in its far end's name cannot end it, so a forger cannot use the defence to cut running streams.
- Only suspect flows count against the part. They do not count as their far end's streams, and stay suspect for two clean reviews, so a takeover, which forgets the misses, does not acquit a sweep.
- A flow that the outside opened is suspect only for a block or an entry that is short and that its subscriber has left.

The promise has its old text again. What is left below breaks it, and is listed as a defect.

**Weighed and not taken.** The subscriber's "port unreachable" is evidence against the very flow, but Linux sends about one a second to each peer, most home routers send none, and RFC 4787 (REQ-12) forbids ending a mapping for it.
Letting only the subscriber refresh (REQ-6; RFC 7857, section 7) ends every such stream. Refusing new flows to a swept server would let a forger cut everybody off from a resolver.

**What no rule can tell apart.** Keel sees only packets, and a forger can send any that a far end can.
1. Take a sweep of queries that were answered long ago, which must not keep the pool. Now let the true server stream to those same ports, and a forger send the rest of the sweep; or let it be a server with that many dead ports.
   Keel gets the same packets at the same times, and the subscribers send nothing in either. If the forger's sweep covers the streams' ports too, it equals a sweep that sends a little more to ports of its choice, which a random one does by chance.
2. `inbound_denied` requires that a flow from outside open to every mapping that is in use. Let a sender do so on every block, let the subscribers fall silent, and let it go on. If they have left, it has the address for good. If they listen, these are streams.

In each, to keep the flows is to lose the pool to an attack of a few packets a second.

## Test

In `refresh::`, `trickles_that_fill_a_subscribers_quota_go_on` and `a_far_end_that_goes_on_sending_to_two_ports_is_not_taken_for_a_sweep` were expected failures. These were seen to fail without the fix too:
`trickles_that_fill_the_table_go_on_and_new_flows_are_refused`, `a_far_end_with_more_dead_ports_than_streams_is_not_taken_for_a_sweep`, `no_far_end_is_blamed_for_the_misses_of_others`,
`trickles_that_ran_before_a_sweep_in_their_own_far_ends_name_outlast_it` and `trickles_that_the_outside_opened_go_on_while_there_is_room_or_their_subscribers_are_there`.
`a_sweep_of_a_crowded_address_does_not_pass_for_streams_after_a_takeover` holds the other side. The two corners have `open_bug_` tests.

Changed tests:
- `refresh::a_sweep_leaves_a_subscriber_its_quota_and_the_shard_its_table` sent only to ports that had had a flow. That is, packet for packet, 16 live streams, and it demanded that they be ended. Its sweep is now blind. The limits and the assertion stand.
- `inbound::an_outsider_keeps_only_its_share_of_the_blocks_and_entries_of_subscribers_who_have_left` expected a flow to end 50 s after its last packet, while its subscriber was still there. It has one round more, and the same exact share.
- The simulator's plain and bulk judges are again as they were before the defence: every packet must prolong its flow, now at the default settings. Its mixed judge excuses no withheld refresh of a subscriber's flow.

## Cost

- A far end that knows its flows' ports can keep a subscriber's whole quota at one packet in a timeout on each, as before there was a defence.
- A sweep with fewer than 63 misses in a timeout, for each far end and shard, is not noticed. It can keep the flows on those few ports, and can add ports as it gains them.
- A scanner can keep two thirds of an address's blocks with flows from outside, and not a quarter, until the address is short.
- A miss costs a look-up in a tree. A kept flow is counted in two more. The record has the same size, and uses five more of a UDP flow's spare bytes.

## The first case

`nat-blind-sweep-fills-pool` and `inbound_denied` both say `mended`, and `audit/run tight` lost no flow and no mapping.

## Independent check
"Can add ports as it gains them" was the whole first bug again: [nat-widening-sweep-fills-pool](nat-widening-sweep-fills-pool.md), now mended. Both arguments that no rule can tell the corners apart hold.

The changed tests stand. The old quota test sent just what `trickles_that_fill_a_subscribers_quota_go_on` sends, and demanded the opposite. The extra round in `inbound::` is the timeout that a packet is promised.
`misses::tests` has its old bounds. The simulator's judges only lost excuses, but none of its traffic now sweeps, so only `refresh::` holds the defence.

## Ending a flow only when its block is needed
This was looked at again, and does not keep the streams of the two corners.

A block cannot change hands at the moment of need. Its ports must first rest for `nat.port_rest_s`, two minutes by default, and a sweep can keep every port of it. So take an address whose blocks are all kept by suspects, and nobody asking for one.
In one history they are streams, and nobody ever asks. In the other they are a sweep's, and 40 subscribers ask a minute later. To serve those, the flows must have ended a minute ago, when the histories were still the same.
To end them at the first refusal would let a sweep refuse every newcomer for two minutes, again and again. To give the ports out unrested would break the third promise.

The nearest rule was tried: a suspect fails only while nothing at all is free. Both `open_bug_trickles_*` tests still failed, and the sweep won in three others, refusing subscribers: `a_sweep_leaves_room_for_everybody`, `a_sweep_leaves_a_subscriber_its_quota`
and `a_sweep_of_a_crowded_address`. It was not kept.

## In the simulator
`faults::sweep` has since put a sweep back, through crashes of one owner after another: see [nat-sweep-widens-by-fifteen-ports](nat-sweep-widens-by-fifteen-ports.md).
