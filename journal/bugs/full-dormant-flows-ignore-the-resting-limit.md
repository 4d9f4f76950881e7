# Dormant flows ignore the limit on resting ports

**Mended.**

- **Found by** an independent test of full tables.
- **How it showed.** With `nat.resting_limit`, one kill got 23% of new flows refused for a timeout, in a table that was 56% live.
- **Cause.** While flows sleep no port begins to rest, so the count stayed under the limit, and every sleeper had to sit out a whole rest.
- **Fix.** A flow that lacks room first ends a few sleepers so that their ports rest, if there are enough of them to reach the limit. The others then give way at once. To count sleepers as resting would have been simpler, but would cut rests short while the limit is not reached.
- **Test.** `no_more_sleepers_keep_their_room_for_a_rest_than_the_limit_on_resting_ports`.
- **Cost.** With that setting and too little room, up to the limit of sleepers end although that frees nothing.
