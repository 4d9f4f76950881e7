# ds-lite-ping-to-the-aftr-leaves-for-the-internet

## How it showed

Found by an independent test against the RFCs. A home's ping to 192.0.0.1 took a port and went to the outside router.

## Cause

`Plan::is_stranger` knew only the AFTR's IPv6 address.

## Fix

With DS-Lite, nothing in 192.0.0.0/29 is a far end, for any subscriber or from outside. The ping is dropped, and not answered.

## Test

`guards::destinations_from_inside` and `sources_from_outside`.

## Cost

With DS-Lite, a far end in 192.0.0.0/8 takes the slower check that those near the pool do.
