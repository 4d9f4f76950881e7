# admin-capture-misses-a-node-that-joined

## How it showed

An independent test of the commands let a node join during `keel capture`. None of 100 packets was captured once the subscriber's shard had moved there, and the command said that it had missed none.

## Cause

It asked only the nodes that it had found at its start.

## Fix

It looks for nodes twice a second, and once more at its end. One that it finds is asked like the others, and is named among those whose packets may be missing.

## Test

`help_desk::a_capture_follows_a_subscriber_to_a_node_that_joins` in the lab.

## Cost

Two reads a second of etcd and of one node's status, while a capture runs.
