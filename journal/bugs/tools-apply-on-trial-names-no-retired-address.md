# tools-apply-on-trial-names-no-retired-address

## How it showed

An independent test of the tools retired a range in use with `--confirm-within`. `keel apply` named no address as retired, which by the manual means that it may be handed on.

## Cause

During a trial, `Apply::follow_up` rightly released nothing, but also skipped what names them.

## Fix

It names every retired address then, and still stores nothing.

## Test

`policy_history::no_command_but_a_confirmation_takes_a_change_off_trial` in the lab.

## Cost

None.
