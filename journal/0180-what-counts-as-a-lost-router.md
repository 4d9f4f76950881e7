# What counts as a lost router

## The problem
BFD over IPv4 was the only witness. With it down on one side, every shard counted a whole outage, though packets passed: BIRD had crashed, the router had said AdminDown, or only IPv4 had failed.
`keel status` reported an outage while 50 of 50 new subscribers were answered. Ended flows were kept until they filled a subscriber's blocks, and let their far ends in for a timeout once BFD was back. A router that returned before its BFD left streams shut.

## The choice
Two questions had shared one answer. They are now apart.

| Question | Goes by |
|---|---|
| Where should shards and packets go? | BFD, as before. FRR says AdminDown also when it is stopped, and then removes its routes, so a router that is watched is still the better one |
| May a flow have lost packets? | BFD, packets and ARP together, for each router and family (`keel-wire/src/signs.rs`) |

- **A loss is presumed at once, and taken back.** To wait for a second of silence would make every real outage start a second late, which is more than expiry's grace. Packets of the first 100 ms do not count, as they may have been on their way. So a crash of BIRD is a break of some 0.1 s.
- **It must answer ARP too.** Its packets show only one direction.
- **Nodes tell each other,** in format 16. With few flows, ECMP sends some nodes nothing, and their shards would count an outage. A router goes by a hash of its routes, since each node may know it by another address. Hearsay is not passed on, so it cannot go round for ever.
- **Silence is first a suspicion.** Without BFD, a death shows only after a second. From 150 ms on flows keep their mappings and admit nobody, which is right in both cases.
- **IPv4 alone is a cut** of its routes, as IPv6 alone already was. A function with no IPv6 flows still gets a whole outage, since it need not know cuts.
- **The packet path** has a second copy of the loop that unwraps frames, which runs only while some session is down. It compares each frame's source with those routers. Its cost was not measured.

## Not chosen

| | |
|---|---|
| Count AdminDown as up | A stopped FRR would keep half of the output, with no routes for it |
| Trust echoes | They return from a router that has lost every route |
| Once a router has sent packets without BFD, believe it for as long as it answers | Its routes may go later, and all flows would then expire |
| One bit for each side and family in the heartbeat | A live router would hide a dead one beside it |

## What no node can tell apart
- BFD has failed and nothing comes for a second: the routes are gone, or all flows are idle. It counts as a loss, so that no stream ends.
- The router has said AdminDown and nothing comes: the same two. It is only suspected, since the router's own word is that nothing has failed. Mappings are kept, but a stream that only its far end sends waits for its subscriber.
- In a one-way partition a silent flow's packets were lost, or it was idle. Its far end is let in for one timeout.
