# security-long-hand-offs-are-fragments

## How it showed

This was a lead. With `cluster.mtu = 1500`, a packet of over 1,436 bytes was handed off in IP fragments, before any check. Anyone can send such packets. Each took a system call of its own, and all were lost while a stranger kept the kernel's memory for fragments full. With `path.mtu = 1500` that was every full-size packet.

## Cause

A message that no datagram could take was sent in one that was too long, and left to the kernel. So was a long heartbeat.

## Fix

Such a message goes in sealed pieces, in the same trains as all else (`keel/src/link/pieces.rs`). In a run of them, each begins in the datagram where the last ended.

## Test

`pieces::no_datagram_exceeds_the_mtu_and_every_message_arrives_whole_and_in_order` in `keel`, and the lab's `forged_errors::no_forged_error_and_no_size_of_packet_makes_fragments_between_nodes`. Both were seen to fail without the fix. Two more tests in `pieces::` cover padding, loss and reordering.

## Cost

The format between nodes is now 10. A message is lost if the network reorders its pieces, which IP fragments survived. Each datagram that is read is checked for a mark of two bytes, and a long message is copied three more times. [daemon-one-subscriber-evicts-nodes](daemon-one-subscriber-evicts-nodes.md) has the instruction counts.

## Independent check

Four nodes with two workers each carried packets of 1,408 to 1,500 bytes both ways, and every byte of each was checked at its end. In each of seven settings 6,000 were sent. **None was damaged or reached the wrong
subscriber**, and no node made an IP fragment. With 3% of datagrams lost, 4% of packets were lost each way. None was lost in the others: no fault; one path shuffled and duplicated; a detour;
a `cluster.mtu` of 9,000, 1,500 and 1,280 in one cluster; the same with paths of the first node cut; and after a kill.

By reading: a train that is dropped as stale takes no sequence number, which could join the pieces of two messages if the deadline were renewed between two trains of one message. It is renewed only
when nothing waits. What a peer can leave unfinished is one message for each stream. A heartbeat in pieces was not seen on a lab. No existing test was changed, but for new fields in the rigs.
