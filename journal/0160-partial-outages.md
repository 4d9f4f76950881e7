# 0160: Flows outlast a fault that stops only some packets

## The problem
[0055](0055-outages.md) keeps flows while their shard cannot forward at all. Independent tests of 0.2.0 found five single faults in which a shard goes on serving, and flows that never stopped sending expire.

| Fault | Lost |
|---|---|
| A partition, with routers that carry no beacons and a side without etcd. Both sides stay in the routes | 99 of 200 |
| A partition under `direct` steering. Both stay, but IPv6 is not steered | 33 of 72 |
| IPv6 is down between a router and every node | 20 of 20 |
| One of two inside routers, each with its own routes, is down | 20 of 20 |
| A shard stops in a partition, and with it the hairpins to shards that go on | Those streams |

Two things must not follow from a fix. An idle flow must not let its far end in where its packets could have arrived all along. And two dead nodes, or a router that stays off for weeks, must fill no table, quota or pool.

## The decision
Each node tells its workers of *cuts*: routes that most nodes have lost, shards with a holder out of reach, and lost peers that may be in the routes. The function says which records a cut may hit. Those count its time as they would an outage's.

**A suspicion keeps a flow, and lets nothing in.** The side that stays cannot tell a partition from a crash. So an overdue flow is *dormant*: its subscriber's next packet takes it up, with its port, counters and windows, and the far end's is dropped.
The first heartbeat from a lost peer settles the matter, since it is made before that peer hears this node again. If it says that the peer was in the routes, every flow has a whole timeout again, for both ends. A beacon that claims no shard ends the suspicion at once. Neither needed a new field.

**Room comes first.** A kept record is looked at again every 0.25 to 5 s, and goes when anything that it takes is seven eighths full, which is where the reserves begin. One that has had a packet during the cut goes at half.
The first kind were all in the table when the cut began, so there is a bound to them. Of the second there is none, and nearly all have simply ended. A dormant flow's port rests from its deadline, or else a table that is usually 60% full would overflow while the reclaimed flows rested.

| Option | Why not |
|---|---|
| Count any of these as the shard's outage | One listed router that is off would stop all expiry, and hold the firewall open for every idle flow |
| Keep every overdue flow until room is short, fault or none | Every table and pool would always be full, and no block released in time |
| Have the side without etcd leave the routes | The survivors of a crash that takes etcd's majority would leave too |
| Only lengthen the port's rest | A resting record has lost its TCP windows, and a flow that is not translated has no rest |
| Keep only flows that were silent since the cut began | ECMP splits a flow's two directions. A server that gives up after a while leaves a last packet well inside the cut |
| Send the cuts with the shard's notes | Those have 118 bytes to spare, and a router may have any number of routes |
| Under steering with IPv6, keep both sides and rely on dormancy | Half of all IPv6 would stop for as long as the partition lasted. If the lighter side leaves, a sixth of everything does, with four nodes |

## What went wrong on the way
- **A mapping outlives its flows' timeouts with them.** With open filtering it would have let anybody in for a dormant flow's sake. Such a flow is now marked, each copy counts the marks, and a mapping or a permit with no other flow invites nobody. An owner of 0.2.0 would not take the mark off, so it is set only in format 15.
- **"Live until the sweep takes it" would not do.** 0055 let a record count as live while any outage was remembered, since a packet had no timeout at hand. Dormant records are never taken, so the NAT now works out each overdue flow's due.
  That also closed a hole: for two hours after any outage, an idle flow let its far end in for as long as expiry was behind, as it is during a new copy. It may be what the audit once saw on DPDK, 4.2 s late. That was not shown.
- **A record that a cut had kept looked as if it had only waited for its turn**, so a full outage that followed gave it nothing. An outage now keeps every record that is still there.
- **A subscriber's ICMP error passed on a dormant flow**, and did not put off its deadline. Its port's rest was then too short: `keel-sim --seeds 61..62 --realms`. No error now passes for a flow that is past its deadline.

## The cost
- While two or more nodes are dead and not forgotten, ended flows stay listed, and keep their ports and blocks, up to those shares or for 12 days. A retired address empties as late.
- A subscriber who goes from under seven eighths of its quota to all of it between two looks is refused until the next.
- Under `direct` steering with IPv6 or realms, the shards that lie wholly on the lighter side of a partition now stop, for IPv4 too.
- The mark takes the highest of the 49 bits that counted a flow's packets. Seven of the simulator's tests failed, since they began some counts just short of 2^48. They now begin short of 2^47, which is the highest bit again. The count now wraps at 2^48, which takes a flow of a million packets a second nine years.
- The fast path is unchanged. The general path clears one bit, and a change of the derived state tests it.

## What is left
- A live flow in a cut is still lost if its room is needed. The rule of half has since been narrowed to shards that have grown since the cut began: a server that went on into a cut had cost its flow its place, though no other wanted it
  (`partial_outages::flows_whose_servers_went_on_into_a_cut_…`). Where flows do pile up it stays, since a flow that gives way still rests, and new ones come meanwhile.
- A node knew only the cuts that it had seen. That has since been [mended](bugs/a-new-owner-knows-nothing-of-a-cut.md).
- A flow whose only packet in a timeout falls in a break of under a second expires, as after any loss. Dormancy after every failover would keep it, and would double the table each time.
- A shard in a full outage gives every flow more time, even if one family still passes.

## Tests
`partial_outages`, `realms::outages` and `overdue` in `keel-functions`, `partition` in `keel-cluster`, `neighbours_tests` in `keel-wire`, and `outages` in the lab. The simulator's judge lets a far end in late only after a known partition, and a subscriber after a suspected one.

In a lab with a timeout of 6 s, 200 flows were idle through a fault of 15 s. Half were then called by their servers, and half spoke themselves.

| Fault | Servers let in during it | After it | Subscribers with their old ports |
|---|---|---|---|
| Two of five nodes killed | 0 | 0 | 100 |
| Two of five paused (twice) | 0 | 0 | 100 |
| Two and two, without beacons | 0 | 100 | 100 |
| Two and two, with beacons. A sixth of the shards had an outage | 0 | 15 | 17 |
