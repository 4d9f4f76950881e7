# A half-empty address ends dormant connections

**Open.**

**Found by** an independent test of the latest fixes. Dormant connections are ended for ports although nearly half of their address is free. Release 0.3.0 keeps them all.

**How it shows.** 34 homes fill one block each of an address's 64. The outside router is lost for 5 s, and their connections pass their timeout in that time. Ten homes try new connections into the outage.

- Expected: Those homes get further blocks, of which 30 are free, and all 272 connections go on afterwards.
- Got: Every new SYN ends one connection, though that was owed the outage's time. 80 are reset. Control: 16 homes, so that less than half of the address is ever taken.

**Cause**, by reading. keel-functions middlebox/giving_way.rs, `port_before_block`, takes any sleeper's port once half of an address's blocks are taken. It also takes those that are `Owed`, and those of a home that has but one block.

**Test.** `sleep-half-empty-address-ends-dormant-connections`, which is expected to fail, in `open-bugs/cases`.
