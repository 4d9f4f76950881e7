# 0028: Seeds that start old, and seeds with large tables

## Problem
Of 17 bugs that an independent check planted, 8 passed the simulator, the unit tests and the lab. Some of those showed only
in a large table, and some only after a long uptime. The simulator's tables had 24 or 200 records, and a run lasted about
eight seconds from a new cluster, so no slot number needed a second byte and no clock came near a wrap. Its mixed traffic
had no TCP.

To measure the gap, 28 such bugs were planted in `27eb644` all at once. Its simulator said that every promise held in
5,000 seeds.

## Starting old
A third of the runs with plain or mixed traffic, and half of those with bulk traffic, start old (`keel-sim/src/old.rs`).
Each number begins just short of a power of two, drawn for each run, and crosses it while the faults strike.

| Number | Width | How it starts old | Boundaries |
|---|---|---|---|
| A node's clock, and so heartbeats' stamps | 64 bits of ns | The clock's offset | 2^31 and 2^32 of ns, µs, ms or s |
| A shard's time: deadlines, alarms, fragments' ages, pacing | 32 bits of ms | Every clock leaps ahead at once | 2^24, 2^30 to 2^33 ms |
| The calendar | 64 bits of ms, 48 in an event's key | It is an input | 2^31 and 2^32 s, 2^41 ms |
| Epochs | 32 bits, 8 in a hand-off | etcd holds the map of a cluster whose processes have all ended | 2^7 to 2^31 |
| Batches | 64 bits | `Settings::first_batch` | 2^16 to 2^62 |
| Datagrams on a path | 64 bits | The simulated socket's count | The same |
| Incarnations, and a registration's revision | 64 and 32 bits | They are inputs | 2^8 to 2^63, and to 2^31 |
| A flow's packets and bytes; a shard's event numbers | 64 bits | The simulator's wrapper of the NAT raises them in a transaction | 2^16 to 2^53 |
| TCP sequence numbers | 32 bits | The hosts choose them | 2^31, 2^32 |

The simulator does not encrypt, so a unit test takes the sealing counter and the replay window across every power of two
from 2^8 to 2^63, and another shows that no two bits of the counter give the same ciphertext. etcd's revision is not
simulated: Keel compares values, and only passes the revision from a read to a watch as an `i64`. The numbers of digests
and of probes, both 64 bits, still start at zero. An epoch of 2^32 - 1 is refused by design, and would take a rewrite of one
shard every second for 136 years.

Three ways in were weighed for what lives inside the engine.

- **A build feature, or a test mode.** Rejected, as for [planted bugs](0005-simulator.md).
- **Play an earlier owner**, and send a backup a batch with a high number and age. That needs no change to Keel, but the
  simulator would have to write the log's wire format, and get the batch in before the backup gave up its empty copy.
- **A leap and one parameter.** Chosen. A leap is what a suspended machine sees. The first batch's number cannot be reached
  by any amount of simulated time, and backups already took it from the batch, so it became a setting of the engine.

## Large tables
The two existing judges keep every version of every record, and scan a table at each release, so they cannot be given
100,000 flows. A large table that is nearly empty would have suited them, but would leave its index buckets empty and its
copies short. So there is a third kind of traffic, `bulk`, under the same faults.

A run is a few rounds. Before each, the clocks leap by 60% of the flows' timeout. A flow that spoke in this round or the
last must be live, and any other must expire, so the judge needs two round numbers for a flow and no clock. It checks each
verdict, each expiry and each released packet: its bytes, that a backup has its record, and that nobody else has its port
or its block. After each round it audits every copy of the table, and at the end the log of port blocks.

| Seeds | Flows | Rounds | For |
|---|---|---|---|
| 1 in 100 | 90,000 to 300,000 | 3 | Tables of the default size and the bench's. In turn: 72,000 subscribers, 1,800 addresses, blocks of 4 or 1,024 ports, a table that fills, shared ports, a log |
| 1 in 1,500 | 1,100,000 | 2 | Slots beyond 2^20 |
| 1 in 25 | 100 to 600 | 12, of six days each | Flows, owners and backups that outlive a wrap of the shard's time |

