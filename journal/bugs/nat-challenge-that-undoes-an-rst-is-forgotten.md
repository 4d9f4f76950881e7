# nat-challenge-that-undoes-an-rst-is-forgotten

## How it showed
In the check of the promises, with every link between nodes slow, a connection that had truly been reset kept the whole of `timeouts.tcp_s`. The server's last data was lost behind Keel, and its RST overtook an older segment.
The subscriber challenged that RST, and obeyed the one that answered.

## Cause
The first RST was believed. The older segment and the challenge then looked like data and its answer, and undid it. But only a doubted RST had its challenge remembered, so the RST at that number was taken for one more inexact one.

## Fix
An RST that is undone by an acknowledgement of less than was sent is doubted from then on, and that acknowledgement counts as its challenge (`ending::undo_false_rst`).
A forger gains nothing: any inexact RST already leads to the same state, and the next must still have the very number that the receiver has acknowledged.

## Test
`tcp_close::an_rst_that_answers_a_challenge_ends_a_connection_although_that_challenge_undid_the_first` has the record's order and numbers, and was seen to fail without the fix. The run on the lab was not repeated, since it met this order by chance.
`a_challenge_that_undid_an_rst_lets_no_other_end_a_connection_that_goes_on` tries the other numbers, and a subscriber that has got further. It passes with the fix and without.

## Cost
After such an undoing the connection's segments take the slower path until all is acknowledged. The path of other segments is unchanged, and was not counted again. No format changes.

## Independent check
**Held: a forger gains nothing.** The new branch is reached only after an RST has been believed, which takes an exact number, and the next RST needs one too.
24,000 random histories had a receiver that follows RFC 5961, loss and reordering, and a forger in either end's name. They reached the new state 4,039 times. A forger who knew only the window ended none of 12,000 connections.
One who had exact numbers left 64 of 4,481 surviving connections reset in Keel, the very same 64 as without the fix. The shortest of those were read: an exact RST had been lost behind Keel or overtaken, and no data followed.
