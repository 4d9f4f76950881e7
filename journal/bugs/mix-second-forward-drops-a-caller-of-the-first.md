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
