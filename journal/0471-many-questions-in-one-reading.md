# 0471: Many questions in one reading of the log

## The problem
`keel who --file` put each question by itself. For each, every node read a part of every shard's file to find the address, four or five hours of that shard's, and looked for two months' files of accounts.

## The options
| | |
|---|---|
| A node keeps what it has parsed | It needs no new request. But an hour of one shard is 67 MB, the present hour changes every second, and a search would no longer see new damage |
| **Questions go together** | Built. One pass over a file serves all searches that need it. A line is parsed only if its address or subscriber is sought, and a checkpoint once |

Questions about ports are grouped by their hour, 256 at a time, since each answer has all checkpoints of several hours. An answer about a whole address or a long time may be megabytes, and a subscriber's needs every shard, so those still go alone.
Beside a node of format 15 the requests are sent singly.

## Results
A thousand questions, to an archive of three nodes, 18 shards and 3.8 MB. The answers were the same byte for byte. Seconds of CPU, one run each on a crowded machine; the old program is `release`, and the new `quick`.

| | |
|---|---|
| Before | 33.6 |
| Each file read once | 12.0 |
| And the absence of accounts found once for each file and hour | 1.1 |

On a running cluster of the same size, the old command took 11.5, 9.8 and 14.3 s, and the new one 0.47, 0.41 and 0.34 s, by turns and with the same answers.
On the files of `scripts/time-who`, a thousand questions took 4.7 s, where the old command took 12.2 s for the first forty. One question took 1.8 and 1.6 s, against 2.7 and 1.2 s.

**The wrong guess** was that reading was all of it. A third went to asking 3,000 times for each holder whether a file of accounts exists.

## Left
With RADIUS, each holder's account is still searched for by itself.
