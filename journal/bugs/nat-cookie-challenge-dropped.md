# nat-cookie-challenge-dropped

## How it showed
It was a lead: with SYN cookies and heavy loss, 12 of 11,900 connections hung. The runs described in
[`nat-inbound-reuse-hangs`](nat-inbound-reuse-hangs.md), with `tcp_syncookies = 2`, show two kinds of hang.

| Opened from inside | Connections | The client's SYN is never accepted | The ends disagree |
|---|---|---|---|
| Control, with no Keel | 7,913 | 0 | 39 |
| Before | 4,537 | 4 | 10 |
| After | 3,903 | 0 | 10 |

Where the ends disagree, each is established, but in another connection, and they ignore each other. That is Linux's own, since it happens with no Keel between them.

## Cause
Keel saw the SYN-ACK, which was then lost. A late segment of the last connection passed for a cookie at the server, which took that connection up again. It
challenged each repeated SYN with the old numbers, and Keel dropped the challenge, because it allowed unknown numbers only before the first SYN-ACK.

## Fix
A repeated SYN is noted too. While it is, the other end's bare acknowledgement and the opener's RST pass with any numbers, and move no bound
(`Connection::track_stranger`). From outside they pass only if the inside has asked for them, by its SYN or by its own challenge.

## Test
`tcp_reuse::a_server_that_has_answered_may_still_challenge_the_syn_and_be_reset`, seen to fail without the fix.

## Cost
A forged bare acknowledgement reaches a subscriber whose last segment was a SYN. Before, it did so only until the first SYN-ACK.

## Independent check
The acknowledgements that this lets in also prolonged the flow, without end: see [`nat-pending-syn-never-lapses`](nat-pending-syn-never-lapses.md).
And the challenge was still dropped if the SYN's number lay within the record's open connection, which hung 1 of the 80,000 histories in [`nat-inbound-reuse-hangs`](nat-inbound-reuse-hangs.md).
It now passes once that SYN has come twice (`tcp_reuse::a_syn_with_a_number_of_the_open_connection_may_be_challenged_once_it_comes_again`, seen to fail without the fix).