A refusal for want of room is right only if the limit was reached. For the table's reserve and the inbound share, `keel-sim/src/limits.rs`
works that out from the owner's records at the moment of the refusal, by the rules of [docs/features/limits.md](../docs/features/limits.md). For a while the judges
took the NAT's word for it, and `limits-*` in `variants/broken/` are three bugs that they then let through.

Bulk traffic has no more faults at once than the cluster must survive, its pools never run out, and its TCP connections
stay half open. The small seeds cover the rest.

## TCP in the mixed traffic
That judge sees verdicts but no writes, so it cannot follow a tracker's state. Instead every end begins with the same
sequence number and none closes, which makes the tracker's knowledge grow only: whose SYN it has seen. Once the packets that
were released show both, data must pass through any owner, whole, in fragments or as a hairpin. A forged segment must never
pass, nor draw an ICMP error. Errors that quote TCP are compared byte for byte. FINs and RSTs are left to plain traffic.

## Testing the tests
Thirty-two bugs were planted one at a time: the 28 above, and four more in code that is newer or that they had not touched.
Each was given the first 1,000 seeds, of which 1 in 100 is large and 1 in 25 long-lived.

| Kind | Planted | Caught |
|---|---|---|
| Large | A removal's slot in 16 bits\*; a copy that ends at slot 65,536\*; alarms passed up only four levels\*; an address's place in 8 bits\*; slots read as 20 bits; a search of the index that gives up after eight buckets; a backup that indexes only 131,072 slots; first touch judged by 16 bits of the slot; blocks counted in the wrong group; a mapping's count in 8 bits; a subscriber's home in 16 bits; alarms beyond 60 in a turn forgotten | 12 of 12, about half by an assertion before any promise |
| Old | Deadlines compared as plain numbers\*; the gate's batch number in 32 bits\*; a backup that never tends its alarms\*; bytes in 32 bits\*; the same kinds of slip in a batch's age, epochs, incarnations, heartbeats' stamps, alarms, TCP's numbers, fragments' ages, the pacer, a path's sequence numbers, and events' numbers and times (twice); a mapping removed after a day; a shard that closes again at the wrap | 17 of 18, two of them only after the changes below. The other had no effect: it cut the time in an event's key, which nothing reads back |
| TCP | Windows not enforced on fragments\*; a UDP port's invitation letting TCP in | 2 of 2 |

Those with a star are in `variants/broken/`. `--require-coverage` also demands that each boundary was really crossed, that
slots beyond 2^16 and 2^20 were used after a takeover, that a large table filled, and so on, within the 1,500 seeds that
`make test` runs.

## Cost
Seeds 0 to 999, in seconds of CPU, with the three programs running side by side on a busy machine:

| `27eb644` | Now, without bulk traffic | Now |
|---|---|---|
| 88 | 220 | 287 |

Starting old cost nothing that could be measured (53 s against 53 s for 600 seeds). The middle column also has the worker's
real round and the probes of its paths, which came at the same time. A large seed takes 2 to 14 s, and the largest about 14 s. The last column was measured
with 1 seed in 150 large and 1 in 50 long-lived, which added 30%. The shares in the table above add 39%. They were put back, since the
planted bugs had been caught with them.

## What was wrong at first
- **Bulk traffic overloaded the log.** The simulated network reorders datagrams by up to 20 µs and may lose 2%. The log
  sends everything again after a gap, so at 150,000 packets a second flows were accepted nine times and never released. Bulk runs now have a
  network that keeps order, and loses 0.1% at most, until a fault makes it worse.
- **A backup that took over was never audited.** The failed node was back within two seconds, and its fresh copy
  replaced the tables that the bug had spoilt. A backup that never tended its alarms was missed three times. Weeks without a
  fault, so that a backup could grow old, were not enough. Nor was keeping the owner down until the audit was over, since it
  had expired the round's flows before it crashed. In some rounds it now crashes before the leap.
- **Nothing required an ICMP error to be made, or fragments to be put together**, since faults may drop either. A mixed run
  now ends by asking for both. A bug that gave up fragments only in the two seconds before the wrap still passed, so an
  owner that gets every fragment of a datagram in time must now put it together.

The new seeds found no bug in Keel.
