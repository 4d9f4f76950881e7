# The rest of what the drivers refuse, and Debian 13

This finishes [0215](0215-what-the-drivers-refuse.md). Each mismatch was read again in DPDK 22.11 and 24.11, or in Linux 6.1. No card was used.

| Mismatch | Seen in | Done | Not taken |
|---|---|---|---|
| ice gives IPv4 in IPv6 no hash | Types 95 to 101 are missing from `ice_ptypes_ipv6_ofos_all` | Six raw-pattern rules, one for each kind of inner packet, on the outer addresses. A refusal is a warning. Only a card can say whether they work | |
| ixgbe takes no exact rule for IPv6 | `ixgbe_parse_fdir_filter_normal` wants a signature match | `check-config` refuses, by the PCI id | A signature rule. It matches by a hash, and a subscriber's packets that hit it would go to the control thread and be lost |
| No rule steered LACP | `rx_burst_8023ad` takes it from any queue | A rule for its EtherType, to the control thread | The bond's dedicated queues, which cost each member a queue more |
| The 82599 hashes over 16 queues | `IXGBE_MAX_RSS_INDICES` | The table is dealt over 16. With 17 workers the first had twice its share. `check-config` warns | |
| ENA, and the virtual functions of the X710 and the 82599 | Their drivers have no such rules, and ENA has no promiscuous mode | `check-config` refuses | |
| AF_XDP: stale frames leave when a link returns | `ice_xmit_zc` | [Spoilt by deadline](bugs/wire-xdp-stale-frames-with-zero-copy.md) | The same for copy mode, whose blanking at once is stricter |
| AF_XDP: a driver spins while it cannot fill its ring | `ice_clean_rx_irq_zc`, `mlx5e_napi_xsk_post` | `XDP_USE_NEED_WAKEUP`, and a warning of rings over 2,048 | Buffers by the card's ring: 8,160 slots would add 24 MB to each queue, and a frame waits in the socket's ring anyway |
| AF_XDP: ice above an MTU of 3,046, and mlx5 with LRO, fall back to generic XDP | `ice_max_xdp_frame_size`, `mlx5e_xdp_allowed` | `check-config` and `keel status` warn | A warning for a driver that has no XDP at all, which nobody could clear |

## etcd's source address

`keel etcd` has its member skip the comparison of a peer's address with its certificate. That cannot come back: 3.4 and 3.5 cannot be told where to call from, and it is the callee that compares, which cannot know the caller's routes.
It would also protect little. The client port compares no address, and any certificate may write there. A router's certificate would pass the comparison from the router itself. SECURITY.md says what follows.

## Debian 13

`scripts/debian-13` makes a root with mmdebstrap, and mounts its `/usr` and `/etc` over the machine's in a private namespace. A chroot would have needed the checkout, Rust and `/proc` brought in.
Only the shim is built again, so the tests of the driver take ten seconds, and the root is made beside the other builds. Debian 13's etcd needs only glibc 2.34, and runs on Debian 12 as it is.
The package takes the names of DPDK's drivers from the library that the shim is linked to.
