# log-ipfix-silent-connection

## How it showed
By reading: [log-node-without-tcp-refuses-blocks](log-node-without-tcp-refuses-blocks.md) admitted that a connection to the collector which fell silent held its events for 20 s, and a short `log.backlog` then refused new blocks.

## Cause
A node asked a peer to deliver only while it had no connection.

## Fix
It also does so while a write has waited for 2 s, which is when `keel status` warns. It lends the events that are on their way, and those that it has not written yet, even while it is stuck in a write.
Those that a peer takes before they are written are not written. Each is lent once for each time that its shard reports it. A peer whose own writes wait refuses, as before.

The connection is still given up only after 20 s. To do so sooner would cut off a slow collector ([log-ipfix-slow-collector](log-ipfix-slow-collector.md)), and have 300,000 events sent again for each short break.

## Test
`block_log::courier_tests::a_peer_delivers_while_a_silent_connection_is_not_yet_given_up`, with a filter on the collector's socket that drops everything. It was seen to fail with the lending turned off.
`block_log::delivery::tests::an_event_is_lent_once_for_each_report_and_is_then_not_written`.

## Cost
An event that was on its way can reach the collector twice, also when the collector is only slow on this connection. By arithmetic, one now waits about 11 s at most: 4 to settle, 2 to be missed, and the peer's own delivery. Nothing changes for a packet.

## Independent check
Borrowed events could keep a node from lending its own: [log-kept-file-repeats-and-slow-keeper](log-kept-file-repeats-and-slow-keeper.md). Nothing else was found. Its test takes about 7 of the 20 s that the connection lasts, four times out of four on a loaded machine.
