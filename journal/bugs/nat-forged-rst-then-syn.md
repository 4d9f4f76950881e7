# nat-forged-rst-then-syn

## How it showed
Where the outside may open flows, a forged RST behind the window and then any SYN cut a busy connection for good. Both ends ignored both.

## Cause
The RST made the connection count as ended, and any admitted SYN replaced one that had ended.

## Fix
Each half is gone. An inexact RST is not believed ([`nat-forged-rst-ends-quiet-flow`](nat-forged-rst-ends-quiet-flow.md)). And a SYN from outside
replaces an answered connection only if the inside has reset that, or answers it ([`nat-inbound-reuse-hangs`](nat-inbound-reuse-hangs.md)). Two FINs are
not enough, since the last data may still have to be sent again.

## Test
`tcp_ignored::an_rst_and_a_syn_from_outside_do_not_replace_a_connection` and `a_syn_from_outside_does_not_cut_off_the_last_retransmission`.
Each was seen to fail without the fix. The case says `mended`.

## Cost
None beyond that of the two fixes.

## Independent check
The search in [`nat-forged-rst-ends-quiet-flow`](nat-forged-rst-ends-quiet-flow.md) mixes forged SYNs, with and without data, among the RSTs, in either end's name. Once its findings were mended,
none replaced or hindered a connection. The case says `mended`. No test was changed for this bug.
