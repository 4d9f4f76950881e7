# A large table makes RADIUS seconds late

**Mended.**

**Found by** an independent test of accounting: with 1.7 million flows on each node and 20 changes of customer a second, answers took up to 15 s, and half of the next customers lost a flow.

**Cause.** Each batch walked the whole table of each shard that it touched, one walk at a time, with a sleep after every 4,096 records.

**Fix.** Every copy lists its records by subscriber, and a handover reads only that list. [The design](../0531-a-change-of-customer.md) has the options.

**Test.** `a_handover_reads_only_about_as_many_records_as_its_subscriber_has`.

**Cost.** 12.25 bytes for each slot of a cluster that has `subscribers.max_sessions`, and two links as a flow opens and ends. Other clusters pay a test of one word.
