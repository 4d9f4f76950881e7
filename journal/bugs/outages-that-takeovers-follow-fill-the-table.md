# Outages that takeovers follow fill the table

**Mended** from format 17. [0470](../0470-room-for-the-time-that-faults-give-back.md) has the figures, and found it.

- **How it showed.** If a takeover followed each of many outages, no idle flow ended, and new flows were refused.
- **Cause.** An owner pays an outage by a walk through its table. One that took over before the notes said that the walk was over paid again, and dated the outage until then.
- **Fix.** The notes are in the log, with each debt's own end and the walk's place, and are written after each step ([0520](../0520-faults-by-their-own-records.md)).
- **Weighed before.** A new owner that does not pay would end flows early. A bit in the record for the debt's parity fails with 16 debts at once. The walk's place did not fit the 255 bytes that the notes had beside the log.
- **Tests.** `outages_that_takeovers_follow_fill_no_table`, which was expected to fail, and `outages::a_new_owner_goes_on_with_the_walk_and_pays_no_flow_twice`.
- **Cost.** One small batch for each 128 records of a walk.
