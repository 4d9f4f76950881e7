# Half of the promised 1:1 addresses did not fit

**Mended.** An independent test of fixed addresses paired a /17 of subscribers with a new /17, and was refused. With a /18, each replica of an idle cluster logged 150 MB a day.

**Cause.** Each address goes to its subscriber's shard, so that no flow ends, and neighbours are in different shards. The policy's limit counted that list as text, though etcd holds it compressed. Every checkpoint spelt out its shard's part.

**Fix.** From format 17 on, the policy remembers each run of 256 or more that follows its subscribers. The limit counts those as etcd holds them, and a checkpoint names them by their rule. To count all addresses so was tried first, and let a pool of 4,096 shards grow the policy to 8 MB of text.

**Test.** `as_many_one_to_one_addresses_as_are_promised_fit_the_policy_and_leave_checkpoints_short`.

**Cost.** The policy's text still has an entry for each address: 1.5 MB for a /16, which every change reads. Addresses that are paired one by one, or dealt by lane, are still spelt out in each checkpoint.
