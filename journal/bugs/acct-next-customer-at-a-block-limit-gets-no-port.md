# The next customer at a block limit gets no port

**Open.**

**Found by** an independent test of the latest fixes. The next customer can open no TCP connection for `nat.port_rest_s`, if the last one's closed connections had filled its `block_limit`.

**How it shows.** No fault. With `block_limit = 1`, Alice opens and cleanly closes 64 connections, and her session stops. Bob gets the address 3 s later, and opens 10.

- Expected: All of Bob's open.
- Got: None does, though the address has free blocks.

**Cause**, by reading. `put_away` (keel-functions/src/middlebox/handover.rs) sets Alice's ports aside, where `reclaim_port` cannot take them, but their blocks still count against the `block_limit` of the address, and so of Bob.

**Test.** `acct-next-customer-at-a-block-limit-gets-no-port`, which is expected to fail, in `open-bugs/cases`.
