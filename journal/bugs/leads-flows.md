# Leads on flows

Independent tests of 0.2.0 left these suspicions, with no case.

| Lead | Outcome |
|---|---|
| A waiting `held` event makes a transaction too long at the default MTU | [Mended](mix-one-syn-panics-the-owner.md) |
| DS-Lite and `keel explain` stop nodes after a new `subscriber_length` | [Mended](nat-new-subscriber-length-crashes-nodes.md) |
| A host that keeps reconnecting keeps an excluded address | [Mended](nat-expired-former-connections-keep-a-port.md) |
| `keel flows kill` races with a busy shared port | [Mended](tools-kill-leaves-a-busy-port-on-an-excluded-address.md), and [for its filtering](tools-kill-leaves-a-busy-port-its-old-filtering.md) |
| A realm's pings and tunnels open flows in overload | [Mended](realm-pings-open-flows-in-overload.md) |
| The load balancer's new connection keeps an earlier FIN | [Mended](admin-removed-backend-gets-a-new-connection.md) |
| An exit with a smaller `wire.mtu` drops large packets | [Mended](link-two-mtus-black-hole-nat64.md) |
| "Too big" about a later IPv6 fragment is dropped | [It has no ports](too-big-about-a-later-ipv6-fragment.md) |
| IPv6 UDP with no checksum is translated | [Mended](nat64-translates-udp-with-no-checksum.md) |
| `explain --softwire --length 65535` says `drop_gate_full` | [Mended](longest-ipv6-datagrams-are-dropped.md) |

[leads.md](leads.md#flows-and-wires) has the rest.
