# cluster-dead-zone-named-as-backup

## How it showed

As the lead "a zone's loss costs 318 to 728 ms", on 48 machines in six zones. On the clock of `keel-cluster`'s tests, with 48 nodes and the timeout at 150 ms, the map was rid of one dead zone of six within 180 ms, so **that run's figures were not
reproduced**, and no timer explains them. [Its own guess](../0044-forty-eight-machines.md#a-zone-is-not-eight-single-failures) is the network's queues, filled by the new copies, which one machine cannot test. With two zones it took 232 ms and two failovers.

## Cause

A node misses its partners after the timeout, and other peers up to two turns later. Meanwhile it chose those as new backups, since they were in the other zone, and the shard stalled until they were missed too.

## Fix

A peer that fell silent along with a lost one, and has missed its turn, is not chosen (`Opinions::is_missing`).

## Test

`mass_failure::a_dead_zone_of_a_large_cluster_is_replaced_in_one_failover` in `keel-cluster`, which was seen to fail with the fix switched off.

## Cost

In a cluster of over nine, a live peer whose one heartbeat is lost just then is passed over, and the shard is moved to it afterwards.
