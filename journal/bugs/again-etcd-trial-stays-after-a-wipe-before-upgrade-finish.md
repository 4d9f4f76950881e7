# again-etcd-trial-stays-after-a-wipe-before-upgrade-finish

## How it showed
Found by an independent test of the fixes to etcd's recovery. Before `keel upgrade finish`, a change that was on trial when etcd was wiped stayed for good.

## Cause
Nodes tell `keel restore-map` of the version before a trial only in format 15.

## Fix
A node that is to undo a trial first puts its own copy of that version back, if etcd's history lacks it.

## Test
`etcd_recovery::a_trial_is_undone_although_etcd_has_lost_the_version_before_it`.

## Cost
One more read for each undoing. That left [a rollback without that version](etcd-trial-outlasts-a-restore-before-upgrade-finish.md).
