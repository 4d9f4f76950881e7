# nat-sweep-gets-a-guessed-port-again

## How it showed
An independent check of [nat-slow-sweep-of-a-busy-address](nat-slow-sweep-of-a-busy-address.md) counted the ports that the sweep had really missed. Of its 81 streams, 32 were on a port where it had kept another flow before.

## Cause
A flow on a port that the sweep had missed is suspect, and is ended when blocks are short. But while it lived the sweep did not miss that port, and the old miss was forgotten.
If the port was drawn for another query before the sweep came round, that flow had nothing against it, and became a stream. So each guess that had missed got one chance after another.

## Fix
A packet that fails the review of a flow whose port was guessed is noted as a miss of that port, as the next would be once the flow has ended.

## Test
`refresh::a_slow_sweep_whose_first_guesses_hit_does_not_pass_for_streams` was the expected failure, and has the same workload and limit. The sweep keeps 41 flows there, and kept 120.
In 600 rounds 779 queries are refused, and 66,384 were.

An honest far end was run in 96 settings on a nearly full address, with 1 to 20 streams ending in each round and late packets to each. The 24 that lost no stream still lose none.
The others are [taken for a sweep](nat-streams-taken-for-sweeps.md) with or without the fix, and lost 22,234 streams in all before it and 22,221 after: more in 20 settings, and fewer in 15.

## Cost
A test of one flag in each review, and a miss's work for each such packet. No format changes.

## Independent check
It held. By reading, misses are consulted only after a port is drawn, so they cannot refuse a flow or give a port twice, and what they decide is in the replicated record. An outsider can note no miss in this way that a packet to a free port could not, and the same bound holds.

The test's sweep was run with 2 to 6 queries for each subscriber, and the backup's records were compared in every round. With 2 and 3 it keeps 47 and 32 flows, and kept 47 and 28. With 4, and 20 packets to each port, it keeps 47, and kept 102.
With 5 and 6, where half the ports or more are in use, it keeps 120 with the fix or without, which is [the known defect](nat-slow-sweep-of-a-busy-address.md). The former expected failure has the same workload and limit, and fails without the fix.
