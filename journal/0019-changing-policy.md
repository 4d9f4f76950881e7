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

## What is not as one would like
A subscriber has one address at a time. So it stays on a retired one for as long as it has any flow there, and a busy subscriber never leaves by itself.
`keel flows kill --external` moves it.
