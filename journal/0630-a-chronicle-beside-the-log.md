# A chronicle beside the log

## The problem

The rule was to be: a collector gets every event, or `keel status` names the period that it lacks until `keel resend` has filled it. Independent tests broke it in five ways.

| What happened | The fact that nobody kept |
|---|---|
| A collector died with 330,000 flows unstored, and the next lacked 300 of the first 300 | Which events a connection had carried |
| Retention deleted what a further collector had not been sent | How far it had been sent |
| Both disks of an event were replaced while it was down | The same, on another disk |
| `keel resend` left out 225 of 900 flows, and succeeded | Since when a disk is the same |
| A rebuilt cluster sent every old event again under its own name | Which cluster ran when |

Each fact has to outlast the node that learnt it, and a rebuild, which empties etcd.

## Options

**One synced cursor over the files, in place of the spools.** Not built. It would delete `replay.rs`, `spool.rs`, `kept.rs`, `arrears.rs` and most of `stand_in.rs`, but it mends none of the five: `Tail` is such a cursor already, and had four of them.
It also changes what users rely on. A shard keeps an event until the collector has it, so blocks arrive though every disk has failed. A peer delivers for a node that has no TCP. And the first collector gets an event once, where a cursor on each disk sends it twice.
The spools and the courier's errands would have had to stay anyway, for as long as 0.3.0 is read and upgraded from.

**The cluster's name in each event.** Lines of blocks have room for it. Spooled events and flows have not, 0.3.0 would take a longer record for damage, and nothing that is stored already would gain it.

**etcd.** A rebuild and a wipe empty it, and those are two of the cases.

**A small file on every disk, which the nodes exchange.** Chosen. `known-logs-*` already works so. Times merge by the later or the earlier. The periods of one run merge by the number of its additions, and then by intersection, so anybody may take away and only the run adds. That needs no clock to tell whether a `keel resend` came before a gap or after it.

## How long a collector may hold an event

No protocol tells, so something must be assumed.

| Assume | Outcome |
|---|---|
| Four seconds, as before | The loss above |
| Nothing | A collector's restart puts its whole connection in doubt, which may be months |
| Five minutes, and send those again unasked | 3 million flows on each new connection at 10,000 a second, and the blocks' spool has no bound |
| An hour, and name it | Chosen. It is twelve times nfcapd's period, and costs nothing until an operator asks |

A node's own restart names nothing. Otherwise every upgrade would, though the collector lives and stores what it has read.

## When a disk can be trusted

To notice an empty disk is easy. An old one, or one that has lost some files, looks like any other. The events' numbers would show that for blocks, but flows and accounts have none.
So a disk is trusted only while its node has run without a break. [`keel forget`](bugs/ops-forget-calls-the-last-copy-of-the-log-safe.md) could not use that rule, since its failure is final. `keel resend` can: it sends everything all the same, and can be run again.

## Wrong guesses

- A new disk was first to begin where the slowest of all nodes had got to. But a dead server that is replaced under another name stays slowest for good. Only nodes in contact count.
- A node with nothing to send was to count as up to date. But that is just what a new disk looks like until it has been filled. It counts so after an hour.

## What it costs

On each node, three short connections and one small sync every few seconds. Nothing on the packet path. None of it was timed.
