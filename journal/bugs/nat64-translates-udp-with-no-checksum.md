# nat64-translates-udp-with-no-checksum

## How it showed

Found by an independent test against the RFCs. IPv6 UDP with a checksum of zero, which an IPv6 host discards, left as valid IPv4.

## Cause

NAT44's rule that zero stays zero was applied to it.

## Fix

It is `drop_untranslatable`, and opens no flow. The IPv6 firewall still passes it unchanged, since tunnels may use it (RFC 6935).

## Test

`nat64::translation::ipv6_with_no_udp_checksum_is_not_made_valid`.

## Cost

Such tunnels do not cross NAT64.
