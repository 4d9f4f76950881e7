# core-lb-stalled-shards-fail-healthy-backends

## How it showed

An independent test of the core killed two of the load balancer's four nodes, and etcd's majority with them. The shards that still served sent new connections to a dead backend, though two were sound.

## Cause

Every owned shard had its turn at a tick, stalled or not. A stalled shard's probes never leave, and counted as failed. After three such turns all backends were down, and so all were used.

## Fix

Only shards that commit take turns, as `Function::tick` had said. The probes of one turn can still be lost as a stall begins, which is one failed check.

## Test

`a_shard_whose_backup_is_gone_has_no_turn_until_it_commits_again` in `keel-node`.

## Cost

None.
