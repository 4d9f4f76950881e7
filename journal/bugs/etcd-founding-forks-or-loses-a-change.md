# etcd-founding-forks-or-loses-a-change

## How it showed
As expected failures. The guards founded a second etcd if their disks had missed a wipe or had never heard of a member, and founded one with a replaced policy if an old image's witnesses had been lost.

## Cause
A founding rested on what the returning servers knew, and an old disk takes that knowledge with it.

## Fix
The guards found no etcd while a member is absent. [0195](../0195-no-new-etcd-without-an-operator.md) has what took its place.

## Test
The lab's `etcd_resumed`: with four fenced nodes etcd stays down until the command, and keeps its identity. The unit tests of `standstill` have each refusal. Planted bugs: `etcd-resumed-*`.
