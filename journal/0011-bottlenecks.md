# 0011: Following the bottleneck

## Problem
The [baseline](baseline.md) delivered 0.4 M packets/s a core and met no limit on latency. The target is 1.25 M.

## How we looked
`perf record` on a worker under `keel-lab bench`, and the packet path run in memory with no sockets, counting
instructions as well as time. The machine was a 32-vCPU Xeon whose cores run at half speed when the host is busy, so a
single timing is worth little. **Most steps below were not timed alternately one by one.** Their figures are single runs.
The sum was timed properly, in [earlier-performance.md](earlier-performance.md).

The cost of a send was not the first thing that mattered. Measured here:

| | |
|---|---|
| Waking a sleeping thread | 11 µs of the sender's CPU, 21 µs of the receiver's, 57 µs until it runs |
| A sleep on a timer | 33 µs of CPU |
| A load that misses the cache | 160 ns |
| Touching new memory | 0.7 s/GB in small pages; 2.4 s/GB in huge ones, up to 7 ms at a time |

## The steps
| What we saw | Change | Result |
|---|---|---|
| 81 log bytes a packet, each sealed, copied and opened | Deltas (`0acbe4d`, and [0008](0008-what-goes-in-the-log.md)) | 23 bytes at full load |
| Lookups were prefetched, but opening and ending a flow missed the cache in both indexes, the timers and the ports | Prefetch those too, and spread expiry over the rounds (`4863fc3`) | Not timed alone |
| 53% of the time in the kernel: two sends to each peer in a round, and a wake-up for most | Hand-off and the log share datagrams; a pinned worker polls for 100 µs before it sleeps (`f024ea7`) | With the steps below, 26% in the kernel at saturation |
| With several workers, each sent to every worker of every node, in short trains | A packet first goes through memory to the local worker with its shard's number (`f024ea7`) | Trains stay as long as with one worker |
| Loops over the words of a bucket or a record | Compare a cache line at a time, and build for x86-64-v3 (`28a611b`) | Not timed alone |
| A train ends wherever the size of frames changes | Sort frames into trains by size, keeping each flow's order (`b4e7556`) | Not timed alone |
| Time was spent in the prefetch instructions themselves, waiting for page walks | Issue them in loops of their own, so that the walks overlap (`15a7027`) | Not timed alone |
| 228 bytes for each copy of a flow | Fewer spare tables, sized by the spread of load; the ports of pings are left untouched (`55a16e7`) | 188 to 203 bytes |
| 2,720 instructions a packet: two parses, SipHash, and index upkeep when only counters changed | Steer by one address, hash with AES, and skip the indexes (`9e5a727`) | 2,076 instructions; 426 to 345 ns in memory |

One socket for the log and hand-off gave up what two had bought: under overload, hand-off could crowd out
acknowledgements. So a worker that is behind for 20 ms drops handed-off packets unread, and still applies the log. That
later became 100 ms: one stall of 50 ms had shed 10,032 packets that would have been in time, and failed a run.

