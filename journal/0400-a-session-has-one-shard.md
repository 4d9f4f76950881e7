# A session has one shard

## The problem

A fixed address moves its subscriber to another shard, and [its session stayed behind](bugs/a-session-stays-in-its-old-shard.md).

## Where the record is

Only the last was built. The others were given up on paper.

| Option | Verdict |
|---|---|
| `--rejudge` carries the record over | Messages come between the new policy and the carrying. The new shard cannot know that no other has a record still to send, so it would have to answer nothing until the whole `--rejudge` is finished, which may be half a minute after a kill |
| The message goes to the old shard and the new | After two moves there are two old ones, and the policy does not say which. Each would also judge the message by another history |
| A copy in the first shard, and one beside the flows | It keeps the ending of flows conditional on a local record. But the copies need versions, and with a layout for everybody `subscribers.max_sessions` must double |
| A shard by a hash of its own | Then the remote way is the only way, and well tried. But every login waits for two shards, and no record knows whether its subscriber has flows |
| **The shard that the subscriber would have without a fixed address or a pin** | Chosen. For most it is the shard of their flows. It is also the spread by which `subscribers.max_sessions` is split, which a layout on few addresses did not follow |

An open session's record stayed for as long as its subscriber had flows. A shard cannot see flows in another, so there it stays for as long as the subscriber is elsewhere. The fixed addresses and pins bound those.

An IPv6 prefix's shard depends on its length, and the record's key did not. So a /64 sometimes had the record of the /56 that had begun at its address, and sometimes not. The key now has the length.
A realm changes its shards only by leaving the policy and coming back among more than 32. Its messages are not kept in between, so its records would be out of date anyway.

## A slow walk

Each flow's end was conditional on the record being as it was judged. That is how a slow walk spared the flows of a customer whose Start had been answered meanwhile, and it cannot be done across two nodes.

| Option | Verdict |
|---|---|
| The record's owner asks the flows' owner to end them | A request that was given up may still arrive, after the next customer has begun |
| List the flows, ask whether the record is unchanged, then end those | The next customer may open a flow with the same ends before the last step |
| A fencing token at the flows' owner | It must outlast that node, so it is a record again |
| **The flows' owner drives, one batch at a time for each subscriber, and in one epoch** | Chosen. Every message about a subscriber passes there anyway |

The owner looks whether the subscriber has flows, offers the reports to the record's shard, ends the flows that this asks for, and offers them again. It answers only if its epoch has lasted through all that.
The look is confirmed by the backups before anything is stored: a replaced owner could otherwise store a Stop as having no flows to end, and make its retry a mere repeat.
An offer says which flows have ended, and no longer which record it was judged by, so one that arrives late is only a late message.

An owner that waits for another holds one of its 64 connections. With more than 32 nodes taking messages they could all wait for each other, so a node works on 32 batches at most.

What is not certain is now told by subscriber, and not by shard. One closed shard would otherwise hold up the messages of every shard that has one of its subscribers.

## A million logins

One run of each, on four nodes in the `quick` profile, with the one that took the messages killed after a tenth. The machine had three to four times as many runnable threads as CPUs, so these are upper bounds, and do not compare with the 238 s from before sessions were records.

| Sender | Subscribers | Time |
|---|---|---|
| radclient through FreeRADIUS: the lab's test with `KEEL_LOGINS=1000000` | In their usual shards | 269 s, and each login on two disks |
| A script that keeps 4,000 messages under way, straight to a node | All in one deterministic layout, so nearly all in other shards than their sessions | 49 s, with 2,114 retries |

After the second, 50 of those addresses changed hands. Half had their Stop lost, and half had it sent to three nodes at once, just ahead of the next Start. No flow was inherited, and none was lost.
