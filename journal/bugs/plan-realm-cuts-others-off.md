# plan-realm-cuts-others-off

## How it showed

Found by an independent test of changes of policy. A realm was added whose prefix had the far end of another subscriber's live flow, and that flow was cut.

## Cause

Every realm's addresses counted as everybody's inside, so packets to them were taken for hairpins and those from them for forgeries.

## Fix

They are never hairpinned, and a live flow's packets pass. `Plan::check_far_end` ([the decision](../one-answer-for-each-new-flow.md)) bars only new flows: those of realms' subscribers to them, and any from them. The latter was kept as the guard against forged sources.

## Test

`realms::numbered::a_new_realm_cuts_no_flow_and_bars_only_the_realms_from_its_addresses`.

## Cost

Flows with such a far end take the general path, and their packets are not parked.
