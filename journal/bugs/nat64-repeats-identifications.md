# nat64-repeats-identifications

## How it showed

Found by an independent test against the RFCs. With 300 flows to one server, 264 of 6,000 packets that may be split repeated an identification.

## Cause

Each flow counted by itself, from a start that followed from its ports. But identifications must differ by addresses and protocol, which many flows share.

## Fix

They come from the replicated counters that fragments already had. The fast path can write only its flow's record, so a worker advances a counter by 128 in one transaction, and gives that run out by itself.
A new owner goes on after the run. A worker looks at the record again after 250 ms, and drops its runs if another has written it.

| Option | Why not |
|---|---|
| The record for every packet | Every acknowledgement of NAT64 would leave the fast path |
| A counter in the worker | A new owner starts elsewhere, and runs into the numbers just used |
| The same, tied to the shard's clock | Exact only below the clock's rate, and a faster clock wraps sooner |
| A run for each destination | Unused runs would wrap the counters up to 128 times as fast |

These were weighed and not built.

## Test

`nat64::translation::no_identification_repeats_among_the_flows_…` sends 60,000 datagrams of 301 flows and of NAT44 through seven takeovers. `errors_and_pings_have_different_identifications` has ICMP.

## Cost

A packet from inside that may be split takes a look-up and a SipHash, and one in 128 leaves the fast path. These are `keel-count`'s instructions in the `quick` profile, which has over twice those of `release`. Time was not measured.

| Scene | Before | After |
|---|---:|---:|
| NAT64, TCP packet of a live flow | 4,504 | 4,811 |
| NAT64, UDP packet of a live flow | 4,060 | 4,371 |
| NAT64, new TCP flow | 21,039 | 22,413 |
| NAT44, TCP packet of a live flow | 3,095 | 3,093 |

Each external address in use takes one record. Destinations that share one of its twelve counters wrap it together, and each can tell how much is sent to the others (RFC 7739, section 5.3).
While the table has no room for the record, the worker counts on alone, and a takeover may then repeat numbers. A whole packet of NAT44 still keeps its sender's own.

## The takeover of a full table

It was mended later: see [0281](../0281-a-slot-to-spare.md).

It takes a table with no vacant record from an address's first such packet until the takeover. These were weighed, and none was built.

| Option | Why not |
|---|---|
| Drop such packets until the record fits | A full table would cut live flows, to avoid a rare mix-up |
| Make the record with an address's first flow | That flow then needs two records, and the second must be kept for as long as any port is. It is the likeliest fix |
| More slots, kept for these records | An entry's size would differ between the two releases of an upgrade, and each change of owner would resize the table |
| Refuse new flows until each address has its record | A table would hold fewer than `flows.max`, by as many as its shard has addresses |
| Count in the flow's own record meanwhile | It would pass the expected failure, which has one flow, and bring the first bug back for any two |

A new owner knows only the records, so no fix can do without room in the table. "Don't fragment" would make the number unneeded, but such a packet of up to 1,260 bytes would then be lost on a narrower path (RFC 7915, section 5.1).
So one of three things must give way: a live flow's packets, a flow within `flows.max`, or the table's size in format 14. That size can change once a release no longer speaks that format.

## Shared counters, and whole packets of NAT44

Both were mended later: see [0192](../0192-identifications-for-busy-destinations.md).
