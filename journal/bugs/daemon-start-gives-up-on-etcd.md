# daemon-start-gives-up-on-etcd

## How it showed
While [48-nodes-lost-flows](48-nodes-lost-flows.md) was traced: a node that started while etcd was out of its reach exited after 10 s. Without a supervisor it stayed down when etcd came back.

## Cause
`join::persist` gave up, since it cannot tell an outage from a wrong `cluster.etcd`.

## Fix
After 10 s it names the setting in the log, once, and goes on trying. It connects anew each time, since the kernel tries ever more rarely to reach a host that does not answer.

## Test
`start_up_errors::an_unreachable_etcd_is_named`, on a lab. It used to expect the exit. It now has the node name the setting once and join when etcd is back, and still has `keel status` fail and name it. The first case, which failed before, says "the node waited for etcd".

## Cost
A node with a wrong `cluster.etcd` or certificate no longer exits, so that shows in its log and not in its exit status.

## Independent check
The changed test pinned the exit, which was the bug. The new one is as strict: the setting is named exactly once, by the node and by `keel status`, and the node must then join. Nothing was found.
