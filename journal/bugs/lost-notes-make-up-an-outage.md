# Lost notes make up an outage

**Mended.**

- **Found by** a fresh seed of the simulator, `2701110001594 --bad-path --copies 3`.
- **How it showed.** After a planned move, with no fault, a far end got in 1.5 s after its flow's timeout. The new owner had given every flow a whole timeout, for a stop as long as the shard's life, and `keel events` would have listed that.
- **Cause.** An owner sends its notes four times a second, and nothing acknowledges them. A new backup was filled and handed the shard within 13 ms, and had not got the one message. With no notes, the shard had last served at its birth.
- **Fix.** The notes are sent again when a backup becomes complete, and when the owner stops for a handover.
- **What was left.** If all three messages were lost, the same happened. From format 17 [the notes are in the log](core-lost-notes-let-expired-flows-in.md).
- **Tests.** `outages::a_new_backup_that_missed_its_first_notes_takes_over_with_no_outage` and `so_does_an_heir_that_missed_the_latest_ones`.
- **Cost.** Two small messages to each backup in an epoch.
