# A relayed proposal holds up votes

Found by repeating `takeover_time::nor_does_one_just_after_a_member_of_etcd_was_cut_off` on [a model of a slower machine](lab-floods-starve-the-labs-own-hardware.md). Flows stopped for 1.2 to 2.2 s in half of the runs. The test of a cut between followers failed in a quarter.

**Cause.** [The relay](a-pause-after-a-partition-is-taken-over-late.md) posted a member's messages one at a time, in order.
- A takeover's writes are passed to the leader as proposals. The answers to heartbeats waited behind them, so the leader stepped down. A member with no leader takes no proposal, so the next post hung for its whole second, and the votes that would have elected one waited behind it.
- Where a post takes longer than a beat of 5 ms, heartbeats alone pile up. One follower went on hearing a leader for 300 ms after it had stepped down, and would not vote meanwhile.

**Fix.** Proposals have a queue of their own, as in etcd's transport. Of the heartbeats that wait, only the last is posted. Raft allows a network to lose and reorder any message.

**Test.** `relay::tests::a_vote_waits_behind_neither_proposals_nor_old_heartbeats`, whose first form, with no heartbeats, was seen to fail without the queue. The lab's test ran side by side on `quick` builds, with 40% of each CPU taken:

| | Over 300 ms | The worst |
|---|---|---|
| Before | 9 of 18 | 1,577 ms |
| After | 2 of 18 | 360 ms |

With 25% taken, 31 runs of the two tests took 226 ms at most. The queue alone left the second cause, and 4 of 7 runs were slow. With compilers on the same CPUs too, etcd loses its leader again and again with no relay at all, and the test still often fails. So it did, twice in three runs and by up to 1.8 s, with 35% taken and another lab seen on its CPUs. The relay is slower than etcd's own streams, and a new leader that hears nothing for 25 ms steps down.

**Still open**, as `etcd-partition-mends-into-a-lossy-link`. An independent test of the fix cut a follower off, mended its links with 5% loss, and paused another member. Flows stopped for over 310 ms in 10 of 15 runs, and for 2.6 s at most. With no cut it was 1 of 13, before the fix 5 of 7, and with 0.2.0 5 of 5. By reading, the relay has one post in flight, and does not repeat a start that failed. No fix was tried.

**Cost.** One more connection each way, while a relay carries proposals. The queues are bounded in messages and not in bytes: with values of 100 kB or more in etcd, the attendant peaked at 79 MB, where it had at 35.
