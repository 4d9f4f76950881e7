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

## Independent check

The first case says `mended`.

**What held.** Three runs on five nodes had 200 changes with `--rejudge` succeed among 55 faults: stalls, pauses, cuts, isolations, kills, and nodes without etcd or without TCP. 50 more runs of the command were killed part way.
Between them the labs had two and three copies, zones, two workers, parking and both mappings. No packet that was sent after a success passed the new rule, 300 of 300 other flows kept their mappings, and every shard ended protected.
With 24 and 256 shards, 127 changes lost no packet of a live flow, and delayed none by more than 56 ms. A drain and its undoing took 0.5 s each, with changes back to back or without. Hairpins and a restored etcd were only read, and not run.

**What was found.** [apply-stalls-large-map](apply-stalls-large-map.md), [apply-version-used-twice](apply-version-used-twice.md) and [apply-overtaken-blames-etcd](apply-overtaken-blames-etcd.md), all fixed.
The kept fuzz inputs for heartbeats, commands and the map were made anew, by a minute's run that found nothing.

**The two failovers did not come again, and their cause is not proved.** Those 127 changes had none, nor had 60 more under the first workload, nor their controls with `--dry-run`, at load averages of 40 to 80.
The only ones came with 1,024 shards on three overloaded CPUs, and began in a control. The first count was of the lab's whole life, so it does not tie them to a change either. The machine is the likely cause.

**Changed tests.** The snapshot test had to change, and expects the same. But it looked for no warning after it had put the old policy back, when a node that read etcd again would rightly warn; it now looks before.
The simulator holds `Cause::Policy` to the same check as any planned rewrite. It never changes the policy, though, so that arm is not reached, and the model does not either.
The new lab test needed n3 to keep its shards for 20 s under the default timers, and to be back in etcd's reach within the command's patience. It now has a long failure timeout, and waits for that.
