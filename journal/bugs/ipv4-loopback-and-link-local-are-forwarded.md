# ipv4-loopback-and-link-local-are-forwarded

## How it showed

Found by reading, while the table in docs/addresses.md was made. A subscriber's packets to 127.0.0.0/8 and 169.254.0.0/16 were translated and sent to the outside router. It was shown only with crafted packets in unit tests.

## Cause

One function stood for "a router may forward to this". In IPv6 it meant that, but in IPv4 only "neither multicast, broadcast nor 0.0.0.0". The table's test had one address of the kind, the broadcast.

## Fix

`ipv4::is_routable` also leaves out 0/8, 127/8 and 169.254/16, which the settings refused already. 240/4 still passes, since some networks use it.

The same mistake elsewhere: a firewall whose subscribers are 0.0.0.0/0 never looked at the subscriber's end, so even multicast passed there. A flow's first packet and every untracked one now do.

A router's advice from 169.254/16 still passes. docs/realms.md numbers routers so, and path MTU discovery would hang without it.

## Test

`guards.rs`. It lacked TCP, pings, untracked protocols, hairpins through the pool, and the destination of an ICMP error. With those cells added, only the two faults above showed.

## Cost

A few comparisons for each new flow. Packets to the rest of 169/8 take the longer look-up that neighbours of the pool take.
