# nat-blind-sweep-fills-pool

## How it showed

With the default settings, one empty packet to every port in each timeout, in a resolver's name, kept every query's flow for good. The pool filled, and bystanders were refused.

## Cause

Every accepted packet put off its flow's deadline, from whichever side.

## Fix

`middlebox/refresh.rs`, with the figures in [docs/features/limits.md](../../docs/features/limits.md#what-keeps-a-flow-alive). After half a timeout of the subscriber's silence a UDP or ICMP flow is reviewed. Those that
pass are marked in their record and counted in the derived state, so a new owner judges alike. They may have only a part of the blocks, entries, records and quota, which grows with the logarithm of the flow's rate.

**The weighing.** No packet tells a sweep from a stream that only the far side sends on; only the rate at one port does.
- *Only the subscriber's packets prolong* ends every such stream after five minutes, with no attack at all.
- *The same, but only while an address is crowded* ends them at every evening's peak.
- *The subscriber's "port unreachable"* is rate-limited, is not sent by most home routers, and must not end a flow (RFC 4787, REQ-12).
- *A fixed share, first come, first served* lets the sweep take it, and then ends every new stream.

So nothing is ended while few flows are kept from outside, however slow they are or full the address is. Beyond that the slowest go first, and a subscriber's own flow at 5 packets a second never does. What is given up:
during a sweep, a flow that is no faster than the sweep and on which the subscriber sends nothing; and such flows when they are on more than the documented part of an address. What remains: 320,000 packets a second for each address, or a
server that the subscribers really call, can still keep flows.

With the firewall off, the same sweep worked with TCP segments, which pass although they do not fit. Those from outside, and RSTs in answer, now prolong nothing. A bare ACK does fit a SYN that was never answered, and still prolongs that.

## Test

`refresh::a_sweep_leaves_room_for_everybody_and_a_faster_stream_outlasts_it`, `refresh::a_sweep_leaves_a_subscriber_its_quota_and_the_shard_its_table` and `refresh::without_the_firewall` failed on the old code.
`refresh::streams_go_on` holds the other side. The first case says `mended`.

Tests that pinned the old behaviour:
- `limits::a_pool_gives_out_every_port_once_and_then_refuses` kept a full pool alive by one packet from outside to each port, which is this sweep. The subscribers now send too.
- The simulator's plain and bulk traffic expect every packet to prolong its flow, and so run with `flows.inbound_share = 1`, where that is still true. They open no flow from outside. Their judges and workloads are unchanged. **That was wrong, and has been undone**: see below.
- Its mixed traffic keeps the default. Its judge accepts that a packet did not prolong only if it came from outside and the records show other flows that the outside keeps, or it is a SYN.

## Cost

A UDP or ICMP packet writes a time or a count in bytes of its record that only TCP used, which adds two bytes to its change in the log. One packet in half a timeout leaves the fast path, as does each one while a flow fails its review.

`keel-count` gives 2,204 instructions for the average packet at `63c0ce4`, against the record of 2,122: 3.9% more. That tree has other fixes too, and this one was not counted alone.

## Independent check

**The fix had caused a bug**, which the simulator's changed setting hid: [nat-one-way-flows-end-with-room-to-spare](nat-one-way-flows-end-with-room-to-spare.md). It is mended, and the first case still says `mended`.

Changed tests:
- `flows.inbound_share = 1` in the simulator was a change of workload, and turned the review off. The default is back in every run.
- The mixed judge accepted a withheld refresh whenever the outside kept any other flow. It now needs the shortage, from the records.
- `limits::a_pool_gives_out_every_port_once_and_then_refuses` is rightly changed. Its pool was full and kept by one packet from outside to each port, which is the attack. It still checks every answer, and now every mapping too.

A new owner judges alike: the time, count and mark are in the record, and the counts are derived from records alone. The new tests take over before every review.
The weighing above stands, except that nothing is ended while a third is free. docs/guarantees.md did not mention withheld refreshes beside its "expires early only if", and now does.

The rule has since been replaced: see [nat-streams-taken-for-sweeps](nat-streams-taken-for-sweeps.md).
