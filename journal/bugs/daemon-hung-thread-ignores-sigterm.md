# daemon-hung-thread-ignores-sigterm

## How it showed

A node whose main thread had hung ignored any number of SIGTERMs.

## Cause

Only that thread listened for them.

## Fix

A thread named `signals` listens too (`keel/src/node/leave.rs`). If the main thread or the pulse thread has hung, it ends the process at a second signal, or after the minute that a drain which moves nothing is given.
It does not do so at once, since the node may have a shard's only copy.

## Test

`slow_worker::sigterm_ends_a_node_whose_main_thread_has_hung`, on a lab. A hung pulse thread was not tried.

## Cost

One more thread, which sleeps until a signal comes.
