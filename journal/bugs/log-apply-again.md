# log-apply-again

## How it showed

n3 could not reach etcd. `keel apply --rejudge` failed and said to run it again. The second run exited 0 while n3's forbidden flows went on, and `keel flows --forbidden` listed none of them.

## Cause

Only a run that stored a version waited for it. And each node judged `--forbidden` by whatever policy it had.

## Fix

A run that has nothing to store makes [the same proof](log-apply-skips-owner.md) for the version in etcd before it says or ends anything, and `--dry-run` says if that is not in force.
The command keeps no state of its own, so a rerun of one that failed or was interrupted does what is left. It fails if someone else's version has overtaken its own.

A request for forbidden flows names the newest version that the command or any node knows of. An owner with an older one declines, and its shards are reported as missing.

## Test

`keel-lab` `apply::a_change_is_not_reported_in_force_while_an_owner_lacks_it_and_a_rerun_finishes_it`. Its second `keel apply` is such a rerun. The test was seen to fail without the fix,
but already at its first; the rerun by itself was seen to go wrong only in the case.
The first case says `mended`. It has been seen to go both ways, since its filter drops only etcd's answers. Once n3's writes got through, it took the policy from a peer, and the first run ended every forbidden flow.
Once they did not, both runs failed without ending any, and `keel flows --forbidden` listed all 200.

## Cost

A rerun can fail where it used to succeed. An interrupted `--rejudge` is finished only by running it again with `--rejudge`: the nodes do not go on by themselves.
One whose proof fails ends no flow at all, and says so; `keel flows kill --forbidden` ends those that it can.

## Independent check

The first case says `mended`. In [the runs under faults](log-apply-skips-owner.md#independent-check), 50 runs with `--rejudge` were killed at random moments, and after each rerun no forbidden packet passed.
Runs at the same time gave wrong advice: [apply-overtaken-blames-etcd](apply-overtaken-blames-etcd.md). A rerun without `--rejudge` still ends no flow. No existing test was changed.

That has since been mended: [apply-rejudge-forgotten](apply-rejudge-forgotten.md).
