# mix-second-forward-drops-a-caller-of-the-first

## How it showed

Found by an independent test of features in combination. A caller that had closed a connection to one forward was kept for 240 s from another to the same inside port.

## Cause

The closed connection had the new one's inside key.

## Fix

It gives way, once it can no longer live. One whose last FIN is unacknowledged, or whose RST is in doubt, still does not: a forged SYN could otherwise end it.

## Test

`forwards::a_caller_whose_connection_is_over_reaches_another_forward_to_the_same_port`.

## Cost

None.

## Later: a FIN that is not acknowledged

A connection now gives way once both FINs have passed and all data is acknowledged: `a_caller_whose_last_acknowledgement_was_lost_…`. A forged SYN could then cost it the repeat of a lost FIN.
Lengths are kept modulo 2,048, so the same goes for lost data of exactly such a length. With other data outstanding the caller waits for the subscriber's retransmission, and no longer.
That lost data, and [was undone](second-forward-loses-the-last-4096-bytes.md), so this is open again.

A doubted RST stays open. The two connections would have one inside key, so only one can be kept, and to prefer the new one would let a forged RST and a forged SYN end a live connection at once.

Both were [mended later](nat-callers-syn-has-no-record.md), by leaving that choice to the subscriber.
