# A prompt Stop that waited left a stream for good

**Mended.**

**Found by** an independent test of the latest fixes.

**How it showed.** An owner was paused for 6 s with a Stop in its socket. A server went on streaming to the address after that Stop, and after the next customer's Start.

**Cause.** Only the owner that opened a flow knew when, so the new one went by silence, and spared the stream. The session was still stored as having left no flows, so the Start spared it too.

**Fix.** A backup notes when flows open too, from the batches that are not yet committed. A copy that was filled later still has to go by silence. If that spares a flow, the handover says so, the session keeps its account, and the next prompt Start ends the rest. [The design](../0531-a-change-of-customer.md#backups-note-the-time-too) has what is left.

**Test.** `a_backup_that_takes_over_knows_whose_busy_flows_a_message_that_waited_ends` and `the_next_start_ends_what_a_stop_that_waited_could_not_place`.

**Cost.** A backup makes a comparison for each batch. That has not been counted in instructions. No format changes.
