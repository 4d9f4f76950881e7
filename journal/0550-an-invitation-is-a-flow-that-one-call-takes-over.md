# 0550: An invitation is a flow that one call takes over

## Problem
In [0352](0352-a-gateway-is-a-flow-and-a-filtering.md) a gateway let its server in by giving the port's mapping address-dependent filtering. Independent tests found five bugs in that one choice.
A filtering belongs to the whole mapping, lasts as long as any flow, cannot be added to a mapping that exists, and looks like a remnant of an earlier policy. And the call was admitted apart from the command, against a smaller quota.

## Options
Only the chosen ones were built.

| For FTP | Verdict |
|---|---|
| Keep the permit, and give it a deadline and a mark | The mapping would still be shared, so a full-cone class would let anybody call. A closed data connection could also be opened again for good, as on any shared port |
| A shared port, with a mark in the call's flow | A flow has no spare bit, and the call would need room of its own |
| A record of a new kind | It would need its own quota, log, rest and listing, as 0352 says |
| **A flow to port 0 with a port of its own, whose record the call takes** | Chosen. It needs no mark, since no other caller ever has a port of its own. The record already tells who pays for it from who opened its connection |

| For TFTP | Verdict |
|---|---|
| The same, with the request's flow | A request that is sent again after the answer would leave from another port |
| A separate invitation | A socket's second request takes the fast path, and would renew nothing |
| The request admits its server while it lives | The server could prolong that from port 69 |
| The same, until port 69 answers | A server that refuses one file from there could send no further one |
| **The request admits its server for a minute, and is a query** | Chosen. Only the subscriber prolongs a query, so the deadline says when it last asked |

## What was built
`middlebox/invitations.rs`. A transfer by FTP takes one record, where it took four: the invitation, its mapping, its permit and the call.

The same data port is often named again. If its last transfer is over, the invitation takes that one's record and port. Otherwise it has another external port, which is the case of [two forwards to one inside port](bugs/nat-callers-syn-has-no-record.md), and takes the same way.
On a forwarded port the old connection is opened again instead. The invitation then stays for its minute, and the call is in the quota of callers.

The rules are asked before a command is edited, though the server's port is not known. They are asked once for each stretch of source ports that they treat alike. With over 64 such stretches they are not, so that no command costs a worker long.

## Wrong guesses
- That nothing could reach a flow to port 0. A segment from port 0 does, and a bare acknowledgement or a reset fitted a connection that had no SYN. Now only a SYN does, and that is the one call.
- That a new port for each invitation costs nothing. A client with few data ports [used up its subscriber's](bugs/home-active-ftp-uses-up-the-ports-with-a-few-data-ports.md), and one whose transfer had broken off [hung](bugs/home-active-ftp-hangs-on-a-port-whose-last-transfer-broke-off.md).
- That the rules could be asked after the port is drawn. A refused command would then leave a resting port and an event in the log.

## In an upgrade
A node of format 16 admits a server only by the filtering. So invitations get the old kind of port until `keel upgrade finish`. A call takes over either kind.

## What is left
A TFTP request's minute is worked out from its deadline. If `timeouts.udp_s` changes while the flow lives, that one minute ends early or comes late.
