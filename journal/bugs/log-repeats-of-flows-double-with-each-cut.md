# log-repeats-of-flows-double-with-each-cut

## How it showed

An independent test of the logs logged 200 flows, and then cut off one node after another for 6 s. After nine cuts the collector had had 42,038 events. It came with [the peer's copy](log-unread-flows-go-with-their-node.md), and was never released.

## Cause

A peer added a run's events to its own, so that they would be copied in their turn. A run that was only cut off kept them too. Both sides of a cut did this, so the lists were added to each other again and again.

## Fix

A node leaves out the events that it has delivered among its own last 300,000. It sends those again itself when its connection ends, and its peer has their copy. So an event comes at most once more from each node, while that has it.

At first it left out all that it had written. An independent test of the fix lost 25 of 200 flows that way: a node does not send an undelivered event again once its shard has moved. `a_flow_that_its_keeper_wrote_but_never_delivered_is_taken_over` covers that.

Not to copy what was taken over would lose it in a rolling restart. An age would not do either, since a collector may hang for any time.

## Test

`cuts_do_not_multiply_flows`. `a_run_that_was_only_cut_off_is_copied_anew` demanded the repeat, and now has the peer log 300,000 of its own between the two cuts.

## Cost

A hash of each event on the thread that sends it, and a set of 300,000 hashes, which is 5 to 10 MB. The cost in CPU was not measured.
