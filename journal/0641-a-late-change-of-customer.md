# A late change of customer

## The problem

A message that says that an address changed hands a while ago must end the last customer's flows, and none of the next one's. It went by each flow's deadline, so a remote endpoint that kept sending kept the flow.
That is the very traffic that the next customer must not get. One retry of a BNG is enough to make a Stop late.

## Options

Only the last two were built, and they are used together.

| Option | Verdict |
|---|---|
| End whatever was opened before the change | The next customer may have sent between the same ends, as IPsec and WireGuard do, and the manual promises to leave that flow |
| Send the time of opening with each record of a new copy | Exact for fills, but batches that a backup catches up on, and resizes, would each need a way too. It changes the sizes that the log is built on |
| Note every outbound packet's time | TCP's record has no room, and each datagram would log a further word |
| End a connection whose server has unacknowledged data | A live download has, and a server that sends only keepalives has not |
| **Not TCP: note the subscriber's packets, at most twice a second** | The record has the room. It is replicated, and no timeout or outage bears on it |
| **TCP: go by age, and let a copy note when it got a record** | No host can go on with another's connection. A copy that was filled before the change knows that the connection is older |

A record that is used again for a new connection now gets a new age, on the owner and the backups. Before, it kept the old one.

These rules are a new kind of `FormerFlows`, for when a customer has surely left. Where an older session may be a dead line, the present customer may be watching a stream, so there both ends must still have been silent.

## What is left

A TCP connection on a copy that was made after the change still goes by its deadline. That takes a new replica, and a takeover by it, between the change and the message.
A change of `flows.max` in that time does the same, since the new table gives every record one date.
So does any other flow that opened before the cluster had sessions or format 17. Both end with the next prompt Start.

`former_timeouts` stays, for those and for the dead line. The deadline is all that says when *either* end last sent.
