# `/readyz` is 200 on a node with no IPv4 router

An independent test of the links to the routers found it, on `cd59793f`.

- **Seen.** In a cluster with IPv6, the inside router dropped one node's IPv4 BFD. The node gave up every shard, and `/readyz` said 200.
- **Cause.** `why_not_ready` took any session of a side, while the node itself needs one in IPv4.
- **Fix.** `Bfd::serves` says which sessions count. The causes of stalls in `keel status` had the same mistake, and use it too.
- **Test.** `keel-wire`'s `a_session_in_ipv6_alone_gives_a_side_no_router`.
- **Cost.** None.
