# Which of 0.2.0's known holes break a promise

Each was held against the brief, the guarantees and [SECURITY.md](../SECURITY.md), by reading. The numbers are those of the list that was made of 0.2.0's records.

## Bounds of trust

One breaks a promise, and is still open.

| | The hole | Who can use it, under the default settings | The promise nearest to it |
|---|---|---|---|
| K32 | After the upgrade from 0.1.0, a rule with no protocol also matches GRE, ESP and 6in4 | Nobody. It takes an inbound `accept`, and a host that is not translated | Kept. The first matching rule decides, a rule with no protocol matches all, and tunnels obey the rules. The changelog of 0.2.0 has the step that keeps them out. To narrow such rules now would cut tunnels that 0.2.0's manual lets in |
| K33 | A forged RST ends a quiet connection, if its challenge is lost or never sent | One who knows both ends and guesses the sequence number to 64 KiB | **Broken:** a flow keeps its verdict. It is among [the known issues](../docs/reference/known-issues.md#known-issues), as `a_quiet_connection_outlasts`. The NAT cannot tell that silence from the silence after a true RST, and [what was tried](0058-which-rsts-are-believed.md) is recorded |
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

## Hangs, lockouts and the rest

| | What goes wrong | Outcome |
|---|---|---|
| K23 | A cluster had not settled a minute after a flood | No promise is known to be broken. Its workers took up to 316 ms over a round, which is twice the longest failure timeout, so to fail over was right. The takeover's promise needs machines that get their CPUs, and no flow was lost. That lack of CPU made the rounds so long is not proved, and the run was not repeated. What such failovers can cost is open, as `flows-expire-on-starved-nodes` |
| K24 | Shards that lie wholly on the side of a partition that leaves the routes stop | None is broken. They keep their flows, and neither of their holders has failed or could be replaced. [No choice of routes or placement carries them](bugs/cluster-shards-wholly-on-the-side-that-leaves.md). The README has it among the limits |
| K25 | etcd waits for an operator after two faults | Open: `a_new_etcd_is_founded_with` and `a_member_restarts_just_after` |
| K26 | A shard stays closed while a copy that it needs is out of reach | It is the fifth and sixth promise. A hung server may wake with flows that have emitted, so to open would lose them. `a_shard_whose_log_is_lost_stays_closed_until_the_operator_gives_it_up` pins it |
| K27 | A full backlog refuses new blocks | Mended for [a dead collector](bugs/known-dead-collector-locks-out-new-subscribers.md) and for [one bad disk](bugs/known-one-bad-disk-locks-out-new-subscribers.md). Open for logged flows: `log-dead-collector-refuses-logged-flows` |
| K28 | Packets find no way out, or to their owner | Open: `packets_leave_by_a_peer`, `hand_offs_go_along_a_line` and `hand_offs_are_taken_again` |
| K29 | A node is ignored after etcd and its calendar went back together | Open: `an_incarnation_grows_when_both`. No fix was tried. `node.last_run_file` names the last run, and could serve as a third floor |
| K30 | A removed member of etcd may panic, and one that rejoins answers late | The panic breaks none: that member [was ending anyway](0081-etcd-looks-after-itself.md), and has no vote. The delay is open: `etcd-rejoined-member-answers-late` |
| K31 | Two fixes for a shrinking table had no test | [Both have one](bugs/shrink-hides-flows-from-a-walk.md#later-the-listing-no-longer-fails) |
| K41 | A rule between subscribers does nothing, and a removed forward outlasts `--rejudge` | Mended: [the rule](bugs/known-rule-between-subscribers-does-nothing.md), and [the forward](bugs/known-removed-forward-outlasts-rejudge.md) |
