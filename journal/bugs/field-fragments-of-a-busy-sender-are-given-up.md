# A busy sender's fragments are given up

**Mended.** It was in no release.

- **Found by** an independent test of [the fix for orphans](field-subscriber-gets-a-neighbours-fragment.md), which caused it.
- **How it showed.** A server sent 100 subscribers of one address 100 fragmented datagrams a second each, whose first fragments were 10 ms late. None of 30,000 arrived.
- **Cause.** The fix took Linux's 64 fragments as they are. But Linux counts for one host, and an address has hundreds.
- **Fix.** The 64 end a datagram only after 100 ms, unless it is UDP with no checksum. To leave the distance out wherever there is a checksum would let payloads mix that have the same sum, as counters and text often do.
- **What is left.** Such a sender loses those datagrams if it sets no checksum, as it would behind Linux's NAT.
- **Test.** `fragments::a_checksum_lets_a_fragment_be_that_distant_for_a_tenth_of_a_second`.
- **Cost.** One more hash for each fragment.
