# A planned move forgets a short fault

- **Found by** `together`, once its failovers were faults: 5 of 200 stories.
- **How it showed.** A flow that was live in a fault expired at its timeout, where it should have slept. If its keepalive was lost in that fault, it lost its mapping.
- **Cause.** The owner tells its copies of faults every 250 ms, and a planned handover takes the time since to have had none.
- **Fix.** It tells of a new fault in the next millisecond.
- **Test.** `outages::so_does_one_whose_shard_is_handed_over_just_after_a_short_fault`.
- **Cost.** One more message to each copy for each fault.
