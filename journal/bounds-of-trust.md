# Which of 0.2.0's known holes break a promise

Each was held against the brief, the guarantees and [SECURITY.md](../SECURITY.md), by reading. One breaks a promise, and is still open. The numbers are those of the list that was made of 0.2.0's records.

| | The hole | Who can use it, under the default settings | The promise nearest to it |
|---|---|---|---|
| K32 | After the upgrade from 0.1.0, a rule with no protocol also matches GRE, ESP and 6in4 | Nobody. It takes an inbound `accept`, and a host that is not translated | Kept. The first matching rule decides, a rule with no protocol matches all, and tunnels obey the rules. The changelog of 0.2.0 has the step that keeps them out. To narrow such rules now would cut tunnels that 0.2.0's manual lets in |
| K33 | A forged RST ends a quiet connection, if its challenge is lost or never sent | One who knows both ends and guesses the sequence number to 64 KiB | **Broken:** a flow keeps its verdict. It is among [the known issues](../README.md#known-issues), as `a_quiet_connection_outlasts`. The NAT cannot tell that silence from the silence after a true RST, and [what was tried](0058-which-rsts-are-believed.md) is recorded |
| K34 | A sweep in a server's name keeps UDP flows to that server alive | One who can forge that server's address, for ports other than DNS, NTP and QUIC | Kept: either end prolongs such a flow, no flow is evicted, and each subscriber's limits and the reserves hold. **It has no fix that keeps the first of these**, since the packets are those of a slow one-way stream. [Five rounds of guessing](0060-a-plain-rule-for-sweeps.md) ended true streams. `timeouts.query_ports` closes it for any port |
| K35 | A scan from many addresses fills the inbound share | Nobody. It takes open filtering, a forward or a rule | Kept: flows from outside keep to their share, and use no subscriber's quota |
| | Subscribers have no limit on packets a second | A subscriber | None is promised. In overload, heavy subscribers are limited. What a surge costs is among the known issues |
| | A reused TCP flow has up to four records outside its quota | A subscriber | Kept. The quotas count flows, and the reserve counts these records |
| K36 | The first subscriber keeps a neighbour's tunnel out | A neighbour on the same external address | It is the promise: one subscriber has each address, protocol and far end. An answer has no port, so with two it could reach the wrong one |
| | Whoever forges the far end can send into a tunnel | A forger | As into any UDP flow. None is promised, and a NAT has nothing to check it by |
| K37 | A read-only key can search without limit, lengthen the audit log, and learn the 32 bits that keep junk out | Nobody. There is no such key until `keel grant` | Kept: it runs only the listed commands, changes no flow or setting, and is revoked with no restart. With the 32 bits it still needs a member's source address on the nodes' network |
| K38 | A command goes on if no node stores its entry. The cluster key and `who --archive` can leave none. Edits of the block log are not detected | The holder of the cluster key, or of a node's disk | Both are trusted fully, and each promise names the exception. To refuse the command would let full disks block the `drain` that mends them |
| K39 | etcd's guards talk without TLS. Any accepted certificate may write, and none is revoked | One who can answer in a server's name on the nodes' network, from which `routers.nft` keeps subscribers and the Internet; or the holder of a certificate | The promise of TLS names both exceptions. The seal is promised for the nodes' messages and commands |
| K40 | BFD and ARP are not authenticated. There is no forward secrecy. The metrics have no authentication | A host on the routers' network; the holder of the cluster key; a user of the node's own server | That network and that key are trusted. The metrics change nothing, and name no subscriber |
