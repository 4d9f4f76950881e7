# tools-address-is-released-while-a-lost-shard-rests

## How it showed

An independent test of the tools retired a range with live flows, and restarted every node. `keel apply` released the range within seconds, though its ports were still to rest.

## Cause

The empty table of a shard that had lost its state passed for proof that nobody was on its addresses.

## Fix

An owner names no vacated address while its shard rests.

## Test

`lost_shards::a_retired_address_is_not_released_while_its_lost_shard_rests` in the lab.

## Cost

None.
