# Lost notes let expired flows in

**Mended** from format 17.

- **Found by** [the simulator](lost-notes-make-up-an-outage.md), and shown on real processes by an independent test of faults.
- **How it showed.** With some twenty small datagrams lost before a drain, every idle flow of the shard let its far end in for another timeout.
- **Cause.** Nothing acknowledged the owner's notes, and an heir took the time since the last that it had got for an outage.
- **Fix.** The notes are changes in the log, and begin each epoch ([0520](../0520-faults-by-their-own-records.md)).
- **Test.** `outages::no_loss_of_messages_beside_the_log_makes_up_an_outage`.
- **Cost.** An idle shard has four batches and acknowledgements a second, where it had two and four notes. A handover waits for one more batch.
