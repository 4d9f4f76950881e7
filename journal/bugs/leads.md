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
