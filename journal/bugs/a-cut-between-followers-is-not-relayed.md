# A cut between two followers is not relayed

An independent test of [the relay](a-pause-after-a-partition-is-taken-over-late.md) cut the link between etcd's followers for 3.2 s, and paused the leader just after the mend. Packets were missing for 1.3 s.

**Cause.** An attendant began to call the others only when its member had no leader. Both followers kept theirs, so the streams that their votes need stayed backed off.

**Fix.** It always calls them. The same case now misses packets in two tenths of a second.

**Test.** `takeover_time::nor_does_one_just_after_the_link_between_two_followers_was_cut`: 989 ms without the fix, and 162 with it.

**Cost.** Each attendant calls each other one 20 times a second, and makes a report for each call. With three members it took 4 to 5% of a CPU in all, in one run of a `quick` build. That was not measured before the change.
