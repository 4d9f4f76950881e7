# nat-straddling-data-makes-rst-exact

## How it showed
An independent check of [`nat-forged-rst-ends-quiet-flow`](nat-forged-rst-ends-quiet-flow.md) forged data that began before the sender's `end` and ran past it, with
an acknowledgement so old that the receiver ignores it. An RST or a FIN at the new `end` then gave a quiet connection the short timeout. So did a forged FIN
beyond a gap, if true data ended on its number.

## Cause
Only a segment that began beyond `end` made a `GAP`, so a guess within one segment's length was as good as the exact number. And only data beyond a doubted FIN disproved it.

## Fix
Whatever moves `end` without beginning there makes a `GAP`. Data that has a doubted FIN's own number disproves that FIN.
That was too much: see [nat-rst-after-longer-retransmission](nat-rst-after-longer-retransmission.md), which narrows it to segments whose acknowledgement is too old.

## Test
`tcp_ignored::a_forger_cannot_make_its_rst_or_fin_exact_by_data_that_straddles_the_end`, `a_forged_fin_is_not_acknowledged_by_true_data_that_takes_its_number` and the
search `tcp_forger::`. Each was seen to fail without the fix.

## Cost
Retransmissions and keep-alives take the tracker's slower path. Segments in order are tested by one comparison, as before. A FIN that is first seen on a retransmission counts only once it is acknowledged.

With this and the other findings of that check, `keel-count` gives 2,219 for the average packet, 1,490 for a TCP packet and 6,757 for a close by FIN. The tree just before was not counted. An earlier one, at
`63c0ce4`, gave 2,204, and the record is 2,122.
