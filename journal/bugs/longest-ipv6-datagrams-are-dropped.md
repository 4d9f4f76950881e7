# longest-ipv6-datagrams-are-dropped

## How it showed

Found by an independent test against the RFCs. UDP with 65,480 bytes or more vanished. `keel explain --softwire --length 65535` said `drop_gate_full`.

## Cause

IPv4's limit on the whole packet was applied to IPv6, whose limit is on the payload. `explain` built one packet that was longer than any that can arrive.

## Fix

A joined datagram may have 65,535 bytes besides its header and its fragment header, also through NAT64 and DS-Lite. What is then too long for IPv4 is `drop_untranslatable`. `explain` refuses such a length.

## Test

`ipv6::headers::the_longest_datagram_…`, `nat64::sizes` and `realms::ds_lite::the_longest_ipv4_packet_…`.

## Cost

None.
