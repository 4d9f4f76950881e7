# ops-forget-ignores-what-a-dead-collector-had-not-read

## How it showed

An independent test of the operator's procedures killed a hung collector, and retired two nodes in turn. Each `keel forget` succeeded, and the collector never got what it had not read of the first. The log's own files had it.

## Cause

Those events wait in `sent-to-collector` and in a peer's `kept-for-*`. Only the arrears were warned of.

## Fix

A node gives the same warning whenever it does not reach the collector. To move such events into the arrears was considered, but a peer takes them over only after 6 to 12 seconds, by when the next node can have been stopped.

## Test

The lab's `forget_vouches_for_nothing_while_the_collector_is_down`.

## Cost

`keel forget` forgets the node but fails while the collector is down, even if nothing was ever sent to it.
It also failed so just after the collector's return, in the control of that test, and succeeded 8 s later.
