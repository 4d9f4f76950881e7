# 0018: A log of port blocks that survives failover

## Problem
Every block that an emitted packet used must be in the log, even if its owner dies at that moment or the collector is down. And nothing
must be in it that did not happen: an owner that has been replaced goes on assigning blocks, which its successor gives to others.

## Options
The first three were rejected by reasoning, and not built.

1. **Hold the packet until the event is on a disk.** A sync takes milliseconds, and the gate is first in, first out for a whole shard.
2. **Each copy logs the changes that it sees.** No new state. But a deposed owner logs blocks that it never really gave, and a queue in
   a process's memory is no backlog: it dies with it, and cannot refuse a block.
3. **A new owner logs all its blocks again.** That repairs lost assignments, but not a block that came and went while the collector was down.
4. **The event is a record**, written with the flow that takes the block, reported through the gate, and removed when the sinks confirm it.

We chose 4. The backlog is then replicated, bounded and inherited with no new protocol, and the record's own deadline is the retry timer. The
sinks can drop whatever they like.

## Two disks
With one, `keel who` would be blind to a dead node's shards just when someone asks. Each node also sends its events to the next in another zone.

## Finding a record
A day of Harborline is about 2,000 million events. A block may have been assigned weeks ago, so a search would have to go back without limit.
Sorting old files would cure that, at the price of a second process that rewrites them. Instead each block has a record, whose deadline logs it
again every hour. Files are by shard and hour, so a search reads at most four of 50 MB: 0.27 s from a cold disk.

## Wrong guesses
- We guessed 800 events a second for a node. It is about 470.
- At first the block's record was to double as its event. But a block can be released before its assignment is confirmed, and the one line
  that was left would have been filed under the wrong hour.
