# state-copy-fills-thin-link

**This is mended, but for [links with next to no room](#still-open).**

## How it showed
In [the runs on the retained log](leads-times.md#a-kill-with-the-retained-log-at-its-bound-mended-earlier), each node's link to the others was held to 130 Mbit/s. That carried the load with no loss before a kill, and after the new copies were complete.
For the 5 s in between, 8 to 38% of each second's packets were lost, and one flow's for 928 ms. At 160 Mbit/s none was, but they were 45 to 76 ms late.
At 115, which is a little less than three nodes needed, 80 to 99% were lost until the load ended, and two more nodes were replaced. No flow is known to have been lost, but those two runs left some unjudged.

## Cause
A new copy went at 200,000 records a second or more, which is over 100 Mbit/s for each worker, and yielded only to the log's window. Each shard has a window of its own, and a queue lengthens the round trip, which makes the windows grow.
So the copies filled the link's queue, and the batches that packets wait for went stale in it.

## Fix
Each copy that is filling has a window in bytes of fill (`keel-state/src/copy_window.rs`). Each timed round trip scales it by target ÷ sample, and at most doubles it. The target is the epoch's least round trip to that node, plus 10 ms, plus a long path's excess.
Copies that share a queue all see it, so shards and workers need not agree on anything, and a dead backup holds back no other shard. A batch that was lost is no sample, so loss does not slow a copy.
The window is never under 1 KB. While it is under 2 KB the least round trip ages, since the path may have become longer, and [the 10 ms grow](state-copy-crawls-under-jitter.md). A copy that is overdue for the retained log ignores the window.

Two drafts failed. A fixed first window made a small copy take 304 ms in place of 159 on a path of 40 ms. One in proportion to the first round trip let a copy that began late take the others' queue for a long path, and was then no better than none.

## Test
All are in `long_paths`, in `keel-state`.

| Test | Without the window | With it |
|---|---|---|
| `a_new_copy_leaves_room_for_packets_on_a_thin_link`, the first case | 1 of 300 packets | 300 |
| `copies_that_share_a_link_keep_its_queue_short_and_the_link_busy`: the longest wait of 24 copies that begin together, or in turn | 180 and 60 ms | 29 and 29 |
| `a_copy_does_not_take_a_long_or_lossy_path_for_a_thin_one`, with up to 40 ms and 10% loss | 47 to 248 ms | The same, but 1 ms more on the shortest path |
| `a_copy_gathers_speed_again_on_a_path_that_has_become_longer`, from under 1 ms to 50 | 269 ms | 1,645 |

The bench was run again with the second draft, at scale 0.15 with a queue of 512 KB. **Each line is one run**, on too few CPUs: 14 to 25% of new flows were refused, and workers stalled. The final code was not run on it.

| Link, Mbit/s | | Longest loss, ms | Dropped as stale | Two copies, s |
|---|---|---|---|---|
| 80 | Before | 1,049 | 659,000 | 3.4 |
| 80 | After | 289 | 185,000 | 5.5 |
| 100 | Before | 728 | 199,000 | 2.4 |
| 100 | After, with the generator 770 ms behind | 686 | 35,000 | 2.8 |

So fewer packets go stale, but these runs do not show that a kill on such a link always keeps within 300 ms.

## Cost
No format changes. A copy takes longer on a thin link. It is also slower, for a second or two, when its round trip grows by over 10 ms for another reason, such as an overloaded backup.
The work is for each step of a copy, and one test for each timed batch. It was not counted.

## Still open
- **Batches that are sent again** were in no window. That is [mended](state-repeats-fill-thin-link.md).
- **An overdue copy** still fills a link that cannot carry both it and the packets before the retained log is at its bound. If it yielded, every packet would be dropped there.
- **A queue of under 10 ms** overflows before a copy yields. That was not tried.

## Independent check
An idle shard of a million records was copied on a test's clock, with a delay that began after 10 ms.

- **A path that becomes longer for good held.** The least round trip is forgotten. With 15 to 150 ms the copy took 1 to 7 s longer than with the window held open.
- **A delay that comes and goes did not**: see [state-copy-crawls-under-jitter](state-copy-crawls-under-jitter.md), which is mended.

The first case passes, and is unchanged but for its name. No lab was run with a thin link.
