# Fragments of a busy IPsec gateway are given up

**Open.**

**Found by** an independent test of [the fix for mixed fragments](field-subscriber-gets-a-neighbours-fragment.md). Release 0.3.0 passes it.

**How it shows.** 100 subscribers share an address, and one gateway sends each 100 datagrams of 1,600 bytes a second, with no UDP checksum, as ESP in UDP has it. First fragments take 10 ms longer than the others.

- Expected: The datagrams arrive.
- Got: None of 30,000 does. Control: both fragments take the same time.

**Cause.** `Reassembly::add` gives up a datagram with no checksum if 64 other fragments of its series came between two of its own, however short the time.

**Why it stays.** That bound keeps one subscriber from getting another's bytes, which is worse. Left to try: count how far the sender's identifications have moved, and not its fragments.

**Test.** `sleep-fragments-of-a-busy-ipsec-gateway-are-given-up`, which is expected to fail, in `open-bugs/cases`.
