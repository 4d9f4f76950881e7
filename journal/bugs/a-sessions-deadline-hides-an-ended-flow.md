# A session's deadline hides an ended flow

**Fixed.** The test of all settings together found it at seed 24, with faults.

A flow with several former connections is ended by giving it a deadline of `MAX_SPAN` ago, and a session's record had one of `MAX_SPAN` ahead. Those are just over half the clock apart, so the timers took the session's for the earlier, and replaced their group's alarm with it.
The flow passed nothing, but kept its record and its port until its group rang again.

A session now lasts for a week, and a check at compile time keeps it an hour short of the span.
