# Dormant flows ignore the limit on resting ports

**Mended** for records. **Open** for ports, blocks and entries, which sleepers still keep for a whole rest.

- **Found by** an independent test of full tables.
- **How it showed.** With `nat.resting_limit`, one kill got 23% of new flows refused for a timeout, in a table that was 56% live.
- **Cause.** While flows sleep no port begins to rest, so the count stayed under the limit, and every sleeper had to sit out a whole rest.
- **Fix.** A flow that lacks a record, and finds no sleeper that would free one, ends a few sleepers so that their ports rest, if there are enough of them to reach the limit. The others then give way at once. To count sleepers as resting would have been simpler, but would cut rests short while the limit is not reached.
- **A fix that failed.** The first did so for every need. [One home at its `block_limit`](full-one-homes-block-limit-ends-its-neighbours-dormant-flows.md) then ended all its neighbours' sleepers.
- **Test.** `open_bug_sleepers_keep_no_more_ports_for_a_rest_than_the_limit_on_resting_ones`, and `no_more_sleepers_keep_their_room_for_a_rest_than_the_limit_on_resting_ports`.
- **Cost.** With that setting and a full table, up to the limit of sleepers end although that frees nothing.
