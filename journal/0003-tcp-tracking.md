# 0003: Tracking TCP in 24 bytes

> How RSTs, FINs and SYNs on a held connection are weighed has changed since: see
> [`bugs/nat-forged-rst-ends-quiet-flow`](bugs/nat-forged-rst-ends-quiet-flow.md) and
> [`bugs/nat-inbound-reuse-hangs`](bugs/nat-inbound-reuse-hangs.md). The bounds are as described here.

## Problem
The firewall must drop segments that do not fit their connection, as strictly after a takeover as before. It must also
never wedge a real connection, which is the harder half. The tracker sees a segment before its receiver does, and may
be the only one that ever sees it: output is held for a second copy, and a failover drops what was held. Segments are
also lost and reordered before they reach it. All that it remembers has to fit in the flow's 64-byte record, which
leaves 12 bytes for each end.

## Options
1. **Flags only** (RFC 7857, section 2). Cannot wedge, but anyone who guesses the ports can inject or reset.
2. **Mirror each end's state machine**, and accept only what the end would. This assumes that what was tracked was
   delivered, so one loss behind the tracker puts it out of step for good.
3. **Bounds that only assume causality** (van Rooij, 2001): an end has received nothing that the tracker has not seen.
4. Option 3, but **relaxed after a takeover** until the windows are learnt again. Systems that replicate lazily need
   this. It would open the firewall exactly when a node fails.

## Choice
Option 3. Output commit means that a new owner is never behind a packet that has left, so its one assumption survives a
takeover and nothing is relaxed. For each end, the record has the highest number sent (`end`), the furthest it was ever
allowed (`limit`), its largest window, its scale and twelve flags. With `oldest` = `end` − the receiver's largest
window (at least 65,535) − 65,535:

| Field | Must lie between |
|---|---|
| sequence number | the sender's `oldest` and its `limit` (or its `end`, for a segment without data) |
| acknowledgement | the receiver's `oldest` and its `end` |

We depart from the paper in two ways. A segment need only *begin* within the limit, which covers zero-window probes with
no special case. And acknowledgements may lag by a whole window, not by a constant, since windows are now megabytes.

The cases that bounds do not settle:

| Case | What happens | Why |
|---|---|---|
| RST in the window | Passes, and shortens the timeout. Undone once its sender proves to be alive: see below | Its receiver may ignore it (RFC 5961). But packets that were sent before it may come after it |
| A SYN with an old number, on a closed connection | Passes, and changes nothing unless a SYN-ACK with new numbers answers it | It may be a late copy, and copies of the whole handshake would establish a dead connection |
| A second SYN-ACK with other numbers | Passes, and the client's first acknowledgement picks one | A server that uses SYN cookies may do this, and either may be the one that arrives |
| A bare ACK that answers a SYN, and the opener's RST | Pass, whatever their numbers | It is how a server is told to forget an old connection |
| A new SYN from inside on a live connection | Passes, with the old numbers kept. A second one in a row replaces the connection | The server's challenge needs the old numbers, and there is no room for both sets |
| A SYN from outside on a live connection | Never replaces it. Dropped, unless a rule lets the outside open such a flow | Otherwise one blind packet would end a connection |
| A wrong TCP checksum | Dropped before any change | The end would ignore it. The price is reading every payload once |

## Wrong guesses
- **"An end's numbers move only when we see its data."** The third segment of the handshake had to acknowledge the
  server's `end` exactly, unless the server had been seen to send data. But early data can be lost before the tracker,
  and the next empty segment still moves `end`. The client's correct acknowledgement was then dropped. The hand-written
  cases all passed; `tcp_lossy`, which runs two honest ends over random loss and reordering, failed on its eleventh
  seed. The flag now means "has moved past its SYN". After the fix, 2,000 seeds of 6,000 steps dropped no segment.
- **"A repeated SYN repeats its options."** The comparison with Linux (`docs/tcp-verdicts.md`) showed that if only one
  of two SYN-ACKs offered scaling, the tracker could follow the wrong one, and then drop data inside the real window.
  It cannot know which arrived, so the largest offer now stands, at the price of wide bounds if the other was taken.

- **"An RST is false once both ends have sent again."** An independent check let an RST overtake its sender's last data,
  and the dead connection then held its port for two hours. Counting only numbers beyond the RST's would have let one
  forged RST at the far edge of the window leave a quiet connection with the short timeout. So the evidence depends on
  where the RST lay (`tcp/reset.rs`). One at the sender's `end` is undone only by numbers beyond it, or by an
  acknowledgement of data that passed after it. Any other is also undone when its sender speaks *after* the receiver has,
  as it does after a challenge. And if data then ends exactly where an RST said, that RST was true after all. There is no
  room for the RST's number, so `end` moves to it, and the window is taken to be larger by as much.

## What is left
- If an RST overtakes several segments and the last of them is lost, the others can still undo it: that looks just like
  a forged RST and a challenge. The receiver's next segment then draws another RST, which ends the connection again.
  We considered asking for numbers at or beyond the RST's. But an RST ahead, an acknowledgement and a little data are the very
  segments of a live connection that was sent a forged RST, and it would then be ended by four quiet minutes.
- An RST is checked against the window, not against the exact next number, which the tracker cannot know.
- If both ends have forgotten a connection that the tracker holds, reusing its ports costs one SYN retransmission. If
  the new SYN also falls between the old `oldest` and `end`, it is taken for a repeat, and that attempt fails.
- With the firewall off, segments that do not fit are forwarded and not believed. A connection that the tracker has
  lost in this way keeps the timeout that it last had.
