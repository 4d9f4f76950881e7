# 0541: Edits take effect once, and cost etcd little

## The problem

An edit is a compare-and-swap of the whole policy, and begins again if it is overtaken. It took itself for overtaken in two cases where it had been stored: when a later version came while it waited for the shards,
and when the answer of a twin write came first and showed a later version. It was then made again, on top of whatever had undone it.

The twins were also the cost. Each write went to every member at once, so each of them entered Raft's log. With the history's write and the old value in both comparisons, that was twelve copies of the text: 7 MB for 8,000 forwards.
A member keeps its last 5,000 to 6,000 entries in memory.

## Options

| Option | Copies of the policy in the log | Outcome |
|---|---|---|
| As it was | 12 as text | 60 edits took each member from 30 MB to 800 |
| Compress from 16 kB on | 12, of 53 kB each | Not enough alone: about 0.6 MB for each of 1,000 edits |
| Also compare revisions, and join the two writes | 6 | The twins still leave in doubt whether a write was stored |
| **Also send it to one member** | 2 | Taken |
| Keep the history as differences | 1 | Not tried. Each version would depend on all later ones, which a restore loses, and the last release could not read them |
| A key for each forward | Almost none | Not tried. A version would no longer be one value, which nodes compare, page to each other and restore |

Other writes compare values, because a restored etcd gives old revisions new meanings. This one reads the value and writes through the same contact, whose transaction also compares etcd's identity.
A failover must not wait for a dead member, so its writes keep their twins. An edit can wait a second.

With one write, a definite answer is the truth. If the answer is lost and the policy has moved on, the history says whether this version came between. If it does not say, the edit fails as not known, and is not made again.

To end an exclusion took two versions in a row, of which the first changed nothing, and beside a busy portal the second could always be overtaken. An edit now only waits for the version in force in place of that first one.

## Measured

Four nodes and two servers of the API on four CPUs, in the `quick` profile, with 8,000 forwards. Two clients each added and removed one forward without a pause, and a member's server was killed and restarted after a minute.

| Edits | Seconds | Each member's resident memory |
|---:|---:|---|
| 16 | 20 | 50 to 51 MB |
| 110 | 141 | 90 to 100 MB |
| 229 | 301 | 131 to 137 MB |
| 337 | 442 | 161 to 170 MB |

All 340 requests got a 200 and a version of their own. An edit took 5.6 entries of the log and 107 kB of the database.

A longer run had the `release` programs, etcd 3.4, crowded CPUs and one client. A member's server was killed after 1,500 edits, and restarted 20 s later.

| Edits | Each member's resident memory |
|---:|---|
| 400 | 175 to 190 MB |
| 1,000 | 318 to 337 MB |
| 1,400 | 348 to 372 MB |
| 2,600 | 354 to 362 MB |
| 4,164 | 339 to 370 MB |

All got a 200 and a version of their own. No member ever had over 381 MB. It stops growing at about 1,100 edits, when etcd begins to drop its oldest entries.

**10,000 edits were not run**: these took 76 minutes. About 120 more were made in their midst, each as soon as the last was stored, and that was no faster: the server spends its time on copying and checking the policy, with no hot spot.
The level grows with the policy, so by arithmetic twice as many forwards would pass 500 MB after a thousand edits.
