# 0262: Rounds follow the load

## Problem
A worker with a CPU of its own began a round at most every 50 µs, so that a busy peer would not have to read many short trains. A packet waits for about three rounds, so its median delay was 140 µs at any load that could be carried.

## Options
`keel-lab bench harborline.toml --nodes 3 --wire memif --steering direct --scale 0.15 --pace 4 --seconds 2 --threads 4 --pin` gives each worker 0.75 M packets/s. It ran on 12 vCPUs of a Zen 5, beside other work.

| `node.round_us`, one run each | p50, µs | Bytes of log for a packet |
|---|---|---|
| 50 | 144 | 29 |
| 15 | 65 | 47 |
| 0 | 51 | 60 |

A worker that polls needs no wait for its own sake: its rounds grow by themselves as the load does. The wait only protects a *peer* that is busier, and that peer's long rounds show in the round trip to it.

- **A quarter of the median round trip** was built first. With one busy backup among three the median is that of the idle ones, which also give the most samples. That is from reading.
- **An eighth of the recent peak**, up to 62 µs, is what stayed. Among equals it is shorter than a round, so nobody waits.

| By turns | p50, µs | p99, µs |
|---|---|---|
| `dbe260c5` | 138, 144, 137 | 215, 437, 193 |
| With this, and the first half of the new packet path | 51, 44 (void: the generator was late), 52 | 131, 5,535, 133 |

That is 0.37 of the delay. The aim of 0.25 is missed. With no wait left, the rest is four crossings of rings, the lab's switch twice, and the rounds themselves.

## What it costs
At this load the log takes twice the bytes, since each batch has its header and few changes. That falls again as rounds lengthen. `node.round_us = 50` gives the former trade. The saturated rate was not measured with this change alone.
