# daemon-hung-main-thread-unnoticed

## How it showed

As a lead, seen once: with a node's main thread frozen, `/healthz` said 200, and a peer's death stalled the shards that the two shared. It reproduced: with the thread stopped by ptrace and a peer killed 5 s later, 167 of 200 flows worked.

## Cause

That thread writes the node's failovers to etcd, and nothing watched it.

## Fix

The pulse thread does (`keel/src/node/main_thread.rs`), counting only the time in which the node ran. After 1 s `/healthz` says 503, and heartbeats say that the node does not reach etcd. After 2 s the node has itself replaced, as for a hung worker,
and it returns when the thread does. It still forwards, so it does that only while most of its peers, and at least two, are heard and reach etcd. A hang that all nodes share therefore stops no traffic.

## Test

`slow_worker::a_node_whose_main_thread_has_hung_is_unhealthy_and_is_replaced` on a lab; `main_thread::tests` in `keel`; and `a_node_can_be_spared_only_while_most_of_its_peers_could_replace_it` in `keel-cluster`.
These were not run without the fix. The reproduction was, and with the fix it gives 503, and 200 of 200 flows.

## Cost

The main thread wakes ten times a second. A partner that dies in the first 2 s of the hang, or before the node's shards have new copies, still stalls the shards that they share until the thread runs again.

## Independent check

Such a node [ignored SIGTERM](daemon-hung-thread-ignores-sigterm.md), which is mended. The partner that dies in the first 2 s was [mended later](cluster-hung-main-thread-strands-shards.md).
A search of what commands do on the main thread found no long step: `keel who` reads on other threads, and `keel flows` goes by pages. The thread needs only one turn in 2 s.
