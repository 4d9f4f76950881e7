# packets-revived-connections-exceed-the-flow-limit

## How it showed

Found by an independent test of packets. A subscriber followed each handshake with an RST that its server never got, and later went on with them all. It had 40 established connections at a `flow_limit` of 10.

## Cause

The quota was looked at only where a flow opens. But a closed record becomes live in four more ways: an RST is taken back, data out of order disproves a FIN, a segment resumes a former connection, or the record times out and falls back to one.

## Fix

The first three meet in one place, which compares the record before and after. The segment is dropped as `drop_quota` and changes nothing, so the connection goes on when there is room. The fast path declines such a segment.
In the fourth, the record stays closed for another timeout, shut to the outside, and so keeps the former connection's port. A flow from outside is held to the outside's quota, where the fall-back had used the subscriber's own.

That alone would have opened a hole. A blind forger's RST in the window frees the place, the subscriber's next flow takes it, and the challenge is then dropped: a quiet connection is lost.
So a provisional RST from outside no longer frees the place.

| Option | Why not |
|---|---|
| Pass the segment, and leave the record closed | The connection works, so the limit would hold in name only |
| Refuse only after the subscriber's own RSTs | A server that plays along could send them |
| Keep the place through any provisional RST | A subscriber that aborts after a loss should get its place back at once, and a test says so |

## Test

In `tcp_resets`: `connections_whose_rsts_are_taken_back_…`, `a_connection_that_goes_on_after_its_end_…` and `an_rst_from_outside_that_may_be_forged_…`. And `tcp_former::one_that_is_not_shut_waits_…`.

## Cost

A connection that a server aborts with an inexact RST, which draws no challenge, counts as live for `tcp_transitory_s` more. Segments that are not routine take one more test on the fast path.
Two ends that both play along can still pass data on a closed record without reviving it. That is bounded by `closed_limit`, and has the short timeout.
