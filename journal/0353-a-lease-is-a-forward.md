# 0353: A lease of PCP is a forward that only its record has

## Problem
A mapping that has been granted must outlive any failure that a flow outlives.

## Options
| Option | Verdict |
|---|---|
| A server on the control thread that changes the policy | Each request would be a write to etcd, and would fail while etcd does. Not built |
| **The request is a packet of its subscriber's shard** | Chosen. Its answer waits in the gate, so nothing is granted that a failure could undo |

## What was built
The record is a forward's, with a nonce and an end. Its block, log and hold-down are those of a forward that was made on demand. The derived state has an index of leases by both ends, which is consulted only in shards that have any.

The epoch is a record too. It is lost exactly when the mappings are, which is what RFC 6887 uses it to tell.

Forwards have no realm in their records, so VRFs and DS-Lite are refused.
