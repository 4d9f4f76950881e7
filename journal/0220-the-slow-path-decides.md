# 0220: The slow path decides, and the fast path executes

## Problem
An established packet took 63 ns of 418. The fast path tested up to ten exceptions, worked out realm, family, MSS and translation for each packet, and changed
the record with scalar stores. The engine then read the record back as two vectors, to see what had changed. That load cannot be forwarded from the stores, and so waited for them, and for every earlier store that had missed the cache.

## What was built
- **One mark.** `Flow::is_plain` is true of a flow that its subscriber opened, that neither rests nor sleeps, has no former connection, and for TCP is open and calm.
- **A stated change.** `BurstFunction::process_plain` only reads the record, rewrites the packet, and returns `Added`: what to add to each 32-bit word. Inlined, most words are constant zeros. The engine applies it and logs it from the same registers, so owner and backup cannot come to differ by a wrong statement.
- **A second tier** (`process_in_place`) for handshakes, closes, segments out of order and flows that the outside opened. It is compiled for each kind of packet, and a FIN in order or a first SYN-ACK takes only its own lines of the tracker.
- **Each family has its own arm.** IPv4 in a cluster with IPv6, and IPv4 inside an envelope, run the code of the narrow layout on the record's first line.

## The mark: options
| Option | Verdict |
|---|---|
| A bit that the slow path sets | The record has no spare bit. A node of format 15 would neither set nor clear it, so a mixed cluster could not trust it, and every place that ends plainness would have to remember it |
| The timeout, or its class, kept on the flow | A change of policy applies to live flows, so it would need a version too, and there is no room. With 100 classes the look-up costs 58 instructions a packet; without classes, 2 |
| Checksum differences kept on the flow, as VPP has | No room. They would save about 10 instructions |
| **A masked test of the bits that the slow path already sets** | Chosen. 14 instructions, no new format, and right by construction after a takeover, a sleep or a change of policy |

## Each step
Instructions for one packet, by callgrind. "Whole" includes the key's comparison, the gate and the log.

| Step | Before | After |
|---|---|---|
| Plain TCP, whole, with the record copied, changed by the tracker and subtracted | 477 | 488 |
| From that attempt to stating the change field by field, with the packet rewritten first. The function alone, with the key, read from the listings | about 240 | about 185 |
| A FIN in the function | 588 | 324 |
| A SYN-ACK in the function, without its options | 456 | 329 |
| The handshake's last segment | 336 | 277 |
| A wide key compared as one vector, and an arm for each family: what a TCP packet from inside costs above plain IPv4, for IPv6, NAT64 and DS-Lite | 92, 285, 278 | 72, 247, 163 |

By `perf`, on `harborline.toml` with `direct` steering, the fast path's functions together went from about 66 ns a packet in `dbe260c5` to 36, or 40 with the second tier's way in. That also has the new gate and the loops by kind in it, and the two runs were not side by side: the cipher took 5.6 and 5.7 ns in them.

## Wrong guesses
- **The compiler was to turn "copy, change, subtract" into a few additions.** It kept eight differences alive across the rewriting, spilled them, and then built vectors of them lane by lane. It was dearer than the code that it replaced.
  Stating each word, and declining the one packet in four billion that carries a count into its upper word, fixed that.
- **A tighter loop over TCP's options** saved 8 and 21 of their 137 and 160 instructions, and was a second parser. It was dropped. Reading them once, for both the scale and the MSS, would save 150 for each SYN, or 0.6% of a packet.
- **A plain NAT64 packet was numbered one too low**, since its count had not been added yet. The comparison of the paths found it as soon as it drew NAT64.

## Left
About 13% of Harborline's established packets do not fit the short delta: a flow's first answer, and each side's first data. They cost about 2 ns of the average packet. A wider delta would cost every packet about as much in the cipher.
