# 0352: A gateway's expectation is a flow, and its stream is two records

The expectation has since changed: see [0550](0550-an-invitation-is-a-flow-that-one-call-takes-over.md).

## Problem
A gateway needs an expectation ("this server may call this port") and, for FTP, a shift of sequence numbers. Both must outlive a failover, and neither may cost other flows anything.

## Options
None of those that lost was built.

| Option | Verdict |
|---|---|
| A new kind of record for expectations | It would need its own quotas, log, hold-down and listing |
| **A flow to the server's port 0, on a port with address-dependent filtering** | Chosen. All of that exists already |
| The shift in the flow's own record | There is no room, and the fast path would test for it |
| Pad `PORT` to its old length | Not possible when the new text is longer |
| Read only commands that fill one segment, as Linux does | A command that is cut, or sent again with the next, would be edited in one copy and not in another |
| **Read the stream once, in order, and remember the one edit that is not acknowledged** | Chosen. It takes 80 bytes, in two records beside the flow |

## What was built
`ftp/stream.rs` is the editor, with no knowledge of packets. Its test cuts, repeats and loses segments at random. A packet whose far port is 21 is kept from the fast path by one comparison.

A gateway that is turned off still has to shift the numbers of connections that it has edited. So the policy remembers that it was ever on, and port 21 stays on the slow path.

PPTP was left out: its call IDs would have to become part of a GRE flow's keys. RTSP needs pairs of ports and a second editor.
