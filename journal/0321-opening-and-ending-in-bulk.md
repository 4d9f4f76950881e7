# 0321: Opening and ending flows in bulk

[0320](0320-where-a-flows-life-goes.md) found that a flow's life costs instructions more than misses, and that no one place has many of them.

## The method
[A program](0321-one-thread.patch) runs an owner and a backup in one thread, on a clock of its own, with no wire and no cipher. Three or four builds took turns on one CPU of a Zen 5, a slice at a time.
Its caches and sibling thread were shared with compilers, and one build took from 920 to 1,230 ns. So only figures from the same run can be compared, and each step below is against the one before it in one run.

## Each change
| Change | Ns for a flow, before and after | |
|---|---|---|
| [A port's rest counts from its flow's end](bugs/a-filling-table-refuses-flows-that-it-has-room-for.md) | | Of 4.08 M flows 304,949 were refused, and now none |
| A byte of hash for each subscriber, in an array of its own | 924, 924 | Taken out again: see below |
| Leaner alarms and queues of index changes, and less inlining where it spilled | 924, 911 | |
| A plain flow ends with no transaction, and those that fare alike come in a row | 928, 845 | With the two rows above |
| Prefetch at once, with no list of addresses | 845, 770 | It undoes a choice of 0251 |
| A rest is logged as what it adds to the record, and is counted in milliseconds | 825, 770 | |
| Subscribers in Robin Hood order, with three entries prefetched and no bytes of hash | 1,063, 1,082 | For Harborline's sake: 256, 244 for a packet |

From first to last it was 1,227 and 1,082 in the last run, and 1,043 and 852 in an earlier one, before the last row. **Traffic like Harborline's gained nothing:** 238 ns a packet before and 244 after.

## What lost
- **[Bytes of hash](0321-subscriber-tags.patch)** found a subscriber's one line with no search. They were in the cache only when every packet opened a flow. In Harborline's mix they were a miss before the miss, and cost 5 to 9%.
- **Linear probing with two entries prefetched,** as it was: 1,138 against 1,082. A search ran on too often.
- **Prefetching a shared port's mapping for its flow's expiry** changed nothing.
- **A backup with no alarms** was not built. By the profile it would save 2%, and add 5% to a takeover.
- **Parsing a SYN's options once** was not built. It is 115 instructions for a connection, or 0.3% of Harborline.

## Wrong guesses
Overload control was not what refused flows, at first. Stalls were a small part of the time: a table that fitted in the cache was only 7% faster.
