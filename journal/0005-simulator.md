# 0005: A simulator that can see "on two nodes"

## Problem
From outside, an early release looks like any other until a crash happens to fall in the few microseconds after it.
And with owners being replaced, there is no single true state of a flow to compare with: a deposed owner goes on
processing packets, and a new owner may rightly be ahead of what has left.

## The judge
Comparing the packets that leave with one reference NAT would have needed a tolerance for each of those cases, and a bug
could hide in any of them. Instead, every record that an owner writes becomes a *version*, whose parent is the record it
replaced. The reference runs along each branch of that tree, so it knows the verdict that was due from the state which
that owner really had. The promises are then exact:

| Promise | Checked at each release |
|---|---|
| Output commit | Two nodes' tables have held this version, or one made from it |
| Survival | The bytes are what the reference makes, and the mapping is the flow's last |
| Uniqueness | No other flow has the port, or had it within the rest period |
| Order | The version is on one line with every other that was released; the rightful owner is never behind that line |
| Fail closed | The owner has since heard from another node; the packet is not stale; a shard that lost its state has rested |

Half the seeds allow only as many faults at once as the copies must survive, and then any loss is a violation. The other
half overlap faults freely. Pools have 16 or 64 ports, and tables 24 or 200 records, so that everything fills up.

## Testing the tests
The planted bugs are patches in `variants/broken/`, applied to a copy of the tree. A cargo feature would have been less
work, but features are unified across a workspace, and the switches would have ended up in `keel`. `make break-rules`
plants 21: at least one for each rule, a port allocated outside the log, a batch split between a flow and its port, and a
TCP window left out of the log. All 21 are caught: 18 by a promise, and three first by one of Keel's own
assertions. Five more were added later, with the mixed traffic.

## Bugs that it found
| Seed | Bug | Fix | Regression test |
|---|---|---|---|
| 2249 | A new backup could complete its copy while an older backup still lacked batches from before that copy began. If the owner then died, neither could level the other, and the shard stalled for ever | A copy ends only once its first batch is committed everywhere | `a_backup_that_joined_later_never_leaves_a_gap_between_the_survivors` |
| 37057 | A backup said that its copy was partial, then completed it from batches that were still queued, and the shard started afresh although it had a complete copy | The backup throws the copy away before it says so | `a_copy_that_was_given_up_is_not_completed_by_late_batches` |

Seeds name runs of the code as it then was. Two more were found while writing the faults, before any run:

- **etcd failing in the middle of a handover stalled the shard until etcd returned**, because a stopped owner could never
  know that its write would not land. It now serves again after 50 ms, and if the write lands later the heir levels its
  log as after a takeover. That changes rule 5, so it is [model-checked](0006-model-check.md). Test:
  `a_handover_that_is_overdue_neither_stalls_the_shard_nor_loses_state`.
- **A backup kept its best reading of the shard's clock**, so one jump of its own clock would have expired flows early
  after a takeover hours later. It now trusts the newest batch, which carries the time at which it was sent. Test:
  `a_jump_of_the_backups_clock_is_forgotten_at_the_next_batch`.

## The long run
`keel-sim --seeds 0..100000` at `cbc75fb`: every promise held, through 844,467 simulated seconds and 117 million released
packets. Among the faults were 376,276 crashes, 96,033 pauses, 46,333 isolations, 93,114 cut pairs, 46,212 splits,
54,026 outages of etcd and 36,060 clock jumps. They led to 672,032 takeovers and 522,863 planned handovers. 54,142 faults
fell during a takeover, and 76,812 during a new copy. A deposed owner processed 2 million packets.

## Where the judge was wrong
Each of these was a false alarm, and was fixed by making the judge say what the promise says.

- A deposed owner drops good packets, since its windows are out of date. Dropping is always allowed to it.
- A deposed owner and its successor can write the very same 64 bytes from two packets alike. Versions are told apart by
  epoch as well.
- A FIN that was logged and never released still shortens a flow's life.
- A handshake that was held up in a paused node can open a connection again after it timed out, with old numbers.
- A split takes out several nodes, so with three copies it is not "one of two faults".
- A planned move may drop a complete copy just after another holder has died unnoticed. That is the crash's doing.

An independent review found that four of these corrections excused more than they should. The worst let a forged segment
that got into a handshake mark its own flow as "confused", after which nothing was asked of it. Now a forged segment must
be dropped in every phase; an owner counts as deposed only if a later entry names another; a FIN shortens a flow's life
only once it has really run out on the rightful owner; and a move is excused one copy for each dead holder that it keeps.
A bad network, like a split, uses up the whole allowance of faults, since it can make any number of nodes look dead.

## Cuts that last
Every fault above is over in a few seconds, so the simulator missed [moves and takeovers that undid each other](0014-detection-at-scale.md)
for as long as a link stayed broken. `keel-sim --lasting-cuts` is a second scenario, on 3 to 8 nodes with 2 or 3 copies. It makes one to
three cuts: between two nodes, one way or both, or from etcd. Half the seeds add a drain or a crash. The same judges watch the traffic, and
without a crash no flow may be lost. The map must stop changing within 10 s, and stay so for 3 s. Only then are the cuts mended, and the
cluster must recover as after any run. It does not ask that every shard serves while the cuts last.

The old bug fails 30 of the first 1,000 seeds. Ten of the first 20,000 found one more, with three copies and three cuts. Both are planted as
`lasting-cuts-*.patch`, which `make break-rules` runs in this scenario.

## Old and large seeds
[Entry 0028](0028-old-and-large-seeds.md) adds runs that start just short of every wrap, tables as large as a real shard's, and
TCP in the mixed traffic.
