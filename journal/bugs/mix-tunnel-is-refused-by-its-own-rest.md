# mix-tunnel-is-refused-by-its-own-rest

## How it showed

Found by an independent test of features in combination. A tunnel that could not inherit its resting port was `drop_tunnel_taken` for all of `nat.port_rest_s`.

## Cause

Any record with that address and far end refused it, whoever's it was.

## Fix

The same host's record gives up the address and the far end to the new tunnel, and rests on as a bare port.

## Test

`tunnels::a_tunnel_is_not_kept_from_its_far_end_by_its_own_rest`.

## Cost

None.
