# 0331: Pacing new flows by the time to spare

## Problem
Just past the knee [45% of new flows were refused](0261-what-a-takeover-costs.md#what-is-left) for 5% more load. [A trace](0330-a-kill-by-the-millisecond.md) showed workers that refused for seconds while they were a quarter idle. It had four causes, of which the last three are from reading.

- **The signal was the delay of the last 16 rounds**, and flows stopped at 525 µs. Good times raised the rate by a few percent, and each lump cut it to nothing, so its mean was under the usual rate however much time was spare.
- **A backup asked every owner to refuse** as soon as it refused itself, though a backup has only a fifth of a flow's work. Workers that were not overloaded refused 5,000 to 17,000 flows in half a second for it.
- **Refusing junk began an overload.** The few packets from outside that would open flows are counted by sampling, and their allowance ran into debt by chance.
- **First tries were taken for repeated ones.** With one bit for each refused flow, 300,000 refusals in each of two generations make a quarter of all flows seem refused. Those are then refused, and try again.

## Options
| Signal | |
|---|---|
| The least delay of the last 10 ms, as in CoDel | On paper. It ignores lumps, but some round is always short, so it says nothing until the worker is quite full |
| The time since a round had time to spare | On paper. It needs a second signal to say how many more to let in |
| **The share of time that is spare**, averaged over time | Chosen. A worker that polls spends what is spare on further rounds, so each round counts as 17.5 µs of it, unless it leaves a backlog. One number gives the rate, the stop and the end of the overload |

It replaced two averages and six constants with one average and four, in a file of its own. The 33 tests of floods passed unchanged at the first try. A backup now asks only if it refuses everything and still has a backlog of 2 ms. A refused flow has three bits of a word, in twice the room, which mistakes about 1% for each such generation.

Two unit tests had been weakened, and are as strict as in `dbe260c5` again: stalls in an overload limit no subscriber, and the trial begins after just 2 s and ends at a backlog of 10 ms. The code had to change for both.

## What is left
- **The gain at the knee was not measured.** The machine at hand varied by a fifth between runs. Well past the knee as many flows are refused as before, 20 to 30% of a run's.
- **One stall still costs too many flows.** On a Zen 3, with the new signal but before the two later changes, workers that were far from full refused 2 to 5% of 3 s of new flows in runs that lost 0.03 to 0.2% of packets. By reading, a stall that overflows a ring begins an overload, and nothing counts as spare until its backlog has drained. The rate at which a backlog drains *is* spare time, and should count as that.
- **Refusing buys little.** To refuse all saves about a fifth of the work in the first second. The tries that follow give back half of that, since a datagram's flow can be refused only by its owner, after a hand-off and a look-up.
- **Overload control is not one small part.** It still has over 30 constants. Most are there for floods that are handed off in rounds of 10 to 30 ms, for which the tests of floods have cases on both sides of every threshold.
