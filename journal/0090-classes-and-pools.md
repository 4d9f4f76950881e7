# 0090: Classes of subscribers, and pools

Every subscriber had the same pool, limits and timeouts, and the kind of mapping was fixed when the cluster was created. A carrier could not raise one customer's limit.

## Where a class is kept

| Option | |
|---|---|
| A class number in each flow's record | The record has no free bits. The numbers would have to be stable across policies, and a moved subscriber's flows would keep old timeouts, which no other change of timeouts does |
| In the subscriber's entry of the occupancy | That is derived from records alone, on copies that may have different policies. A packet of a live flow does not read the entry, so it would add a cache miss |
| **Looked up in the plan whenever it matters** | Chosen. No record changes when the policy does. A trie with strides of 16, 8 and 8 bits takes three reads at most |

Only what must outlast a change of class is in the records: the address and the port, whether the port is shared, and now a mapping's filtering, in two bits of a word that held one flag.

A pool is a label on addresses, and its addresses are dealt to shards as added ones always were. So the log, `keel who` and the tables needed no change.

A subscriber could have ports in use on only one address, and left a retired one when its last flow had ended. A home always has some flow, so it would never have reached its new pool.
The count of ports in use therefore moved from the subscriber to each of its holdings. `nat.exclude` uses the same: an excluded address has a label that no class has.
Taking an address out of a list still keeps its subscribers there, since that is the gentle way that RFC 7857 asks for.

Overlapping classes are an error, and not settled by the longest prefix: a slip would silently take subscribers out of their class's rules. `except` spares the operator the splitting of prefixes.

## A pool with fewer addresses than there are shards

| Option | |
|---|---|
| Refuse it | A /28 for businesses is common, and there are 48 shards by default |
| Share each address among shards, by ranges of ports | It would take any subscriber. But later fragments have no port to steer by, the counters of IP identifications belong to an address, the log's checkpoints name whole addresses, and each shard could use only its third of an address however idle the others were. Not built |
| Move subscribers to the pool's shards | Their live flows would be in another shard than their packets |
| **Keep addresses spare until a shard needs one** | Chosen for running subscribers. 16 addresses serve any 16 of them |
| **Pin a prefix to a few shards as it enters the cluster** | Chosen for the rest. It has no flows then. Each such shard gets two addresses, so that one can be excluded |

## What went wrong

- A flow from one subscriber to an untranslated one was dropped when the second was moved to a translated class, since its address was then private. The simulator found it in its first 60 seeds. A live flow now goes on.
- The simulator did not notice a planted bug that forgets the pins: its judge compared only claims of one shard. It now holds each subscriber to one shard.
- I guessed that one predictable branch for the timeouts would be free. Inlined in the forwarders, the look-up took their registers, and cost every packet 47 instructions with no class at all.

| Instructions, by `keel-count` | Live TCP packet | Expiry | Average packet |
|---|---|---|---|
| Before classes | 1,380 | 3,889 | 2,096 |
| With classes unused, at first | 1,427 | 4,047 | 2,151 |
| Timeouts passed to the forwarders, which gives the first column; and no search for the address while nobody has two, which gives the second | 1,379 | 3,964 | 2,102 |

## Large policies

Ten thousand rules with three conditions take 900 kB as JSON, and a change must fit in etcd's 1.5 MiB with the policy that it replaces. Comparing revisions in place of values would have halved that,
but a restored etcd gives old revisions new meanings. So a policy of over 700 kB is stored compressed.

The index of rules searched six fields in each group of 1,024. Rules are now grouped by which conditions they have and by address, and a summary with a bit for each group comes first.
The old index was not counted with 10,000 rules. [The manual](../docs/dev/counting.md#what-classes-cost) has the figures for the new one.
