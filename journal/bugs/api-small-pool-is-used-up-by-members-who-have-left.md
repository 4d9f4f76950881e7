# A small pool is used up by members who have left

**Open.**

**Found by** an independent test of features in company. A small pool whose members come and go soon takes hardly any new one, though nearly all its addresses are unused.

**How it shows.** No fault. A class has a pool of four addresses, and one member. A portal adds eight more subscribers in turn, and removes each before the next, so the class never has over two. None of them sends a packet.

- Expected: Each is taken.
- Got: From the fourth on, 422: "add 1 new addresses to it". Three of the four addresses serve nobody, and have never had a port in use.

**Cause**, by reading. `Plan::allot_pools` in keel-functions/src/plan/allotment.rs deals a spare address to the shard of each new member, in `nat.added`. Nothing takes it back when the member leaves, and not even an address that has been retired and released can go to another shard.

**Test.** `api-small-pool-is-used-up-by-members-who-have-left`, which is expected to fail, in `open-bugs/cases`.

**Why it is not mended.** Either the address or the new member has to change shard. Neither was built.

| Option | What stands in the way |
|---|---|
| Deal an idle address to another shard | `keel who` finds an address's log by the shard that it has today (`block_log/block.rs`), and proves by that shard's count that nothing is missing. It would then prove that nobody had a port that somebody had. The policy would need each address's history, and every search would have to span it |
| The same, only for an address that has never had a port | No node knows that after a restart, and it would not help a member that has sent anything |
| Pin the member to a shard that has an idle address | That ends its flows, so it needs `--rejudge`, which the API does not have. The pin would stay for good, since a way back ends them again |
