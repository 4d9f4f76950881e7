# mix-outside-opens-flows-past-a-rejudge

## How it showed

Found by an independent test of features in combination. After `--rejudge` had taken DS-Lite from a class, strangers still reached 4 of 250 homes.

## Cause

`admit` refused an untranslated class only from inside, and `forbids` from both sides. A flow that opened behind the walk kept its mapping.

## Fix

Both call `Plan::admits` ([the decision](../one-answer-for-each-new-flow.md)).

## Test

`realms::ds_lite::the_outside_opens_no_flow_to_a_home_whose_class_has_lost_it`, `nat64::policy::the_outside_opens_no_flow_that_a_rejudge_would_end`.

## Cost

A new flow's two addresses are looked up once more.
