# A pause just after a partition is taken over late

An independent check of takeover times found it: 669 ms, once in 131 faults.

**Seen.** Four nodes were split two and two for 1 to 3 s, and one was paused 0.25 to 1.65 s after the mend. Of 14 such pauses, 11 cost 43 to 84 ms, and the others 226, 479 and 575.

**Cause.** No timer of Keel's. In both slow runs the paused node had failed, for all its peers, after 40 ms. But it ran a member of etcd, and the member that had been cut off was not yet back, so there was no majority.
TCP had backed off on that member's streams, and retransmits about 0.2, 0.6, 1.4 and 3.1 s after the first loss. It heard its first message 3.12 s after the cut in both runs, which was 1.0 and 1.4 s after the mend. The takeover was written 55 ms later.
So for etcd the two faults overlap.

**Wrong guesses.** That the failure timeout had grown, that the nodes had spent their proposals in the partition, or that the lighter side gave way. The logs show none of these.

After a lossy link, `stall_after_loss` gave a median of 220 ms and at most 333 in nine episodes of 0.2.0, on three CPUs. Those were not traced. On four CPUs, four episodes before the fix below had a median of 169 ms and at most 233, and five after it 174 and 219. So the 469 ms did not show again, and its cause is still not known.
An attempt to make it an expected failure did not show it either. Four nodes shared two CPUs with four to six busy loops, at a load of over 100, and one was paused 1.1 s after another's 30% loss was mended. Each of seven pauses lost packets in at most three tenths of a second, and the controls in one.

**Fix.** A member that is cut off loses its leader. Its attendant then calls the other members' servers every 50 ms, each time on a new connection. Once one answers again, it [relays](../../crates/keel-etcd/src/relay.rs) Raft's messages both ways, until etcd has opened its own streams anew (`mended_paths.rs`).
It needs nothing of the other side, which may run 0.2.0.

| Option | Why not |
|---|---|
| Only replace the streams, and let etcd fall back on posting | By reading, etcd loses some messages before it notices, and after a long cut all its posters wait in dials of a second |
| Close the member's sockets from outside | It needs `CAP_NET_ADMIN` |
| Bound TCP's backoff | `tcp_rto_max_ms` is at least a second, and is for the whole host |

**Test.** `takeover_time::nor_does_one_just_after_a_member_of_etcd_was_cut_off`: 1,396 ms without the fix, and 37 to 136 in five runs with it. The first case lost packets in 13 tenths of a second, and now in 1, 2 and 2.

**Cost.** An attendant asks its member for its status 20 times a second. At first it called the others only while one was out of reach; now it [always does](a-cut-between-followers-is-not-relayed.md).

**Still open.** An etcd of the operator's own has no attendant: `open-bugs/cases/etcd-own-member-is-late-after-a-partition.py`.
