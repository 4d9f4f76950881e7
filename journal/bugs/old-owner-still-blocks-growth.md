# old-owner-still-blocks-growth

**Gone with its code.** No node of 0.2.0 can join any more, so this cannot happen, and the test was deleted.

## How it showed

An independent test of the fixes repeated [the case of a waiting shrink](tools-waiting-shrink-blocks-growth.md) while some owners still ran 0.2.0. A `keel apply` that raised `flows.max` still waited after 20 s, as it does in 0.2.0.

## Cause

Such an owner makes one resize of both changes, and that ends only when the subscribers fit.

## Fix

None was made. Only the owner writes that entry. To have the command stop waiting was rejected, since it would report room that the shard cannot use yet.

## Test

`open_bug_an_old_owners_overfull_table_holds_up_no_change`, with an entry as 0.2.0 writes it.
