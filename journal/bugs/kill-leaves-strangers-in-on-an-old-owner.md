# kill-leaves-strangers-in-on-an-old-owner

**Gone with its code.** No node of 0.2.0 can join any more, so the rest cannot happen, and its expected failure was deleted.

## How it showed

An independent test of the fixes ran the new `keel flows kill` against an owner of 0.2.0, after `nat.filtering` had become address-and-port-dependent. It made one pass and succeeded, and a new stranger was still let in to a busy port.

## Cause

[The owner's mark](tools-kill-leaves-a-busy-port-its-old-filtering.md) had replaced the test of a flow's opener, and 0.2.0 sets no mark.

## Fix

The command uses both.

With such an owner it still misses a change to address-dependent filtering, and a port that only its subscriber keeps busy. To take every unmarked flow for outdated was rejected: any kill of a busy subscriber during an upgrade would end its reconnections 20 times, and then fail.

## Test

`mappings::a_strangers_flow_shows_that_an_old_owners_mapping_is_outdated`, and `open_bug_an_old_owners_mapping_…` for the rest.

## Cost

None.
