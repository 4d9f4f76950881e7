# nat-forward-reaches-a-router

## How it showed

Found by an independent test of the NAT. A forward to an inside router that is numbered among the subscribers let the Internet reach it.

## Cause

The packet's destination was checked, and not the end that it is translated to.

## Fix

That end is checked, for forwards and open ports alike. To refuse the forward in `keel apply` would not do, since a router can be added later.

## Test

`infrastructure::neither_a_forward_nor_an_open_port_leads_to_a_router`.

## Cost

None.
