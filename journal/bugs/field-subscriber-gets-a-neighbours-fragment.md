# A subscriber gets a neighbour's fragment

**Mended.**

- **Found by** an independent test with Linux's own sockets: a server streamed datagrams of two fragments to 80 subscribers on one external address, over a path that lost 2%.
- **How it showed.** 141 of 55,138 datagrams had one subscriber's first fragment and 568 bytes that were for another.
- **Cause.** Linux numbers each connected socket's packets by itself, so two sockets come to use one identification. An orphan waited for 2 s, however much its sender had sent since, and only TCP's checksum was verified.
- **Fix.** Datagrams wait by *series*: realm, addresses and protocol. One is given up when 64 other fragments of its series have come since its last, and either 100 ms have passed or it is UDP with no checksum. A joined datagram must pass the checksum of TCP, UDP, ICMP or GRE. If it fails, the newest fragment stays, so that the orphan does not cost the next datagram too, and with a constant identification every later one.
- **Weighed.** Linux counts by the source alone. A busy server would then lose slightly reordered fragments for what it sends to other addresses of the pool, which can never be mixed with them. A checksum alone leaves UDP that has none, and misses payloads that differ only in the order of their words.
- **What is left.** UDP with no checksum, if two sockets use one identification within 64 fragments and 2 s. That looks just like reordering, to Linux too (`open_bug_an_orphan_with_no_checksum_joins_no`). The bound of 64 has [since been lifted](sleep-fragments-of-a-busy-ipsec-gateway-are-given-up.md) for senders that repeat nothing.
- **Tests.** `fragments::an_orphan_with_no_checksum_is_given_up_once` and `an_orphan_that_fails_the_checksum`. `pieces_wait_two_seconds` now floods from many senders, since one sender's flood ends its own datagrams by the new rule.
- **Cost.** One more hash for each fragment, and one pass over the bytes for each joined datagram. Whole packets are not touched.
