# 0009: Who releases a packet

## Problem
A packet may leave once two nodes have its state. The owner learns that after a round trip. The backup knows it after
half of one, but then the packet must travel to the backup too.

## Options
1. **The owner, after an acknowledgement.** Measured at `9656e3e` Experiment: add round-trip time between workers.
2. **The backup** (chain replication). `84c8407` Experiment: let the backup release, and number the riders so that none
   leaves twice. Rewritten packets follow their batch in the same train. The sole backup emits them straight from the
   datagram once it has applied the batch. With several backups, the owner releases as before.

## Numbers
Measured as in 0008; the worst of three runs, or the range. Full-size means `frame_bytes = [1518, 1518]` in every class.
Round-trip time is added with `KEEL_EXTRA_ROUND_TRIP_US=1000`, which delays hand-off too. Light load is `--scale 0.01`.

| | Owner | Backup |
|---|---|---|
| Light load, p50 / p99, µs (EPYC) | 375 / 811 | 325 / 711 |
| Half load, p50 / p99, µs (Xeon) | 241 / 563 | 235 / 3,231 (other runs' p99: 365, 465) |
| Half load with 1 ms more round trip, p50 / p99, µs (Xeon) | 2,015 / 2,799 | 1,351 / 1,927 |
| Small frames in overload, M packets/s (Xeon) | 4.97 to 5.59 | 4.50 to 5.61 |
| The same (EPYC), and median | 2.79 to 4.22; 3.21 | 2.50 to 2.81; 2.58 |
| Small frames in overload, log bytes a packet (Xeon) | 22.6 | 78.6 |
| Full-size at 7.5 Gbit/s, log bytes a packet (Xeon) | 111 | 1,527 |
| The same, p50 in µs / p99 in ms | 439 / 44 | 571 / 85 (other runs: 178 / 18, 197 / 13) |
| Full-size in overload (`--pace 6`), Gbit/s (Xeon) | 10.3 to 13.3 | 8.5 to 9.6 |
| The same (EPYC) | 5.0 to 5.6 | 3.7 to 4.3 |

Hand-off adds about 38 bytes a packet on either side, and 930 with full-size frames. Log bytes include padding.

## What failed, and wrong guesses
- The first version (`8d2e257`) relied on the seal to reject repeats. The simulator repeats messages, and its first seed
  failed with "left without having been accepted, or left twice". Numbering the riders got past that.
- **It still breaks rule 10** on that seed. The backup cannot tell how long a packet spent on the way, so it released one
  that was too old. This was not fixed, and the simulator has shown nothing further about this side.
- Four of the 19 protocol tests fail: one for that reason, and three that expect no packet to be lost with a message.
  An owner keeps the packet and sends the batch again. A rider is sent once.
- `harborline-failover.toml` at scale 0.01 had no breach, but lost 0.0012% of its packets, which is over the limit. The
  owner's side lost none that counted.

## Choice
The owner. The backup does save half a round trip: 50 µs here, and 0.7 ms with a millisecond added. But it delivered
about a fifth less with full-size frames on both machines, and 6 to 20% less with small ones at the median. It sends 3.5
to 14 times the log bytes, and weakens rule 10. It is worth another look only for nodes that are far apart.
