# "Too big" quotes none of the datagram

**Mended** for QUIC. The error still quotes less than the 576 bytes that RFC 1812 recommends.

- **Found by** an independent test of NAT64 on AF_XDP.
- **How it showed.** "Fragmentation needed" about a datagram for a NAT64 or DS-Lite subscriber had no payload, unless the router had chosen the owner. QUIC believes it only with the connection's ID.
- **Cause.** Only the owner knows that the flow leaves as IPv6, and it had been sent only the headers.
- **Fix.** An inbound UDP datagram that could be too big for either is parked with its first 64 bytes.
- **Weighed.** To send such datagrams whole would let the flow's shorter ones overtake them, in NAT44 too.
- **What is left.** Errors about a parked TCP segment or a refused first packet quote only the headers. No node but the owner knows that a packet is a flow's first.
- **Test.** `parking::an_error_about_a_parked_datagram_that_is_too_big_for_ipv6_quotes_its_start`.
- **Cost.** 64 more bytes each way for those datagrams, only in clusters with NAT64 or DS-Lite.
