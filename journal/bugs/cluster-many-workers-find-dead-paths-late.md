# cluster-many-workers-find-dead-paths-late

## How it showed

By an independent check of [the shorter heartbeat](cluster-full-heartbeat-overflows.md). A dead path is known by four rises of its sender's count, and paths take turns in the heartbeats.
Nodes with 12 and 13 workers have 156 pairs, which took eight heartbeats where they had taken five. By that count a dead path needed 320 ms to be found, and not 200. The simulator has too few workers to see it.

## Cause

Every heartbeat left room for a page of the map, though few carry one.

## Fix

A heartbeat reports on 48 paths, or on 18 if it carries entries. It goes on from where the last one ended.

## Test

`a_partner_with_many_workers_hears_of_each_path_often_enough_to_find_it_dead_in_time`, in `keel-cluster`, was seen to fail without the fix. It counts heartbeats: no dead path was timed with so many workers.
`a_heartbeat_with_every_list_full_fits_one_datagram` keeps its limit, and now tries both kinds of heartbeat and every turn. It had tried one turn, whose workers' numbers took one byte and not two.

## Cost

Between nodes with over 22 pairs of workers, heartbeats are longer. While one of them is told of the map by heartbeats, its paths' counts come less often. No format changes.
Over 288 pairs, which takes different numbers of workers, still need more than six heartbeats: [network.md](../../docs/operate/network.md) says so.
