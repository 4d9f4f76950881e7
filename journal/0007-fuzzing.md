# 0007: Fuzzing

## Problem
A packet that crashed an owner would crash its successor too, so a second copy is no defence against a bad parser.

## Choice
libFuzzer on stable Rust, with coverage flags, debug assertions and overflow checks. The targets are plain functions in
`keel-fuzz`, and only `fuzz/`, outside the workspace, links libFuzzer. `make fuzz` runs them all. `make test` replays
their seeds, their corpora (154 KB) and every input that ever failed. Seeds are captured from the real encoders each
time, so no target knows how the log is encoded. After a change of format, `KEEP=1 make fuzz` renews the corpora.

Most inputs are a series of steps, since few bugs show on the first packet. Lengths and checksums can be repaired, and
tables are small enough for a short input to fill.

## Results
Each target ran for 600 s with no crash, sharing eight busy cores with the others. Edges include those of libraries
and of the rig, so they compare runs of one target, not targets. "Kept" is what the committed inputs reach.

| Target | What it feeds | Checked, beyond not panicking | Executions | Edges | Kept |
|---|---|---|--:|--:|--:|
| `frames` | IPv4 from both sides into the NAT, the firewall or both, with expiries and takeovers | A drop changes nothing; the backup equals the owner; a takeover loses nothing; IP and TCP checksums stay right | 2.0 M | 2,288 | 2,239 |
| `tcp` | Segments of one connection | A drop changes nothing; once established, nothing but a SYN passes far outside the window | 0.97 M | 2,005 | 1,995 |
| `tunnel` | VXLAN trains, and ARP | Only a router is heard, and only on its own side | 77 M | 128 | 125 |
| `bfd` | The parser and a session | Packets survive encoding; no flood or spin; never up without a permit | 27 M | 168 | 168 |
| `sealed` | Forged, damaged and repeated datagrams | Only genuine ones open, each once | 9.6 M | 225 | 226 |
| `messages` | Both channels, to owners that serve, level or copy, and to backups | | 2.1 M | 937 | 935 |
| `heartbeats` | Three `Control`s over three `Engine`s | | 0.85 M | 2,450 | 2,421 |
| `map` | Entries and registrations in JSON, into the same cluster | | 0.83 M | 3,351 | 3,072 |
| `admin` | Requests, then applied to a store | | 60 M | 1,844 | 1,842 |
| `config` | The file, then a packet through its plan if that is small | It agrees with its own charter | 11 M | 4,977 | 4,108 |

## What was found
- **A TCP window could turn inside out.** A repeated SYN-ACK may carry data, and moves its sender's `end` whatever the
  limit. Three large ones took `oldest` past `limit`. The range between them then wrapped, and a segment with nearly any
  sequence number passed, given a valid acknowledgement. The range is now counted from `end`, and is empty in that
  case. This was found by reading the tracker while writing the `tcp` target's check, which then failed on a
  hand-made input; 15 s of fuzzing had not found it. Held by `tcp.bugs.hex` and
  `data_on_repeated_syn_acks_does_not_open_the_window`.

The fuzzer's own two failures were mistakes in the targets. Both inputs are kept, and both targets then ran in full.
- `heartbeats`: an entry named a node that the rig did not have, and the rig tried to deliver to it.
- `frames`: the check said that a takeover changes no record, but a takeover takes milliseconds and a flow fell due.
  Now a record may differ only if its deadline has passed, and only by resting or going.

## Limits
- Messages between nodes are authenticated, and are fuzzed with a record type for which any bytes are valid. A
  well-formed batch of NAT records that no correct owner would write, such as two with one port, stops a backup on
  purpose. Whoever has the cluster key can crash a node.
- Code that is tied to a socket or to etcd's client is not reached: `Neighbours`, `Link`, the framing of commands over
  TCP, and the names of etcd's keys. The parsers under them are. The charter, records of failovers, and the responses
  that commands read are not fuzzed.
- There is no sanitizer, which would need a nightly compiler. Only `keel-io` and `keel-memory` have `unsafe`.
- Inputs have at most 2,048 bytes, though a step of `tcp` can make a segment of 65,000. libFuzzer lengthens inputs
  gradually, and `map` and `heartbeats` had reached only 380 and 544 bytes, so a longer run would go deeper.
