# known-removed-forward-outlasts-rejudge

## How it showed

Found by an independent test of the known limits. An outsider's flow went on after its forward had been removed with `--rejudge`.

## Cause

`forbids` sees one record, and that does not say whether its shared port is a mapping's or a forward's.

## Fix

The shard marks that in the copy which it lists, in a bit that every release leaves out of the count of bytes. `forbids` then finds no inviter, and `Plan::admits` ([the decision](../one-answer-for-each-new-flow.md)) refuses. To store the mark would have missed the flows that 0.2.0 opened.

Flows that the subscriber opened from the port go on, as after any change of translation. The simulator's judge now forgets a removed forward too.

## Test

`forwards::a_rejudge_ends_what_came_in_by_a_forward_that_is_gone`.

## Cost

A look-up for each listed flow that shares its port. A shard that a node of 0.2.0 owns still keeps such flows.
