# 0010: When a batch leaves

## Problem
A send costs microseconds whatever it carries, so large batches are cheap. But every packet waits for its batch.

## Options
On every side, a batch that is full (2 KB) leaves at once.

1. **When input runs dry**, with up to 8 in flight. Measured at `9656e3e`.
2. **On a timer** that all of a worker's shards share. `0779a67` Experiment: send batches on a 100 µs timer, and
   `d9fe5ee` Experiment: send batches on a 250 µs timer.
3. **One in flight.** `18075bd` Experiment: send a batch only when the last is acknowledged, or when it is full.

## Numbers
Measured as in 0008 and 0009; the worst of three runs, or the range. Latencies are p50 / p99 in µs.

| | Runs dry | 100 µs | 250 µs | One in flight |
|---|---|---|---|---|
| Light load (EPYC) | 375 / 811 | 459 / 903 | 571 / 1,031 | 353 / 795 |
| Light load (Xeon) | 267 / 4,287 | 371 / 663 | 451 / 799 | 283 / 623 |
| Half load (Xeon) | 241 / 563 | 401 / 735 | 313 / 2,351 | 285 / 1,079 |
| Half load, 1 ms more round trip (Xeon) | 2,015 / 2,799 | 2,255 / 20,479 | 2,127 / 23,551 | 2,639 / 3,807 |
| The same, best run | 1,879 / 2,447 | 1,839 / 2,303 | 1,799 / 2,255 | 2,287 / 3,087 |
| Log bytes a packet, half load (Xeon) | 42.0 | 31.6 | 23.5 | 32.4 |
| Log bytes a packet, overload (Xeon) | 22.6 | 23.5 | 22.6 | 22.6 |
| Overload, M packets/s (Xeon) | 4.97 to 5.59 | 4.51 to 6.28 | 4.52 to 5.94 | 4.37 to 6.13 |
| Overload, M packets/s (EPYC) | 2.79 to 4.22 | 2.86 to 3.80 | 2.92 to 3.86 | 2.89 to 3.88 |

Single p99s of several milliseconds turned up on most sides and did not repeat: the 4,287 was 523 and 555 in the other
runs. Half load was at the edge of what the EPYC could carry. There, with the round trip added, one in flight lost no
packets in three runs, the timers up to 1%, and "runs dry" 2 to 3%. Without the round trip, all four lost some.

## What failed, and wrong guesses
- Timers were expected to buy capacity. None showed above the noise. In overload every side sends the same bytes: a
  busy worker's rounds grow long, and its batches grow with them.
- One in flight was expected to cost latency everywhere. It costs nothing clear at light load, about 40 µs at half load,
  and 0.6 ms with a millisecond's round trip. It saves a quarter of the bytes at half load.
- Pace 1 and the highest pace that passes could not be compared; see 0008.

## Choice
When input runs dry, with up to 8 in flight. It has the lowest median at half load, is level with the best at light
load, and does not suffer from a long round trip. Timers add 80 to 200 µs at light load. One in flight is close, and did
better at the edge of overload with a long round trip. Limits between 1 and 8 were not tried.
