# cluster-restarted-side-has-no-beacons

Open.

## How it showed

By reading, and then on a test's clock. The side of a partition that has etcd is replaced one node at a time, as in a rolling restart. When its last old run ends, the other side returns to the routes, and both stay.

## Cause

A [beacon](security-forged-beacon.md) needs the receiver's discriminator and a stamp of its clock, which come only in heartbeats. And it opens only for a receiver that knows the sender's run, which it learns only from etcd.
A side without etcd thus hears nothing from runs that began after the cut, and takes the silence for a crash. If it reaches etcd, [claims](cluster-partition-without-beacons.md) keep it out.

A node draws a new discriminator when its router's Ethernet address changes. If that happens to all of a side during a partition, the other side's beacons are lost in the same way. That was found by reading.

## Fix

None was tried. It can be mended, but takes three new parts: beacon ports in etcd, a beacon that brings its sender's registration with it, and an exchange of stamps that starts from none.
The second would let a node learn of members from outside etcd, and every seal's defence against replay rests on that list.

## Test

`open_bug_a_side_without_etcd_stays_out_though_every_node_of_the_heavier_is_new` in `keel-cluster`, with new nodes in place of new runs. `etcd_keeps_the_lighter_side_out_though_every_node_of_the_heavier_is_new` is its control.
