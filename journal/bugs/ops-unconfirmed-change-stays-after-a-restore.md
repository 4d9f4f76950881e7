# ops-unconfirmed-change-stays-after-a-restore

## How it showed
Found by an independent test of the operator's tools. etcd was wiped while a change was on trial. After `keel restore-map` the change was never undone, and could not be rolled back.
A later test found that the policy in a snapshot vanished from the history when `restore-map` replaced it.

## Cause
A trial names the version to go back to, and only etcd's history had that. `restore-map` wrote back nothing but the policy in force.

## Fix
During a trial each node keeps that version: its own last plan, or else it fetches it from etcd. `restore-map` puts it, and the policy that it replaces, into the history first.

## Test
`etcd_recovery::a_restore_keeps_the_way_back_from_a_trial_and_the_snapshots_policy`.

## Cost
Format 15 adds the version to a node's recollection, which is up to twice as long during a trial.
