# nat-widening-sweep-fills-pool

## How it showed
An independent check of [nat-streams-taken-for-sweeps](nat-streams-taken-for-sweeps.md) swept 12 ports in a server's name, and doubled that every 20 rounds. It never learned which ports had flows.
It came to keep all 128 blocks of an address, and 40 of 40 new subscribers were refused.

## Cause
A far end may miss two ports for each stream that it has. A flow that opens on a port under so small a sweep is hit from then on, passes for a stream, and so raises the allowance. The catch grows geometrically, and is proven for good.

## Fix
A blind sweep has to send to a port before the flow opens there. So at its first review a flow is looked up among its far end's misses. If its own port is one of 16 or more, it is marked in its record, and is suspect until its subscriber sends on it.
It then counts as no stream. Misses are kept for one generation more, since that review can come two timeouts after the miss.

**Still weak:** a sweep that never has 16 ports outstanding gains them 15 at a time. It must wait until each few are caught, which it cannot see. And a takeover forgets the misses, so flows that await their first review are not marked.
Both have since been mended: [nat-sweep-widens-by-fifteen-ports](nat-sweep-widens-by-fifteen-ports.md).

## Test
`refresh::a_sweep_that_widens_slowly_keeps_no_more_than_one_that_does_not`. The sweep keeps 128 blocks without the fix, and 81 with it, which is the two thirds that any sweep may have.

## Cost
A true stream is suspect if it opens on one of 16 or more dead ports that its far end still sends to. It can be ended only while something is short. The misses can take half as much memory again.
Only a review is dearer. The mark has four of a UDP flow's spare bytes.
