# nat-forward-is-shadowed-by-an-ended-flow

## How it showed

Found by an independent test of the NAT. A new forward never worked for a peer that its inside port had talked to before.

## Cause

From inside, the resting port was inherited with no look at the forwards. From outside, any record with the same inside key refused the caller, even a resting one.

## Fix

`Middlebox::grant` ([the decision](../one-answer-for-each-new-flow.md)) lets a flow inherit only what it could have anyway. A caller makes an ended flow give way by either key.

## Test

`forwards::an_ended_flow_does_not_keep_its_ends_from_a_new_forward`.

## Cost

None.
