# 0012: Where the spells of overload come from

## Problem
`harborline-failover.toml` failed at paces that a node should have carried with ease. For a second or ten, latency stood at
200 ms, and then all was well again. We suspected the host, page faults, and the burst of whole records after a failure.

## How we looked
A throw-away build timed each phase of a worker's round. Every 2 ms it also timed 6,000 instructions that do nothing, which
depends on nothing but the core. Three nodes were carrying the load of four, at pace 1, on the Xeon:

| | The idle instructions, ns | Packets/s | Round, µs | Processing and applying, ns a packet |
|---|---|---|---|---|
| A node, most of the time | 430 to 460 | 1.7 M | 60 to 100 | 175 to 200 |
| The same node in a spell | 710 to 740 | 1.2 M | 710 to 850 | 375 to 430 |

So a virtual CPU is one hardware thread, and in a spell something outside the machine is using the core's other one. The
slowest node sets the pace of all, since most packets pass through it as entry, owner or backup. The EPYC showed the same
(370 against 620 ns), for more of the time.

The trace showed three things that were our own doing.

| What we saw | Change | Result |
|---|---|---|
| After a failure most packets bring a new backup a whole record, and indexing one costs about as much as two packets | A backup that is filling only stores them. It indexes in slot order as the paced copy passes, sixteen at a time | The worst outage at pace 1 was 0.9 s, where it had been 2.8 s at 0.7. One run each, with other changes |
| A node that had just returned ran a round every 4 µs, and answered each batch with a train of its own. Reading those doubled its peers' cost of receiving, 15 to 35 ns a packet | Rounds begin at least 50 µs apart | About 50 µs more at the median; the peers' cost stays as it was |
| Every worker waited 7 to 9 ms for input at each kill and restart | The bench was forking itself, generator and all, to run `nft` | It no longer forks. Not timed alone |

The copy also runs faster while its backups keep up, and at 130,000 records/s when they do not. Two copies are back in 3 s
at pace 0.7, and in 5 to 8 s at pace 1.

## What failed: moving to another CPU
A worker can tell that its core is shared, so we let it move to a spare CPU, for the host to place afresh. In a loop with
nothing else to do, that cut the time spent slow from 1-34% to 0.1-7%, at 0.1 ms a move. In Keel it did not help. Each line is
runs side by side, on 3 nodes:

| Moves when a round takes over | p99 without, ms | p99 with |
|---|---|---|
| 90 µs, at pace 1.15. `f63cad3` Experiment: move a worker to another CPU when its core is shared and its rounds take over 90 µs | 0.85, 0.47, 0.97 | 1.28, 1.18, 0.75 |
| 300 µs, at pace 1.33. `70503fe` Experiment: move a worker only when its rounds take over 300 µs | 1.2, 2.2, 81, 2.1 | 116, 46, 9.7, 2.3 |

Our guess is that a host with no idle core has nothing better to offer, and that an idle virtual CPU may wait milliseconds
to run.

## Choice
Nothing in Keel can give it the other half of a core. Give each worker a whole one. Where that is not possible, size a
node by what it does on half: about 1.15 M packets/s on the Xeon, and 0.9 M on the EPYC.
