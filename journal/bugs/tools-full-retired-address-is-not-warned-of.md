# tools-full-retired-address-is-not-warned-of

## How it showed

Found by an independent test of the commands. A subscriber on a retired address was refused as `drop_pool_full`, with no warning, and `keel_pool_fullest_ratio` was near 0.

## Cause

The fullest address was sought only among those that are given out. But subscribers stay on a retired one, new flows included.

## Fix

It is sought among the retired ones too, unless they are excluded. They still add nothing to a pool's blocks.

## Test

`retired::a_retired_address_can_be_the_fullest_unless_it_is_excluded`.

## Cost

A status goes through a shard's addresses once more for each pool.
