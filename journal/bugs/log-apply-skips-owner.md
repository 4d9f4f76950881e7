# log-apply-skips-owner

This file also has the design that [log-apply-returning-node](log-apply-returning-node.md) and [log-apply-again](log-apply-again.md) share.

## How it showed

TCP to and from n3 was lost. Its UDP passed, so it kept its shards. `keel apply` said "Version 2 is in force" and exited 0, and n3 let 50 of 200 forbidden flows through.

## Cause

The command waited for the nodes that answered it, and took every other for one that is down. More deeply, nothing tied a shard to a policy: the map and the
policy reached a node by different ways, so no answer that the command could collect said anything of a shard's next owner.

## Fix

Rule 17. An entry of the map has a `policy`: the oldest version by which the shard may open flows.

- Whoever rewrites an entry writes the later of the old value and its own version. An owner whose entry is older than its policy rewrites it for that alone (cause `policy`).
- A node tells its workers of an entry's version before it has them adopt the entry, through the same queue. A worker whose plan is older opens no flow.
- `keel apply` succeeds only when, for every shard, some node has said that it owns the shard under an entry with the new version, and that every backup has a batch of that entry's epoch
  (`admin/rollout.rs`). It also waits for each node that answers or that another hears, since any node may have to hand a packet off.

**Why that is enough.** Let V be the version, and e the epoch of such an entry. Suppose that a flow opens in that shard afterwards, in epoch f.

1. *f is e or later.* Each entry is made from the one before it by compare-and-swap (rule 6), and its version is no lower, even when the shard starts afresh. So the entry of f asks for V or more. Its owner's
   worker had that number before it had the entry, whether that came from etcd, a heartbeat or the answer to a proposal. So it judged the flow by V or a later version.
2. *f is earlier.* A packet leaves only once every backup of f has acknowledged it (rule 1). The owner of e serves, so a holder of each earlier epoch that could still commit has adopted a later one
   (rules 5 and 14), and ignores f (rule 2). So no packet of that flow leaves.
3. *Nor does its record come back.* A deposed owner may still write it into its own table. But every holder of e has a batch of e, so any later owner has, or fetches, a log that is later than that one, and undoes the
   record (rules 7 and 14). That is why the proof needs a commit, and not only the entry.

No step uses a clock, a suspicion, or the answer of a silent node. What a node said stays true, so it does not matter how late the command hears it. The 10 s only decide when the command gives up and says so.
`--rejudge` begins after the proof, when no more forbidden flows can open, and each of its pages is judged by V or later and confirmed by the backups.

The argument takes from the rest of Keel that etcd's history is one, and that a version's number is used once. A shard that has no entry yet has no owner to ask, so then every registered node must answer.
If etcd and all nodes have lost a version that the map still asks for, no flow opens, and `keel apply` numbers its next version above it. If the stored policy is damaged while a node is silent, [it leaves a gap](apply-version-used-twice.md).
only node that ever had it is silent, and no entry or peer has heard of it. That node then warns that the policy "was changed without a new version", but is not held back.

**Considered and left.** Counting a silent owner as behind mends this case, but not a backup or kept copy that takes over later. Versions in heartbeats alone work only if a heartbeat comes before the first packet.

## Test

- `keel-lab` `apply::a_change_is_not_reported_in_force_while_an_owner_lacks_it_and_a_rerun_finishes_it`.
- `keel` `admin::rollout::tests`, for each part of the proof.

All were seen to fail with the proof put back to "every node that answers has it". The first case says `mended`: the command exits 1, names n3, and 0 of 200 forbidden flows pass.

`etcd_gone_back::a_snapshot_that_lacks_only_the_policy_is_noticed` took its snapshot before a `keel apply`. Such a snapshot now lacks entries too, so the test makes one that lacks only the policy, and expects the same.

## Cost

- **Formats.** An entry has `policy` and may have the cause `policy`; a heartbeat, a node's view and a filter of flows have a version (format 10). `keel status --json` has `newest_policy`.
- **Each version gives every shard a new epoch**, as letting a kept copy go does. On a very busy machine, with four nodes and 24 shards, `keel apply` took 0.09 to 0.22 s, against 0.03 to 0.10 s before.
  The first of three runs of 20 changes also had two failovers, which were not explained; the load average was 45 or more, and the other two runs had none.
- **`keel apply` fails where it used to succeed**: while a shard is stalled, or an owner cannot write to etcd or be asked, or a backup fills for over 10 s with no other progress. The policy is stored all the same.
- A flow's first packet, and each packet of an untracked protocol, has one more comparison. Other packets take the same way as before. The instructions were not counted.
