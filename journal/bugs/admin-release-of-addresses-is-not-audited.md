# admin-release-of-addresses-is-not-audited

## How it showed

An independent test of the commands ran `keel apply` again to release retired addresses. That stored a version, and left no entry in the audit log. Nor did a node that undid a trial.

## Cause

Each command had to remember to record itself, and `Apply::follow_up` did not.

## Fix

`Predecessor::replace`, through which every version is stored, records its author first. A process is recorded once, however many versions it stores.

## Test

In the lab, `policy_history::an_apply_that_only_releases_addresses_is_audited`, and the end of `a_change_that_nobody_confirms_is_undone_though_the_first_node_dies`.

## Cost

A node may take 2 s longer over each step of undoing a trial, if fewer than two disks answer. If two nodes race to undo it, both have an entry.
