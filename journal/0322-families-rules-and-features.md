# 0322: What the other families, many rules and the rarer packets cost

None had been timed. The aim for the first four is three quarters of the plain rate. The method is that of [0321](0321-opening-and-ending-in-bulk.md): the engine alone, both copies, in one thread.

| Ns | A new flow: before | After | Plain ÷ this | A packet of Harborline's mix: before | After | Plain ÷ this |
|---|---|---|---|---|---|---|
| Plain IPv4 | | 798 | | 216 | 213 | |
| IPv6 | | 657 | 1.21 | | 240 | 0.89 |
| NAT64 | 1,108 | 1,050 | 0.76 | 345 | 310 | 0.69 |
| DS-Lite | 1,056 | 1,009 | 0.79 | 328 | 297 | 0.72 |
| 1,000 rules and 100 classes | 1,070 | 972 | 0.82 | | 251 | 0.85 |

The wire and the cipher are left out. They cost about the same in every row, so a node's ratios are nearer to 1.

## What changed
- **Rules.** A list of up to 64 is sifted eight rules at a time, by a range for each address and port. An interval of addresses is found by sixteen comparisons at a time, and not by halving.
- **Families.** Parsing and forwarding have an arm for each pair of inner and outer families, in which every offset is a constant. A packet in a softwire no longer leaves the usual path.
- **Pings, ESP and GRE** are changed in place, in the turn of UDP. ESP fell from 251 to 171 ns a packet, where UDP takes 107. Pings had taken 2.3 times as long as UDP, and go the same way.
- **Fragments** took 458 ns each. Of a datagram's 8,000 instructions 1,440 were SipHash, which now runs once for a fragment. They were not timed again.

## Not mended
- A flow that shares its port (`mapping = "endpoint-independent"`) costs twice a plain one: 1,410 to 1,640 ns against 730. It has two records, and ends by a transaction.
- The flow log was not timed again. [Its cost](../docs/dev/block-log.md#what-the-flow-log-costs) is still bounded by its hand-over, at 130,000 flows a second for each worker.

## The commands
One run each, against three nodes that held 2 million flows and opened 125,000 a second. No packet was lost meanwhile.

| Command | Seconds |
|---|---|
| `keel flows`, for one subscriber or one port | 0.03 to 0.06 |
| With a filter that nothing matches | 0.3 |
| All 2 million, as text and as JSON | 4.1 and 5.3 |
| `keel who`, about now, which waits for a checkpoint | 0.5 |
| `keel who --file`, with 100 questions | 1.0 |
| With 10,000 | Stopped after 10. About a minute, by the last two rows |
| `keel apply`, of 1,000 rules and 100 classes with 28,000 lines of changes | 0.4 to 0.6 |

The worst is a file of questions. Each is searched for by itself, four at a time so as to spare the disks. Those about one address and hour could share a search.
