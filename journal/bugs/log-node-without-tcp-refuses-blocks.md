# log-node-without-tcp-refuses-blocks

## How it showed
One of four nodes lost all TCP. Once their backlog was full its shards gave no more blocks: 29 of the last 40 new subscribers got through.

## Cause
Events went to the second disk, and to the collector, by TCP alone. The node forwards and sends its heartbeats, so nobody replaces it, and it cannot write a handover to etcd.

## Fix
The log also has the path that any node which keeps its shards must have: sealed datagrams between the heartbeats' sockets (`block_log/courier.rs`, `errands.rs`).
- A peer that does not answer by TCP is asked in that way to store the batch, and answers when it has synced it. TCP is tried again after 30 s. The rule of two disks is as it was.
- A node without a connection to the collector gives its events to a peer whose own connection works (`stand_in.rs`). That delivers them as it does its own, and only then has them confirmed.
  This also covers a node that has lost only its path to the collector. A peer that has trouble itself refuses, so an outage of the collector sends nothing round.

To have the backups take over was not tried: each of the node's shards would have a failover for a fault that stops no packet, and a dead collector would make every node unfit.

## Test
`keel-lab` `block_log::the_shard_of_a_node_without_tcp_goes_on_giving_blocks`, which needs both parts. It was not run against the earlier programs; the first case was, and failed. In `keel`, `block_log::courier_tests` has a second disk through lost datagrams, a disk that refuses, and a delivery by a peer.

The first case says `mended`, 40 of 40. With a collector whose connection was cut in the middle, and `log.backlog` at 1,600, all of 1,800 new subscribers in a minute got a block, and the collector had every one.
An earlier run of that, with four labs on four CPUs, counted 8 failovers and lost packets in its first 20 s. Its collector lacked nothing either.

## Cost
Two more kinds of message between nodes (`FORMAT` 11), which the pulse thread sends 16 at a time, and one more thread. A peer that has just died holds up a batch for 0.4 s more.
Without TCP, a batch waits 3 s once in 30 s. A connection to the collector that falls silent still takes 20 s to be given up, and a backlog that is shorter than about 35 s fills meanwhile.
Such a node's files are neither scrubbed nor searched, and its calendar is not compared. Nothing changes for a packet.

## Independent check
Its three tests in `courier_tests` each fail with their part taken out: the second disk by datagrams, the disk's refusal, and the delivery by a peer. The lab test was not run without the fix.
Read and found sound: 16 of the longest events or checkpoints take about 800 bytes; an answer counts only from the run that was asked; a borrowed event is not lent on; a confirmation that comes after its shard has moved does nothing.

Two weaknesses were found by reading, and are mended. An errand that was repeated while a slow disk worked on it was done again, so its lines were written up to four times. And a lost datagram to the second disk was sent again only after 750 ms.
Neither has a test of its own. The silent connection has been mended too: [log-ipfix-silent-connection](log-ipfix-silent-connection.md).
