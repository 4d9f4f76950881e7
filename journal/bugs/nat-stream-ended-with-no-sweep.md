# nat-stream-ended-with-no-sweep

**Gone with its code.** [A plain rule for sweeps](../0060-a-plain-rule-for-sweeps.md) has replaced the rule that this describes, and its expected failures. [SECURITY.md](../../SECURITY.md) says what a forger can still do.

## How it showed

In the [check of the promises](../audit-earlier.md#the-check-after-the-fixes), the scenario `tight` has a pool that is nearly used up, and no attack. Live UDP and ICMP flows vanished with no fault, and their ports went to
other flows: 1,162 were missing from a listing, and 1,068 ports were given out again while the clients still used them. The same seed had no breach with `flows.inbound_share = 1`, at which every review passes.

## Cause

The fix for [nat-blind-sweep-fills-pool](nat-blind-sweep-fills-pool.md) went by a flow's rate alone. So where many subscribers each had a slow stream, it took those for a sweep, and their packets prolonged nothing.

## Fix

A sweep has to guess ports, and so sends packets that have no flow. A stream does not. Each owner remembers for a timeout or more which remote ends have sent such packets to 16 ports (`misses.rs`). A flow that a subscriber opened
is held to a part of the blocks and the subscribers' entries only if its own far end is among those.

The first version took one such packet as enough. The same seed then still had 11 flows missing, and the three that were traced had each had one stray packet in the far end's name.
The second counted every miss, and still lost one flow. A split had just dropped some 20 of its packets, which a deposed owner with no record of it presumably took for misses. So a run of misses at one port now counts once.

## Test

`refresh::with_every_block_taken_no_trickle_is_ended_unless_its_own_far_end_guesses_ports` and `misses::tests` in `keel-functions`. The first was seen to fail without the fix. The tests of the sweep pass unchanged.

## Cost

- A UDP or ICMP packet from outside that has no flow raises three counts. They take 64 kB for each shard and protocol. The instructions were not counted.
- A far end that knows its flows, and never misses, can keep their blocks at any rate, as it could before the sweep was dealt with.
- **A slow stream can still be ended with no attack**: if its far end has also sent too late to 16 ports, or some 50,000 misses of others crowd the shard's counts; if its subscriber's quota or the shard's table is short;
  or if it was opened from outside. [docs/features/limits.md](../../docs/features/limits.md#what-keeps-a-flow-alive) has the figures.

## The first case

With the fix, `tight` on the same seed had no such breach, and the case of the sweep still says mended.

## Independent check

- **Held:** `tight` on [fresh seeds](../audit-earlier.md#the-check-of-the-last-fixes). By reading, misses are counted and judged by the same timeout, and a sweep that pauses or meets a takeover gains only its hits before 16 more misses.
- **Found, and open:** it does not take 16 ports. A miss is compared only with the one before, so a far end that goes on sending to two dead ports in turn is taken for a sweep, and with blocks short its live trickles are ended
  (`refresh::open_bug_a_far_end_that_goes_on_sending_to_two_ports_is_taken_for_a_sweep`). With one dead port the same test lost nothing. A fix must count distinct ports under a secret hash, and was not tried.
- **By reading only:** the digest of a target is its port XOR its address, so a sweep can try one port of each of a shard's addresses for one miss. That is 15 free guesses for each address, and not for each shard.

The rule has since been replaced: see [nat-streams-taken-for-sweeps](nat-streams-taken-for-sweeps.md).
