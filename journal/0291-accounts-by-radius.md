# Accounts, by RADIUS

## The problem

`keel who` stopped at the inside address, so a trial by an operator had to match FreeRADIUS's records by hand. After a Stop and a Start, the next account used the same block, which showed as one holding, and inherited the last one's flows.

## Where the messages are kept

| Option | Verdict |
|---|---|
| As records of the subscriber's shard, which become events as blocks do | They would be numbered, so a gap would show. But a name takes up to 253 bytes and a record has 64, each login would pass through a worker, and a gap in the numbers says nothing of a message that the BNG never sent |
| As the segments of flows | They are ordered by arrival, so a search would read every subscriber's |
| As further files of each hour, under numbers that no shard has | Chosen. The scrub, `keep_days` and `keel forget --folder` work on them unchanged. The client's own retry takes the place of the shard's memory, since it gets no answer before two disks have the line |

Sixteen files an hour are one round of syncs. With a million subscribers reported every 15 minutes, each has about 50 MB.

## What can be proved

A Start does not prove who had an address later: its Stop and the next Start may both be lost. A wrong guess was that an update's Acct-Session-Time proves the time since the session began. It does not, since a dual-stack session may get its IPv4 address later.
So an account is proved only between two messages that name the address. That rests on what is present, and so stays right whichever disks are missing.

For the same reason a block's exported event does not carry the account. The owner could only give the last one that it had heard of, and a repeat after a failover might give another. The messages are exported as events of their own.

Each of the two nodes with a line sends it, by a cursor in its own files. That costs the collector double, and needs no errand between nodes at all.

## Ending flows

A repeated Stop looks just like the first, unless the BNG dates it. Asking the disks for each would cost a search of every node. So a shard's holders remember two sessions of each subscriber, in a cache.

No index leads from a subscriber to its flows, and one would cost every flow's opening. A batch of Stops walks each shard that it touches once, 4,096 records a millisecond, and skips subscribers that have no record. Stops have a lane of their own, so that logins do not wait for that.

The answer comes after the flows have ended. Answering first was simpler, but an address that is used again at once would lose its new customer's first flows.

## nfdump

With a time only in field 323, nfdump 1.7.1 dates a record 1970, and `-t` finds nothing. With 152 it finds it, and with 153 too it shows an end. NetFlow's records have both, and IPFIX's are unchanged.
