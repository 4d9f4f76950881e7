# admin-rollback-run-again-restores-the-bad-rules

## How it showed

An independent test of the commands ran `keel policy rollback` while one node could not reach etcd. It failed, and said to run it again. The second run exited 0, and put the bad rules back. By reading, `keel policy confirm` gave the same advice, and then failed with "no change waits".

## Cause

A rollback with no version goes to the last one that has other settings. Once the first run had stored its version, that was the bad one. The cluster cannot tell a failed command from a finished one, since the nodes go on with the change.

## Fix

Both commands note in etcd, at `@history/begun`, which version they are about, and delete the note when they succeed. A run that finds the note, and whose kind of command stored the newest version, finishes that change. The version is spared when the history is shortened. The key lies beside the history, where 0.2.0 passes over it.

Only to name the version in the advice was considered. It does nothing after Ctrl-C, for which the manual also says to run the same command again.

The error for a command that another has overtaken also said "run this again". The second of two operators who rolled back at once would so have undone the first. It now points to the history.

Two more were mended with it. A rollback with no version stepped over versions that a restored etcd had lost, as an independent test of the tools showed; it now refuses. And by reading, an apply of a third copy that was run again returned without waiting for the copies; that has no test of its own.

## Test

`policy_history::a_rollback_or_a_confirmation_that_is_run_again_finishes_the_same_change` in the lab.

## Cost

Two more writes to etcd for each of these commands. A rollback that 0.2.0 began leaves no note.

## A hole in the fix

An independent test of the fix applied the good settings between the two runs. That released the trial's addresses, so the newest version was no longer the rollback's, and the second run put the unconfirmed change back for good. The search for the last other settings now heeds the note at every version that has the newest one's settings. It also refuses to pass any trial that did not end in its confirmation, where it used to refuse only one that the nodes had undone. So a second rollback of a trial now needs a version. `policy_history::no_further_rollback_puts_back_a_trial_that_one_has_undone` shows both.
