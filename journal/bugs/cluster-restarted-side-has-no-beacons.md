# cluster-restarted-side-has-no-beacons

## How it showed

By reading, and then on a test's clock. The side of a partition that has etcd is replaced one node at a time, as in a rolling restart. When its last old run ends, the other side returns to the routes, and both stay.

## Cause

A [beacon](security-forged-beacon.md) needs the receiver's discriminator and a stamp of its clock, which come only in heartbeats. And it opens only for a receiver that knows the sender's run, which it learns only from etcd.
A side without etcd thus hears nothing from runs that began after the cut, and takes the silence for a crash. If it reaches etcd, [claims](cluster-partition-without-beacons.md) keep it out.

A node draws a new discriminator when its router's Ethernet address changes. If that happens to all of a side during a partition, the other side's beacons are lost in the same way. That was found by reading.

## Fix

Beacons no longer need a heartbeat or a registration first (`keel-cluster/src/control/addressees.rs`, `keel/src/wire/beacon_seals.rs`).

- A heartbeat *introduces* one node that its receiver does not hear: it gives that node's beacon ports. The nodes take turns. A healthy cluster sends none, and no discriminator goes to etcd.
- A beacon has its sender's run in the clear, and its sender's ports under the seal. The receiver tries its one or two keys on a run that is later than any that it knows of that node, and keeps the stream only if the beacon opens.
  The streams of a node still go only to ever later runs, whether a beacon or etcd tells of them, so no nonce repeats and no beacon opens twice.
- The first beacon has no echo, and its claim does not count. The answer brings a stamp, and from then on claims are as fresh as any.

The list of members, the heartbeats' seals and the workers' still come only from etcd. A run that is known only by its beacons is sent beacons, and can tell a side to leave, as any holder of the key could before.

## Test

In `keel-cluster`'s `partition`: `a_side_without_etcd_stays_out_though_every_node_of_the_heavier_is_new`, which was the expected failure; `nodes_without_etcd_leave_once_all_the_others_are_new`, where no link is cut at all;
and `a_side_stays_out_though_either_side_draws_new_discriminators`. All three were seen to fail without the fix. `a_side_without_etcd_returns_when_the_new_nodes_of_the_heavier_die` guards against staying out wrongly, and passes either way.
Their rig is stricter than it was: it drops a beacon that goes to the wrong port, and tells a node without etcd of no registration.

On a lab, `partitions::a_side_without_etcd_stays_out_while_the_other_is_restarted` restarts three nodes of five in turn. Without the fix all five ended in the routes.
`beacon_seals::tests` cover a run that is not known, under each key of a rotation, its copies, its registration coming later, an earlier run, and a wrong key.

## Cost

- **Format** 13. A beacon is about 10 bytes longer, and 13 more for each router. A heartbeat is one byte longer, and up to about 65 when it introduces a node. Nothing for a subscriber's packet.
- A forged beacon that names a later run costs the pulse thread a derivation of keys for each cluster key. It needs the discriminator, as before.

## What is left

One side must know where the other is. Neither does if every node of both draws new discriminators within one exchange of beacons (`open_bug_a_side_stays_out_though_both_draw_new_discriminators_at_once`),
nor, by reading, if no old run of a side lives long enough to introduce a new one. Then no beacon passes, which is [the case that no rule can tell from a crash](cluster-partition-without-beacons.md).
Only a beacon that needs no discriminator would get through, and anyone on a router's network could then flood the queue that BFD is read from. That was not tried.

## Independent check

Found and mended: [cluster-new-nodes-make-no-side](cluster-new-nodes-make-no-side.md).

The seal held, by reading. A beacon's key depends on the receiver's run, which has 32 random bits, so one from another cluster with the same key does not open. Without the key nothing is kept, and with it one stream for each node's number.
A forgotten run is refused. In nine cuts of 4 to 12 nodes, the heavier side gained a node and then died, and the beacons that had been held back from one survivor were played to it in both orders. No survivor left the routes.
SECURITY.md now says that the run is in the clear, and how long a claim really lasts.

The rig is stricter, as it says, and the test of the longest heartbeat only gained a field. The lab's `partitions` pass. The new one passed 26 times of 26 on a loaded machine, twelve of them three at once on four CPUs, and every check in it is a wait.

Of the 390 heartbeats in the fuzzer's kept inputs, only 4 could still be decoded, so those were made anew by 75,000 runs, which found nothing. Only inputs with a heartbeat that decodes were kept. The one input that was kept for a bug had none, and was removed: a seed, which follows the format, was seen to fail without that bug's fix.
