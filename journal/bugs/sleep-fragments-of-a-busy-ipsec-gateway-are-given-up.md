# Fragments of a busy IPsec gateway are given up

**Mended.** It was in no release.

**Found by** an independent test of [the fix for mixed fragments](field-subscriber-gets-a-neighbours-fragment.md). Release 0.3.0 passes it.

**How it shows.** 100 subscribers share an address, and one gateway sends each 100 datagrams of 1,600 bytes a second, with no UDP checksum, as ESP in UDP has it. First fragments take 10 ms longer than the others.

- Expected: The datagrams arrive.
- Got: None of 30,000 does. Control: both fragments take the same time.

**Cause.** `Reassembly::add` gave up a datagram with no checksum if 64 other fragments of its series came between two of its own, however short the time.

**Fix.** That bound now holds only for a sender that has been seen, in the last 10 s, to use an identification twice within 0.3 s: in two joined datagrams that begin differently, or in two fragments that contradict each other.
Any other sender has the 100 ms that a datagram with a checksum has. Two counters that are close repeat each other with every datagram, and nearly all of those lose nothing, so the evidence comes before the harm.

| Weighed | Why not |
|---|---|
| 100 ms for every sender | Of 80 sockets at 60 datagrams a second, 0.6 pairs would be close enough to mix, by arithmetic |
| Count how far the identifications have moved | Two sockets whose counters are close look like one counter with some reordering, and they are just the ones that mix. A sender that draws from a permutation never looks like one |
| Hold the datagram until a spare fragment would have shown the mix | It delays every such datagram, and the spare may be lost too |

**Tests.** `fragments::a_sender_that_repeats_no_identification_soon_needs_no_checksum` failed without the fix. `counters_that_cross_mix_no_datagrams` guards the other side.
`an_orphan_with_no_checksum_is_given_up_once` demanded the very loss that this bug is, since its sender counted up by one. Its sender now repeats an identification first.

**Cost.** Two lookups for each joined datagram that has no checksum, and up to 7 MB for each worker once those come. A sender's very first repeat can mix within 100 ms, where it could within 64 fragments.
One that draws identifications at random with repeats still loses distant fragments.
