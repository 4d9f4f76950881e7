# state-copy-crawls-under-jitter

## How it showed
An independent check of [state-copy-fills-thin-link](state-copy-fills-thin-link.md) copied an idle shard of a million records, of 12 bytes each, on a test's clock. The link had room, but its delay came and went. The shard has one copy for all of this time.

| Seconds to copy | Window held open | With the bug | Mended |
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
In each round trip with a window under 2 KB, the 10 ms that a copy is allowed grow by a 32nd, for the rest of the epoch. Once the allowance is as long as the round trips, the window cannot shrink.
So a copy crawls for about a hundred round trips in all, if none is over 200 ms. Copies that share a thin link raise their allowance only until each has 2 KB.

Three drafts raised the allowance only at a short round trip. They left a copy to a backup that pauses for 30 or 50 ms about as slow as before.

## Test
`long_paths::a_copy_does_not_crawl_when_the_delay_comes_and_goes`, in `keel-state`, which was seen to fail without the fix.

## Cost
No format changes, and a packet runs no new code. After a time of jitter, a copy may keep a thin link's queue about as long as that jitter was, until it ends.
24 copies on 20 to 64 Mbit/s had a longest wait within 10 ms of what it was. At 16 to 18, where batches that are sent again fill the link, three trials were better and two worse. The expected failure's went from 382 ms to 864.

Under jitter a copy still took up to four times as long as with no window.

## Independent check
**The allowance cannot overflow.** Once it is twice the round trip, one sample doubles the window, which ends the crawl. So it stays within about twice the longest round trip. The upper clamp is 128 messages, which is far over 2 KB, and a stalled backup gives no samples.
The divisor is at least 5 ms, and the bounds of the one `clamp` cannot cross.

The window's code was given a million samples in each of 20 trials, with overflow checks on: round trips of nothing, of a year, of an hour with a rare short one, at random up to 200 days, and of three times the allowance, with `message_bytes` from 16 to 65,000. None panicked.
The first case is unchanged but for its name, and runs on a test's clock.
