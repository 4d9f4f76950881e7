# Several collectors

## The problem

A carrier sends its logs to an archive and to a SIEM, in different formats. A node had one `log.collector`, and its progress is part of each event's record and of each segment's header.

| Option | Verdict |
|---|---|
| A bit for each collector in the event's record | Every collector would get the first one's guarantees, and each event once. But a dead one would fill the shards' backlog and the arrears, all nodes would have to agree on the list, and the stand-in, the spool and the segments' cursors would each be multiplied |
| One replicated cursor for each shard and collector | It needs an owner to read its shard's history from other nodes' disks |
| Each node sends its own disk, by a cursor of its own | Chosen. The log of accounts already worked so, and its exporter became the general one. No message between nodes and no record changes |

The price is that such a collector gets each event twice. For flows, letting only a segment's sender send it would halve that, but its twin would then need the cursor, which has no room in the header.

A block's event is filed under its own hour, however long it has waited for a disk. So the last two hours are looked at four times a second, and the last 24 once a minute.

By default a further collector gets only blocks: flows name destinations, and accounts people.
