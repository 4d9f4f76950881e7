# log-ipfix-dead-collector

## How it showed
The collector's server lost power within a second of receiving 200 events, which it had not stored yet. The nodes had nothing more to send, confirmed them, and never sent them again.

## Cause
That the connection had outlived an event by four seconds was only the lack of an error, and nothing probed it.

## Fix
That of [log-ipfix-slow-collector](log-ipfix-slow-collector.md): the collector must acknowledge bytes that were written four seconds after it had the event. If there is no event to send then, the node sends
the template again. An idle connection has TCP keepalives. The warning ends only with a delivery, so a collector that accepts connections and drops them stays warned of.

## Test
`block_log::delivery::tests::a_collector_that_falls_silent_within_its_time_has_not_got_the_event`, which failed with confirmation by the clock put back. The case says `mended`, with a warning meanwhile.

## Cost
The collector sees the template again, at most four times a second from a node, and only while events wait and no new one comes. RFC 7011 allows that. The warning ends about five seconds after the collector is back.

## Independent check
The case says `mended` on the merged code. A collector that dies with unread events is [log-ipfix-hung-collector](log-ipfix-hung-collector.md).
