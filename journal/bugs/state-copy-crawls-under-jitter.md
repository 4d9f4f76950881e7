# state-copy-crawls-under-jitter

**This is open.**

## How it showed
An independent check of [state-copy-fills-thin-link](state-copy-fills-thin-link.md) copied an idle shard of a million records, of 12 bytes each, on a test's clock. The link had room, but its delay came and went. The shard has one copy for all of this time.

| Seconds to copy | Window held open | With the bug | With the trial fix |
|---|---|---|---|
| No delay | 5 | 5 | 5 |
| Jitter of 0 to 30 ms | 5 | 21 | 9 |
| 0 to 50 ms | 6 | 175* | 18 |
| 0 to 180 ms | 19 | 930* | 78* |
| A backup that runs for 2 ms in 32 | 16 | 135* | 6 |
| For 3 ms in 103 | 47* | 490* | 62* |
| A detour of 40 ms, for 155 ms in 200 | 6 | 45* | 12 |

\* At the rate of the first 25 s. A NAT's records are larger, and take longer in proportion.

## Cause
The least round trip aged while the window was at its least, but one short round trip undid all of that. So the window stayed near 1 KB, though the copy was not the cause of the delay. An idle shard's copy is never overdue, so nothing hurried it.

## Fix
None is in. A trial let the 10 ms that a copy is allowed grow by a 32nd in each round trip with a window under 2 KB, for the rest of the epoch. The simulator's seeds have not all been run with it.

## Test
`long_paths::open_bug_a_copy_does_not_crawl_when_the_delay_comes_and_goes`, in `keel-state`, is expected to fail.

## Cost
None.
