# nat-sweep-widens-by-fifteen-ports

## How it showed
A sweep that never had 16 ports outstanding gained them 15 at a time, and kept 126 of an address's 128 blocks after 22 hours. [nat-widening-sweep-fills-pool](nat-widening-sweep-fills-pool.md) had left that open.

## Cause
A flow was marked as guessed only if its far end had missed 16 ports. One miss was no evidence, since a far end may be told of a port and send first.

An attack on the first fix found a second way. Only so many misses are noted. A larger sweep of an address with room caught a flow on every port that it tried, then missed no more, and its unmarked flows were cleared as streams: 61 blocks of 128 in one run.

## Fix
Nobody can have been told of a port that Keel has yet to draw. So when a port is drawn for a UDP or ICMP flow, one earlier miss of it by that flow's far end marks the flow as *foreseen* (`mark_if_foreseen`). The mark is in the record from the start,
so neither a takeover nor a second query loses it. At each review its port is noted as missed again, so a sweep's misses add up however few it makes at a time, and outlast its success. It still takes 16 to make a flow fail. Below that a foreseen flow passes, but counts as no stream.

Two simpler rules were tried first. Letting one miss make the flow suspect ended a true stream in the simulator (`--bad-path --nodes 3 --copies 3`, seed 39), whose addresses have so few ports that chance does it.
Letting fewer than 16 foreseen flows count as streams raised what the sweep might miss, and with a takeover in every 25 rounds it got the whole address again.

Drawing another port instead was not taken: an outsider could then steer which ports are given out.

## Test
In `refresh::`, `a_sweep_that_widens_by_fifteen_ports_keeps_no_more_than_one_that_does_not` was the expected failure. `a_sweep_is_not_acquitted_by_its_own_success` and `a_miss_counts_against_a_flow_only_if_its_port_was_drawn_afterwards` were seen to fail without the fix.
`trickles_that_fill_an_address_go_on_though_fifteen_have_ports_that_their_far_end_had_missed` holds the other side.

Six other sweeps were run for 1,200 rounds, with steps of 3 to 15 ports, with and without takeovers. None ever kept over 85 blocks, which is the two thirds that any sweep may have. At most 7 blocks passed for streams in the end, and no subscriber was refused.

The simulator's `faults::sweep` sweeps an address while its owner crashes eight times or more. The pool must keep room, and a stream of the same far end that began earlier must last. The mixed judge excuses a withheld refresh there only for the swept far end's other flows,
and only while blocks are short. In every other run it excuses none, as before. It was seen to fail with the evidence of misses turned off.

## Cost
- A true stream whose port, by chance, is a dead one that its far end still sends to is never proven. That is one in 64,512 for each such port. It can be ended if that end comes to 16 misses while something is short, and suspects have their part.
- Once any far end has missed, each new UDP or ICMP flow costs a look-up in a tree. The mark has the last four spare bytes of the record. The instructions were not counted.
- Where no port is drawn, as without a NAT or on a mapping that is already there, 16 misses at a time are still needed. A sweep must then wait for subscribers to choose its 15 ports themselves.

## Independent check
**Found:** the chance of a foreseen port is far higher than stated on a full address, and an honest far end lost streams. That is mended, and foreseen flows are now counted from the records: [nat-late-packets-taken-for-a-sweep](nat-late-packets-taken-for-a-sweep.md).
A slow sweep still wins on an address that is very busy with queries to its server, as that file shows.

`may_withhold_refresh` excused a swept flow whenever blocks were short. It now also demands that the other suspects have their part.
