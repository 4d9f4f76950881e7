# 0019: Changing the pool of a running cluster

## Problem
Rules and timeouts are easy to change: a worker swaps one pointer. The pool is not. A subscriber's shard and an address's shard were both worked out
from the pool's size, so one more address would move nearly every subscriber, and every table is sized by it.

## Options
They were weighed, and only the last was built.

1. **Reshard.** Flows would move between shards, which is a second replication protocol.
2. **Make the operator declare, at the start, every address that might ever be used.** Nobody knows that.
3. **Keep the founding pool for the arithmetic, and list what was added and retired.** An added address is given to a shard by `keel apply`.

## A backup that has not heard
Nodes learn a policy at different moments, so a backup can be sent a record for an address that it does not know. We first meant to prevent that by adding
an address as retired, waiting for every node, and only then using it. But a node that is cut off from etcd still learns the map from its peers, can be made a
backup, and would have crashed. So a copy now gives an added address its place when it first sees one in a record, and needs no policy at all. The two steps stay, so
that the node which a packet comes to knows where to hand it.

Each table keeps address space for three times as many addresses again. It is not touched, so it costs no memory until it is used.

## A policy that cannot be read
An independent check put rubbish in the policy's key. The running nodes only logged it, `keel apply` could not replace it, and no node could start. We weighed three ways for a node to start meanwhile:

1. **Use its own file.** But the files are stale from the first `keel apply` on: the node would forward what is forbidden, and drop the packets of added addresses.
2. **Keep the last good policy on its disk.** A node has no other state there, and one that was down for a change would have an old copy.
3. **Ask the running nodes**, as it does already to learn whether etcd has gone back. If none runs, wait for `keel apply`.

We chose 3. The node takes another's policy only from one that has seen the same bad value, which shows that it was following etcd. We found three relations on the way. The value was read as text, so one
that is not UTF-8 could never be compared and swapped. A well-formed policy with another founding pool was taken by running nodes, which moves every subscriber's shard. And any other unreadable key,
even a note of an old failover, made every reading of etcd fail, which was reported as etcd being out of reach.

A second check found values that could be read, but that running and starting nodes treated differently. Other rules under version 0 were ignored by the first and adopted by the second. A version just under
the limit left none for the next `keel apply`; any fixed limit has that edge, so it is now the jump that is limited. A pool with a node's address was accepted, and that node could not start again. All three now count
as unusable. And a node that finds another key unreadable waits for `keel restore-map` instead of exiting.

## What is not as one would like
A subscriber has one address at a time. So it stays on a retired one for as long as it has any flow there, and a busy subscriber never leaves by itself.
`keel flows kill --external` moves it.
