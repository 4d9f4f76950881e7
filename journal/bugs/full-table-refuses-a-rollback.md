# full-table-refuses-a-rollback

## How it showed

An independent test of the fixes raised `subscribers.max` on trial, filled the room and let the trial be undone. A later change raised `flows.max`. Its rollback was refused for having too many subscribers, though it left their limit alone.

## Cause

Once any dimension of the tables shrank, the command checked that every one had room.

## Fix

It checks only those that shrink.

## Test

`commands::apply::capacity::tests::only_a_dimension_that_shrinks_must_have_room`.

## Cost

None.
