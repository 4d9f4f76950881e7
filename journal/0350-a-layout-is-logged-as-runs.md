# 0350: A deterministic layout is logged as runs, and 1:1 NAT is a forward for every port

## Problem
An ISP could not bring its deterministic mapping along. A layout must save the events of each subscriber, yet `keel who` must stay right through changes of it, failovers, lost files and wrong calendars.

## How `keel who` learns the layout
| Option | Verdict |
|---|---|
| From the policy's history | It is in etcd, which an archive lacks. It says when a version was stored, and not when each shard took it up or which old flows kept their ports |
| In each checkpoint | The node that writes a checkpoint adds to it from its own plan, which may be a version behind the shard |
| **As events of the shard's own log** | Chosen. A *run*, which is consecutive subscribers on one address, is a block with many holders. It is numbered, repeated hourly, kept on two disks and proven whole by the code that does that for blocks |

The run's record only saves events. Without it each block is logged by itself, so there is no moment at which the log depends on the policy. A change of layout first gives the old run's held blocks records of their own, and
the new run waits until no block in it is another subscriber's.

**A trap.** A reader takes a block's release as proof that nobody had it afterwards. That is false for a block that is released into a run whose own events are on a lost disk: the answer would be "nobody".
So the same step logs that the run is still held, and a reader that lacks that event sees a gap.

## Ranges that are no whole number of blocks
The usual 2,016 ports are 31.5 blocks of 64. To use every port, a block would need two holders, or ranges a second allocator with its own sleepers, forwards and checks of memory. Records have no bit left to say which allocator has them.
So a subscriber uses the whole blocks within its range, and the old formula is right for every port that it is given.

| Ratio | Range | Usable with blocks of 64 | Of 63 |
|---|---|---|---|
| 32 | 2,016 | 1,984 | All |
| 64 | 1,008 | 960 | All |
| 256 | 252 | 192 | All |

## 1:1 NAT and ranges
A flow that changes only its address, with one record for the whole address, would be cheaper by a record for each port. But it would need its own rules for how an address changes hands.
Forwards have those, port by port. So the policy makes up a forward for any port of a range, and its record is made by the first flow and ends after the last. A record that a flow from outside has made counts against the outside's share.

Pings to a translated address had never been possible, and the rewriting would have set their identifier to 0. It now changes an identifier only at the end that asks.

## Wrong guesses
- **A field for the run at the end of an event.** Spools have records of one length with no version, and an entry's serial follows the event. The extent went into a new variant of the happening.
- **The count of a run's blocks could be updated in place.** The derived state is not shown a change that leaves subscriber and external end alone, so the record is removed and inserted.
