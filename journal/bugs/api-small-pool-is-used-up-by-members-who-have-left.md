# A small pool is used up by members who have left

**Open.**

**Found by** an independent test of features in company. A small pool whose members come and go soon takes hardly any new one, though nearly all its addresses are unused.

**How it shows.** No fault. A class has a pool of four addresses, and one member. A portal adds eight more subscribers in turn, and removes each before the next, so the class never has over two. None of them sends a packet.

- Expected: Each is taken.
- Got: From the fourth on, 422: "add 1 new addresses to it". Three of the four addresses serve nobody, and have never had a port in use.

**Cause**, by reading. `Plan::allot_pools` in keel-functions/src/plan/allotment.rs deals a spare address to the shard of each new member, in `nat.added`. Nothing takes it back when the member leaves, and not even an address that has been retired and released can go to another shard.

**Test.** `api-small-pool-is-used-up-by-members-who-have-left`, which is expected to fail, in `open-bugs/cases`.
