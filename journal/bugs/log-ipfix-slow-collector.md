# log-ipfix-slow-collector

## How it showed
A collector read more slowly than a burst made events. They were confirmed while they were still in the node's own socket, and one crash of the node lost thousands.

## Cause
An event was confirmed four seconds after it was written, unless the connection had failed. That relied on `TCP_USER_TIMEOUT`, whose timer starts again with every byte that the collector takes.

## Fix
Neither time nor the lack of an error counts any more (`block_log/delivery.rs`). The collector's four seconds begin when its TCP has acknowledged the event's last byte, which `SIOCOUTQ` tells.
The event is confirmed when it has also acknowledged bytes that were written after those four seconds.

Events now wait longer for a slow collector, so four things keep it from falling further behind. A repeat of an event that is on its way is not sent. The socket's buffer is small, and
events are confirmed message by message. The connection is given up after 20 s without an acknowledgement: with the 2 s of before, the case's collector was cut off while its window was shut, and had to begin again.
`keel status` warns when a write has waited for 2 s.

What the collector's server has acknowledged and its program has not read is beyond any sender's knowledge. It counts towards the four seconds, as docs/logging.md says.

## Test
`block_log::collector::tests::events_that_are_still_in_the_nodes_socket_are_not_confirmed`, on a real socket, and `block_log::delivery::tests::the_collectors_time_runs_from_when_it_has_the_last_byte`.
Both failed with confirmation by the clock put back. The case says `mended`: 62,600 events were still in the backlog at the crash, and the collector lacks none.

## Cost
A collector that is too slow now fills `log.backlog`, and so stops new blocks, where it used to lose events. An event stays about half a second longer in the backlog. Nothing changes for a packet.

## Independent check
The case says `mended` on the merged code. The count of acknowledged bytes, the probes and the end of the warning were read, and nothing was found there.
But what a hung collector's kernel acknowledges was lost with it, and that is not wholly beyond a sender's knowledge: see [log-ipfix-hung-collector](log-ipfix-hung-collector.md).
