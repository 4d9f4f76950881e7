# `keel explain` is a millisecond ahead

**Fixed.** The test of all settings together found it, at seed 16, once it drew RADIUS messages.

From format 16 on, a transaction's time is rounded down to an even millisecond, and a rehearsal's was not. So at the edge of a rate limit or a deadline, `explain` could name another outcome than the packet had. Both now take the owner's one reading.
