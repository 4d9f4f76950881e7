# Dormant flows shut callers out

**Mended.**

- **Found by** an independent test of the core under faults.
- **What was seen.** After one kill, most flows from outside were refused for a timeout, in a table that was half full of live flows. While a zone was down, that had no end.
- **Cause.** The outside's share is of the room that subscribers leave, and sleepers counted as using it. They gave way only until an eighth of the table was free, so the share fell to a 24th.
- **Fix.** Sleepers' records count as free for that share, while over an eighth of the table really is. Below that they give way, as before.
- **Test.** `sleep::sleepers_take_nothing_from_the_share_of_callers`.
- **Cost.** While sleepers' ports still rest, callers can take more of the table than resting ports would have left them, but none of its last eighth.
- **The share of subscribers' entries** had the same fault: 84 callers got in for 500. Every copy now counts the subscribers that have only sleepers, and their entries are free in the same way. The test is `sleep::nor_do_the_entries_of_subscribers_that_have_only_sleepers`. It costs a comparison when a flow opens or ends.
