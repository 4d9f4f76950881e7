# site-rollback-keeps-an-unconfirmed-change

## How it showed

An independent test of the commands put two changes on trial, and rolled back to the first. That ended the trial, so a rule that nobody had confirmed stayed.

## Cause

`Change::make` looked for a trial only if it was given a file. Going through each pair of `apply`, `rollback`, `confirm` and a trial's end showed three more faults:

- The first step of a rollback that adds addresses has the rules on trial, but was stored with no trial. Had the command been cut off there, they would have stayed.
- A `keel policy rollback` that came just after the nodes had undone the trial put the change back for good.
- `keel apply --confirm-within 1h` with the file that was on trial succeeded, and left the old time.

## Fix

Only a rollback to a version from before the trial ends it, and only with its last step. Any other is treated as an apply. After the nodes have undone a trial, a rollback needs a version. A new time is always stored.

## Test

In the lab, `policy_history::no_command_but_a_confirmation_takes_a_change_off_trial`, and the end of `a_change_that_nobody_confirms_is_undone_though_the_first_node_dies`.

## Cost

Two uses of `keel policy rollback` are now refused, each with what to add.
