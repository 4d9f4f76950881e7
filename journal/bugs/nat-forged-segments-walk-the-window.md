# nat-forged-segments-walk-the-window

## How it showed
A forger who had found the window sent SYN-ACKs with data, each beginning within the last. Or it sent bare FINs, each one number further. The ends ignore both. Keel's
window moved with them, until it passed segments far beyond the true window and dropped the true ones for good. This is older than the other fixes to the tracker.

## Cause
Both kinds of segment were bounded by `end`, and moved it. Nothing tied them to the `limit` that the receiver had given.

## Fix
A repeated SYN-ACK moves `end` only if it begins within the limit. A second FIN that would move `end` is dropped if it lies past the limit.

## Test
`tcp_ignored::forged_syn_acks_cannot_walk_the_window_away_from_the_true_numbers` and `forged_fins_cannot_walk_the_window_away_from_the_true_numbers`. Each was seen to fail without the fix.

`tcp_windows::data_on_repeated_syn_acks_does_not_open_the_window` expected the third step of such a walk to pass, and now expects it dropped. Its last assertion stands.
`data_on_repeated_syns_does_not_open_the_window` reaches the old state by SYNs in a handshake, which can still move `end`.

## Cost
None that was seen.
