# security-icmp-allowance-shared

## How it showed

One subscriber's peer, with 2,000 packets a second whose TTL ran out, stopped "fragmentation needed" for everybody on that external address.

## Cause

The allowance was picked by a fixed hash of the pool's address, and all kinds of error drew on it.

## Fix

It is picked by the flow's subscriber, with a secret hash, from each of two rows of 128, and an error is withheld only if both are spent. "Fragmentation needed" about a live flow has rows of its own, and so has that about other packets.
The secret is each worker's, and does not change while it runs: one subscriber in 16,384 shares a flooder's allowances, and nobody can choose which.

## Test

`icmp_errors::a_flood_uses_up_nobody_elses_errors_nor_those_that_tell_the_mtu`, which failed on the old code. The first case says `mended`.

## Cost

A flood that is spread over many subscribers can draw more errors than before: at most 25,600 a second of each kind, on each side of a shard, and never more than one for each packet.

## Independent check

The code was read against this account, and the first case run again. It says `mended`, and nothing was found. No existing test was changed.
