# security-arp-behind-a-packet

## How it showed

Trains of one IPv4 frame and 127 ARP requests in a router's name silenced a node, ended its BFD sessions and had it failed over.

## Cause

The kernel sorts a train by its first frame, so these went to a worker. That passed every request on to the pulse thread, which emptied the worker's queue in a loop that never ended.

## Fix

A worker passes on 4 such frames in 5 ms (`wire/link_frame_limit.rs`). BFD with a session's discriminator is exempt, so the flood cannot crowd it out. The pulse thread takes no more from a worker than was waiting when it began.

## Test

`of_a_flood_behind_a_packet_only_the_sessions_own_bfd_is_sure_to_reach_the_pulse_thread` in `keel`, which was seen to fail without the limit. The bound on the pulse thread's loop has no test of its own. The first case says mended: no session lost, and no failover.

## Cost

None for subscribers' packets.

## Independent check

The case says mended on the merged code. BFD that names a session is not limited, so the fix rests on that secret, which `security-discriminator-given-away` can still reveal on AF_XDP.
Existing tests gained only the new field of `NextHop`.
