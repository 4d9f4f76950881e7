# Outages that takeovers follow fill the table

**Open.** [0470](../0470-room-for-the-time-that-faults-give-back.md) has the figures.

An owner pays an outage by a walk through its table. One that takes over before the notes say that the walk is over pays again, since a record does not show whether it has been paid.
So each such outage gives an idle flow twice the time lost. If that is as long as from one outage to the next, no idle flow ends, though the shard serves for most of the time, and new flows are refused. No flow is lost.

| Weighed | Why not |
|---|---|
| The new owner does not pay | The flows that the walk had not reached would expire early |
| A bit in the record for the parity of the debt | Up to 16 debts are walked at once. Both copies would have to agree on their numbers through a takeover, and through the upgrade |
| The walk's position in the notes | It is right, and bounds the error by one note's age. But the notes have 255 bytes, already too few for large cuts, and would need a position for each debt |

Neither of the last two was built: an error in either loses flows, where this one only refuses them.

**Test.** `open_bug_outages_that_takeovers_follow_fill_no_table`.
