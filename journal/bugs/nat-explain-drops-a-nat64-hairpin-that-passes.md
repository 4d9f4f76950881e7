# nat-explain-drops-a-nat64-hairpin-that-passes

## How it showed

An independent test of the NAT sent 1,500 bytes from one NAT64 subscriber to another. They arrived, and `keel explain` said `drop_too_big`.

## Cause

The second half of the hairpin was built in IPv4 at the length that it had in IPv6, and always with "don't fragment".

## Fix

`Packet::forwarded_as` takes the 20 bytes off, and sets that bit as NAT64 does.

## Test

`commands::explain::packet::tests` in `keel-cgnat`.

## Cost

None.
