# icmpv6-error-with-an-inside-source-comes-in

## How it showed

Found by an independent test against the RFCs. An ICMPv6 error from outside with a subscriber's source was delivered, if it quoted a live flow.

## Cause

The check on sources saw the quoted far end, and never the error's sender. It was the same in IPv4, and for Keel's own addresses from either side.

## Fix

`sender_of_error` judges the sender of every error, as [docs/features/firewall.md](../../docs/features/firewall.md) lists.

To drop every IPv4 error with a subscriber's source would be wrong. Transit networks number their routers from 10.0.0.0/8 and 100.64.0.0/10 too, and path MTU discovery would fail. So a router's advice from such an address still passes.

## Test

`guards` has every check for seven kinds of subscriber, whole, parked, in fragments and in a tunnel. `senders_of_errors` is this one.

## Cost

An outside router that is numbered within `ipv6.prefixes` or the pool is no longer heard.
