# A worker's stall looks like a step of the calendar

**Mended.**

**Found by** an independent reading of [an earlier fix](log-who-calendar-put-back.md). `keel who` answers `gap` around a stall of over half a second, though no event is missing.

**Cause.** A worker read the calendar once in a round, and its own clock at each step. After a stall the shard's clock had moved on and the calendar had not, so the log noted a step back, and then one forward.

**Fix.** Whenever the calendar's millisecond has changed, the worker measures how far it is ahead of its own clock, between two readings of that. The log dates each transaction by the worker's clock and that lead. To guard only the one reading would have left all the later steps of the round.

**Test.** `a_stall_after_the_worker_has_read_the_calendar_is_no_step`.

**Cost.** Three readings of a clock each millisecond, and a division for each block that is logged.
