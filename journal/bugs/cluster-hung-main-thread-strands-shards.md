# cluster-hung-main-thread-strands-shards

## How it showed

In the audit's `partner_of_frozen_main_dies_at_once`, a partner died 1.5 s into the hang of a node's main thread. The shards that the two shared stalled until the thread ran again.

## Cause

There were two. Only a shard's holders wrote its failover, and the hung node could not; nor could one that was cut off from etcd. And after 2 s the hung node had itself replaced, even if it had a shard's only complete copy.

## Fix

A node that does not reach etcd puts its failovers into a heartbeat, and a peer that does passes them on (`keel-cluster/src/control/delegation.rs`). The holder still decides, and the write is the same compare-and-swap,
which was already safe to send at any later time. The node learns the outcome from heartbeats. A thread of its own for the writes was not chosen, since that one could hang as well.

The node cannot be spared while it owns a shard with no complete backup in reach, or has a copy of one whose owner is silent. If it has had itself replaced already, it comes back for as long as that lasts.

## Test

In `keel-cluster`'s `mass_failure`: `a_node_that_cannot_write_has_others_write_its_failovers`, which was the expected failure; `a_node_that_is_cut_off_from_etcd_replaces_its_partner_in_time`;
and `a_node_that_may_have_the_last_complete_copy_cannot_be_spared`. All three were seen to fail with the fix switched off. On a lab, `slow_worker::a_node_whose_main_thread_has_hung_outlives_its_partner`, which was not run without the fix.
The audit's episode, unchanged, was played three times on seed 615465217, with the death 0.7, 1.0 and 2.2 s into the hang. With none of the client's stalls excused, the outages were 370, 86 and 91 ms, where 3 s are allowed. On seed 847321801, with the death after 0.5 s, it was 542 ms.

## Cost

- **Availability.** The hang is noticed after 1 s, so a partner that dies at its start stalls the shared shards for that long. That was [mended later](daemon-hung-main-thread-delays-failover.md). A node passes on at most 48 failovers for each retry, which is every 12 to 20 ms.
  A hung node that was replaced has a stale map, so it comes back for a moment when a former partner dies, until it has caught up.
- **Format.** A heartbeat has one more byte, and one with failovers may go in pieces (format 12). Nothing for a packet.

## Independent check

No wrong entry was found, by reading. The peer passes on the holder's own compare-and-swap, under the same check of etcd's identity, so a stale one is only a late write. A node that has been replaced or declared gone is not heard at all.
The lab test passed six times in six, with varied workers and timers, and failed with both parts of the fix switched off.

The pace is lower than the retries allow, since the node asks for no more until heartbeats have brought its map level. Of three nodes with 512 shards, one that could not write took 0.4 to 0.85 s to replace its partner, from when it knew that.