The finished NAT [carries less in deep overload](earlier-performance.md#what-the-later-features-cost) than `434a8c2` did, and holds more packets in its gates. We guessed that the 100 ms
was why, and tried 20 ms for a second after any shedding: `a393d47`, "Experiment: shed sooner when an overload is recent". Alternately at pace 1.8, it carried
6.9, 6.4, 7.2, 6.3, 4.5 and 7.1 M packets/s, against 7.1, 6.9, 4.7, 5.3, 6.5 and 5.8. That is within the noise, so it was removed. The second guess was etcd's quicker timers and
higher priority, but without them the gap was still 3 to 10% in four pairs. The two profiles have the same shape, with `process` at 18% in place of 16.

## The return of a node
A returning node cost seconds of outage in the baseline, at any load. It could take shards into memory that it had not yet
touched, where every page fault holds up their owners. It now touches its tables before it joins, and a table that is given
up is cleared and kept. The rate of a planned move was then chosen on `harborline-failover.toml` at pace 0.5, one run each:

| Planned moves copy at | Outage after the restart, ms | After the pause | Two copies again after the pause, s |
|---|---|---|---|
| The full rate, 200,000 records/s | 143 | 836 | 12.6 |
| Half of it | 99 | 57 | 17.6 |
| Half of it, and never while a shard has one copy | 188 | 60 | 7.0 |

In the first two, moves towards the resumed node took the allowance from shards that had one copy. The limit is 10 s.

That slower rate was needed only because a new backup indexed every record as it came. Planned moves now copy at the full
rate again ([0012](0012-half-a-core.md)).

## A second pass
With the phases of a round timed, three nodes at pace 1 spent, in ns a packet: 180 processing handed-off packets and applying
batches, 88 on packets from the wire, 70 receiving, 65 sending to peers, 67 releasing and sending to routers, 45 on
expiry, 33 fetching the records of batches, 15 sealing batches and 9 decrypting. These steps were not timed one by one.

| What we saw | Change |
|---|---|
| Packets that had been acknowledged waited for all the rest of the round | Take acknowledgements first, and send at once |
| Each datagram was a burst of its own, and each batch of six changes waited for its own cache misses | Sort a round's datagrams first. Batches are fetched while packets are processed |
| The loops over a delta's words ended at a point that could not be predicted | Deltas of 16-bit halves, packed with one shuffle for every eight. About 1 byte more a packet |
| A router that is on both networks got two trains; trains ended at 64 | One train for each tunnel, of up to 128 |
| 6 packets to a batch | Half as many shards |
| AES as the hash of a flow cost 50 instructions | Two multiplications under a secret. That is weaker against someone who can time lookups, and a subscriber's quota bounds the harm |
| With blocks of one port, 13% of the time went to the permutation of free blocks and to three lists | A bitmap with counts, and a block's links side by side. The median in `hot-pool.toml` fell from 0.63 to 0.35 ms |
| In overload a round read 32 trains however short they were, so that more load meant less done: 4.1 to 5.3 M packets/s of 16 M offered | Read up to four times. 5.9 to 6.5 M; 5.0 M once expiry was made to keep up as well |
| etcd used 0.4 of a core doing nothing | Give it one thread: 0.2 |

Together they took what four nodes carry without loss on the Xeon from about 5 M packets/s to 7 M.

## What failed, and wrong guesses
- The second pass set out to cut instructions by a quarter, and cut 3%: 2,052 to 1,985 a packet, with no change in time in
  memory. The gain came from fewer and longer trains, and from waiting less.
- Non-temporal and second-level prefetches, to spare the first-level cache: the same, or worse.
- The `aes` crate's 0.9 was 10% slower than 0.8 here.
- Computing a shard's number in place of looking it up gained nothing.
- Letting pings share UDP's ports would have saved memory, but changes what subscribers see. Not done.
- Batch timers were expected to buy capacity, and did not ([0010](0010-when-a-batch-leaves.md)).
- In overload, `hot-pool.toml` refuses up to 60% of its flows. We blamed expiry, which gets a fixed share of each round,
  and let it catch up faster. Refusals did not fall (22 and 39% before, 48 and 59% after), so that was taken out. The
  likelier cause is that each lost FIN or RST leaves a port taken for 60 s.
- The bench's final sweep assumed that the cluster could carry the offered rate, and in overload it called dropped probes
  lost flows: 359,818 in one run. Scaling its rate by the share of all packets delivered left 31,556. Counting only a
  flow's later packets, and giving each retry the turn of a new probe, left none.
- We expected a faster packet path to make failover pass at the same pace. It does not: three nodes must carry the load
  of four, and copy half of all flows besides.

## Where it is now
At 1.75 M packets/s a worker on the Xeon spends 60% of its time in Keel, 33% in the kernel and 5% copying and allocating.
No line has over 2.1%. The largest are the three prefetches that every packet needs, of a bucket, its record and the
backup's record, which wait for page walks: 5.4% together. On the EPYC a send costs about 8 µs, twice as much, and a round has
four.
