# nat-forged-rst-ends-quiet-flow

## How it showed
One forged RST inside the window, which the subscriber challenged, gave a quiet connection `timeouts.tcp_transitory_s`. Its next
message was dropped.

## Cause
Any RST in the window was believed until its supposed sender spoke again, and a real server does not answer a challenge.

## Fix
To let the challenge undo the RST would not do: an RST behind the window draws none, Linux limits their rate, and one may be lost.
So the burden of proof is reversed (`tcp/ending.rs`, in place of `tcp/reset.rs`). An RST from either side still passes anywhere in the
window, but is believed only at one of two numbers:

- The sender's `end`, unless that was reached by a jump and has not been acknowledged (`GAP`). Otherwise a forger could first move `end`
  with a bare acknowledgement, which both ends ignore too.
- The number that the receiver acknowledged after an inexact RST. An end that has really gone answers the challenge with that. The record
  has no room for it, so the sender's `limit` is raised to that number plus the receiver's largest window, and it is read back from there.

A FIN is weighed likewise: one behind `end` is ignored, and one beyond a gap counts once it is acknowledged. An inexact RST no longer moves
`end` or enlarges the largest window, as it did.

## Test
`tcp_ignored::an_inexact_rst_does_not_end_a_quiet_connection_whether_or_not_it_is_challenged`,
`a_forger_cannot_make_its_rst_exact_by_moving_the_end_first`, `no_rst_but_the_exact_one_ends_a_connection_whose_window_has_shrunk` and
`an_rst_at_the_end_of_data_that_was_lost_is_undone_by_its_retransmission`. Each was seen to fail without the fix. The case says `mended`.

Five tests in `tcp_close` expected an inexact RST to be believed. Three now go on to the exact RST that the end which has gone would send, one uses exact
numbers, and one expects `established` after the challenge. `keel-load` no longer takes a flow that ended out of order as the model for a
packet of an expired flow, since its hosts answer no challenge.

## Cost
- If a true RST is inexact, and the challenge or its answer is lost or never sent, the flow holds its port for `timeouts.tcp_s`, and counts as live.
- After an RST in the window, the limit is that of the largest window and not the latest. Whoever sent it had found the window already.
- Segments take a slower path between a gap and its acknowledgement.
- With the fixes for reuse, Harborline's average packet takes 2,159 instructions against the record of 2,122. A TCP packet of a live flow takes 1,462
  against 1,425, and a close by FIN 6,434 against 5,990.
- The record is as large as before, but five of its flags mean other things, so nodes from before and after must not be mixed.

## Independent check
`tcp_forger::` has two honest ends and a forger who knows the windows, with takeovers and parking, and compares the backup's record after each step. It failed, and after the fixes passed 30,000 seeds. It and reading found
[`nat-straddling-data-makes-rst-exact`](nat-straddling-data-makes-rst-exact.md) and [`nat-forged-segments-walk-the-window`](nat-forged-segments-walk-the-window.md). The case says `mended`.

The five tests in `tcp_close` were rightly changed: each demanded belief in an RST that the tracker cannot tell from a forged one. `keel-load` had become laxer than it need be, since it also left out
flows that were closed by FINs after disorder. It now leaves out only those that were reset after disorder.

One forged segment in the window, ahead of `end`, can keep the true FIN or RST from being believed, so that the flow waits for `timeouts.tcp_s`. Whoever can send it could always prolong the flow.
