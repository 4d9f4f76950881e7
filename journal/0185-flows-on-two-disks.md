# The events of flows on two disks, exported by a cursor

## The problem

Events of flows were only in memory: in their shard until the collector's TCP had acknowledged them, and then in the sender and one peer. Three known issues followed.

- A lost datagram lost its events for good.
- A collector that died without reading lost them if their node and its peer both stopped within 5 s, as in a quick rolling restart.
- A dead collector filled the backlog, and logged classes were refused new flows.

## Options

**Treat them as blocks' events.** They would be JSON lines by shard and hour, with the scrub, the replay, the peer's file and the arrears. Flows are a hundred times as many. A line is about 300 bytes, the scrub digests each on both disks, and `keel forget` reads them all. Each event would also be written up to three more times, to spools. They have no numbers either, since numbering writes the shard's count in each flow's transaction. Not built.

**A cursor in each shard**, "the collector has up to event N". It needs those numbers, and a new owner must read what former owners and their peers wrote. Not built.

**A cursor in each file.** This was built. A node appends what its workers report to a *segment*, whatever the shard. A twin syncs the same bytes at the same offsets, so copying and repair are one idempotent request, and two copies are compared by their lengths. The header has two offsets: what the collector has acknowledged, and what it must have read, because 300,000 more events followed on that connection. Every connection starts from the second. The twins exchange cursors each second, and take the larger. One that hears nothing for 8 s sends the segment itself.

An old cursor only makes for repeats, so it is never synced. That one rule does what blocks need `replay`, `kept`, `arrears`, `twins` and `stand_in` for. A further collector is a further cursor in the header.

## Decisions within it

| Question | Choice | Why |
|---|---|---|
| The record | Postcard and a checksum in COBS, 42 bytes for NAT44 | The table's record has 64 or 96 bytes, and is free to change. After damage a reader finds the next zero |
| How long | `log.keep_flows_hours`, 24 | Long enough to notice a gap at the collector on the next day. `keep_days` has no default limit, and destinations must have one |
| A disk that fills | Delete the oldest files that the collector has read, and warn | An upgrade would otherwise fill a disk that was sized for blocks, and stop those |
| Only one disk works | The segment stays in memory, or without a twin. Its shards wait for delivery, as before | To refuse flows while the collector works would have been a new outage |
| Who sends a period again | The command | The nodes need no jobs that outlast a restart, and it can fill another collector |
| Format 15 | The same segments, in memory only. The peer's copy in memory stays, in `flows/format_15.rs` | After a rollback nothing would send or delete the files. Nodes of the last release need a peer that takes their copies. That file goes with format 15 |

A wrong guess: that a damaged page need only be asked of the twin. The test damaged the header too, as one bad sector would, and the header names the twin. Every node is now asked.

## Why blocks keep their spools

It could not be done whole and tested in the same change. The spools work, and have about thirty tests of their own. Segments lack two things that blocks have: the way round by datagrams for a node with no TCP, and two peers for a node whose disk is broken. In format 15, the errands `Keep`, `Defer`, `Recall` and `Deliver` must also go on as they are, so nothing could be deleted before the next release.

The way to do it:

1. Make a segment's record an enum, or give blocks a folder of their own, so that they never wait behind flows. `FlowStore` reads nothing of a record but its time.
2. Let `Put` and `Compare` fall back to the courier, and let a segment in memory have two twins.
3. Confirm `Sinks::COLLECTOR` when the segment is on two disks.
4. Drain the spools at the first start in the new format. `owed-to-collector-*` become segments with both offsets at 0. `sent-to-collector` and `kept-for-*` become segments that are delivered but not read. Delete each file once its segment has a twin. Keep the readers of those files for good.

## What it costs

A lab of three nodes with one shard, so that one worker has every flow. New UDP flows of 8,000 subscribers came for 10 s, with `ipfix-tcp` to a collector that only reads. The nodes, senders and collector shared four CPUs, in the `quick` profile.

| Offered | Logged | Writer | Exporter |
|---|---|---|---|
| 50,000 a second | All | 0.9 µs an event | 0.6 µs |
| 273,000 | 132,000 a second, and the rest were refused | 1.0 µs | 0.5 µs |

Each took 41.8 bytes on each of two disks. The limit was no disk's: a worker is told of 128 events a millisecond. A pause of 200 µs in place of that millisecond logged 91,000 a second of 120,000, and 81,000 of 200,000. The worker refused the rest as overload. That was first blamed on the pause, but with the millisecond restored it logged 104,000 and 76,000. Those four runs were single ones, on a busy machine, and came after other changes to the packet path. So they show no gain from a shorter pause, and do not say why they are below the first.

With 0.5 and 1.3 million flows on the disks, `keel who` took 0.04 s both times, and `keel forget --folder` 1.6 and 2.6 s, as it waits for the copying of what the collector may lack. `keel resend` took 4.8 and 5.3 s, of which 4 are the wait for proof.

A hung rsyslog, a restart of four nodes in 3 s and a kill lost 75 of 1,200 flows on the last release, and none now.
