# drains-at-once-all-pass

## How it showed

An independent test of the commands ran four `keel drain`s at once. All passed the check that enough nodes are left.

## Cause

Each checked what it had read earlier, and then swapped only its own registration.

## Fix

`Etcd::drain` stores the duty only if no registration has changed since those that were checked, and otherwise checks again.

## Test

`upkeep::of_drains_that_come_at_once_only_as_many_pass_as_can_be_spared` in the lab.

## Cost

A few more reads of etcd. A drain that loses the race has an entry in the audit log.
