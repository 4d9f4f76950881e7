# The leads

These were suspicions with no case, beside [the 77 bugs](../first-cases.md). *By reading* means that the fault was confirmed in the code or by a test, and not on running nodes.

## Data, verdicts and hangs
| Lead | Outcome |
|---|---|
| Nodes that start on a wiped etcd hand out ports that are in use | [Mended](etcd-restored-or-wiped-unnoticed.md) |
| A failover picks a backup in its own zone, just after a node has started | [Mended](state-failover-in-own-zone.md) |
| A backup that was paused for hours sets its shard's clock back | [Mended](log-who-shard-clock-set-back.md) in the log, by reading. The clock is left as it is |
| The parent of the log's folder is not synced | [Mended](log-folder-not-synced.md), by reading |
| A rerun of `keel apply` skips the wait between its steps | [Reproduced and mended](apply-rerun-skips-pool-wait.md) |
| Connections hang with SYN cookies and heavy loss | [Reproduced and mended](nat-cookie-challenge-dropped.md). Those that are left also hang without Keel |
| A frozen main thread passes for healthy | [Reproduced and mended](daemon-hung-main-thread-unnoticed.md), and so was [a partner's death meanwhile](cluster-hung-main-thread-strands-shards.md) |
| One false finding that etcd is behind stops every failover | [Mended](etcd-behind-for-good.md), by reading |
| Stranded shards beyond the lowest 32 stay closed | [Reproduced and mended](state-stranded-beyond-32.md) |
| A kept copy that is behind makes the owner refuse new flows | [Reproduced and mended](state-refused-for-kept-copy.md) |
| Draining a damaged backup makes it panic | [Mended](state-drain-of-damaged-backup.md), and so was [its stop when the log reaches the damage](state-damaged-backup-stops-node.md) |
| A dead path is kept at 13% loss on all paths | [Reproduced and mended](dead-path-kept-under-loss.md). It can still be [found late](lossy-path-found-dead-late.md) |

## Flows and wires
[leads-flows.md](leads-flows.md) has ten more, among them the exit with a smaller `wire.mtu`.

| Lead | Outcome |
|---|---|
| Live flows expire on six memif nodes with four CPUs | [Reproduced, and partly mended](flows-expire-in-short-breaks.md) |
| A flow outlives its timeout while its shard counts an outage and yet forwards | Reproduced by an independent record of clients, with only IPv4's BFD down |
| Frames leave a sending ring late if the other end wakes first | [Reproduced, and open](wire-stale-frames-when-both-ends-stall.md) |
| An LACP bond reorders unsent frames | [Mended](wire-bond-leaves-stale-frames-unspoilt.md), by reading |
| Invalid memif descriptors and chained mbufs are not counted | [Mended](wire-chained-frames-are-not-counted.md), by reading |
| An AF_XDP interface that is made again, or a bond's new member, is not taken up | [The first was reproduced, and both are open](wire-xdp-keeps-its-first-interfaces.md). A silent form of it was mended |
| A stranger whose packet had run out of hops got an ICMP error | Not reproduced. On three nodes with address-dependent filtering, only an address that the mapping had called was answered: not another, nor one that tried an unused or an expired port. Whoever the filtering and the rules admit is owed the error (RFC 5508), flow or no flow, and quotas are not asked. The one packet was not traced |
| After an outage a tunnel was refused because a neighbour held it | No bug, by the manual, and not run again. An outage gives the neighbour's tunnel [its whole timeout again](../../docs/reference/guarantees.md#2-survival), and it [keeps others out](../../docs/features/tunnels.md#one-subscriber-for-each-address-and-remote-endpoint) until it has rested. The other 17 packets were never read |
| A listing fails if a table resizes under it | [Mended earlier](shrink-hides-flows-from-a-walk.md#later-the-listing-no-longer-fails). On an owner of 0.2.0 it still fails and says so, which is no wrong answer |
| A flow's packets leave out of order with parking, or as an exit changes | No promise is broken. [The fourth](../../docs/reference/guarantees.md#4-order) is about the order in which state changes, and names both cases. By reading, the packets' ways part only after the owner has judged them and its backups have their changes, so none of its verdicts depends on it |

## Attacks
| Lead | Outcome |
|---|---|
| Long junk is handed off as kernel fragments | [Reproduced and mended](security-long-hand-offs-are-fragments.md) |
| A subscriber sends an ICMP error about another's flow | [Mended](nat-icmp-error-about-anothers-flow.md) |
| A user of a node sends VXLAN past the firewall | [Reproduced and mended](security-local-user-sends-vxlan.md) |
| Aborted scrapes make a node ask its peers | [Mended](security-aborted-scrapes-ask-peers.md), by reading |
| A key that is given as an argument is echoed | [Mended](security-key-echoed-as-argument.md) |
| Hidden FINs hold all places for commands | [Mended](security-hidden-fins-hold-places.md), by reading |
| A shard that moves to a joining node keeps flows to its addresses | [Mended](nat-new-owner-keeps-flows-to-nodes.md), by reading |

## The logs
| Lead | Outcome |
|---|---|
| `who --at` takes an hour for an instant, and ignores a zone in brackets | [Mended](log-minute-without-colon-names-nobody.md) |
| `sent-to-collector` outlives `keep_days` | [Mended](log-sent-to-collector-outlives-keep-days.md) |
| One hung file fails its whole batch | [Mended](disk-one-bad-file-fails-its-batch.md) |
| An address that moved between two clusters gives `calendar` in their joint archive | True, and [stored logs cannot tell that from a wrong clock](log-who-takes-part-of-an-old-log-for-all.md#left-open) |
| The backlog was not empty 70 s after rsyslog's return | Not run again. By reading, an old event is reported again only every 60 s, and then takes over 4 s to count as delivered. That explains about 65 s |

## Times and order
| Lead | Outcome |
|---|---|
| A kill costs up to 1.2 s with the retained log at its bound | [Mended earlier, and not reproduced](leads-times.md#a-kill-with-the-retained-log-at-its-bound-mended-earlier). [A link with no room for the new copy](state-copy-fills-thin-link.md) did make it late, which is mostly mended |
| A kill costs up to 10 s in overload | [Too few CPUs](leads-times.md#a-kill-in-overload-too-few-cpus). Packets are late for seconds, and lost for under 150 ms |
| A kill costs 450 ms on lossy paths | [No fault of a timer was found](leads-lossy-paths.md). It takes a long and uneven round trip as well |
| A zone's loss costs up to 728 ms | [One cause was mended](cluster-dead-zone-named-as-backup.md). The figures were not reproduced, and need separate machines |
| Packets are reordered without parking | [Only while routes or owners change](leads-times.md#reordered-packets-without-parking) |
| Refusing outlasts a surge | [Reproduced and mended](daemon-refusing-outlasts-surge.md), and [run again](leads-times.md#refusing-after-a-surge) |
| A hold that is shorter than the rounds is accepted | [Reproduced and mended](config-hold-shorter-than-rounds.md) |

The breach on 48 nodes has [a file of its own](48-nodes-lost-flows.md), and so does [what grows without bound](leads-growth.md).
