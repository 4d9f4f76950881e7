# nat-slow-sweep-of-a-busy-address

**Gone with its code.** [A plain rule for sweeps](../0060-a-plain-rule-for-sweeps.md) has replaced the rule that this describes, and its expected failures. [SECURITY.md](../../SECURITY.md) says what a forger can still do.

The [independent check](#independent-check) corrects what is said here of the run at 41%, which it mended.

## How it showed
[nat-late-packets-taken-for-a-sweep](nat-late-packets-taken-for-a-sweep.md) left it: a slow sweep fills an address on which many ports have queries to the server that it poses as.

## Cause
There are two. 36 sweeps were run for 600 rounds, with queries on 20% to 41% of the ports, and a takeover every 23 minutes, every 83, or never.
1. A guess that hits at once leaves no miss, and its flow becomes a proven stream. At 41% that is enough: with no takeover the sweep kept 129 flows on 128 blocks, 124 of them as streams, and missed only 51 ports.
2. A new owner knows no misses, so a flow that it opens on a missed port is not foreseen. Each takeover so gives the sweep more streams. With one every 23 minutes it got the whole address at every load, from 20%.
   With none it never did at 35% or less, though a few new flows were refused from 27%.

The first expected failure has queries on 27% of the ports, in spite of its name, and shows the second cause.

## What no rule can mend
Take the end of the run at 41%: a far end sends a packet every 200 s to 124 flows, and never missed their ports before they were drawn. It also sends to 51 ports that have no flow. The subscribers are silent.
- In one history it is a forger, the flows are queries that were answered long ago, and they must end, or the address is lost.
- In the other it is the true server, which streams to those 124 and has 51 dead ports. They must go on: `a_far_end_with_more_dead_ports_than_streams_is_not_taken_for_a_sweep` demands it of more dead ports than that.

Keel gets the same packets at the same times. Ending the flows that open on the other 51 ports does not help, since the 124 fill the address alone. To allow fewer dead ports only moves the limit:
where a share *h* of the ports has queries, a sweep misses (1 - *h*) / *h* ports for each stream, which tends to none.

## Fix
**None. The first cause cannot be mended, and two attempts at the second failed.** Both were taken out.
- *Counting each foreseen flow three times.* The sweep still got the address with takeovers, at every load, and `trickles_on_a_full_address_go_on_though_their_far_end_sends_a_late_packet_to_each_that_ends` lost streams.
- *Taking a new flow for foreseen in an owner's first timeout, if its far end has foreseen flows already.* That passes the first expected failure. But an honest far end with 210 streams, 80 of which began just after a takeover, then lost 45. It loses none as things are.

Misses could be replicated instead, and the runs without a takeover show what that would gain. It was not built: every stray packet of an outsider's could then take a record and a write to the log.

## Test
Both are expected failures, in `refresh::`: `open_bug_a_slow_sweep_that_hits_more_often_than_it_misses_does_not_pass_for_streams`, which has no takeover, and `open_bug_a_slow_sweep_of_an_address_that_is_half_full_of_queries_to_one_server_leaves_room`.

## Cost
Nothing was changed.

## Independent check
**The argument holds, but not for the run that it was made of.** It takes the streams for flows on ports that were never missed. Counted from outside the node, the expected failure at 41% ended with 120 flows, and only 51 were such.
A run like the one above ended with 129, and 72 were. The other streams came from a third cause, which [is fixed](nat-sweep-gets-a-guessed-port-again.md). That test now passes.

With queries on 61% or 71% of the ports the sweep still fills the address, in all eight runs but the two at 71% whose ports rest, where it kept 74 flows. The new expected failure is at 71%, and counts only what the argument is about:
92 flows on ports that were never missed, against 28 ports that ever were. A true server can send just that. Between 41% and 61% nothing was run.
