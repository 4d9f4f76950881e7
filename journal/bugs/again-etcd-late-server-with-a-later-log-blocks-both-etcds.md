# again-etcd-late-server-with-a-later-log-blocks-both-etcds

**Gone with its code.** [No etcd is founded without an operator](../0195-no-new-etcd-without-an-operator.md) any more, so what this calls open cannot happen.

## How it showed
Found by an independent test of the fixes to etcd's recovery. The power failed again just as a log was left to a founder. All servers returned, the late one with one more entry. Neither etcd ever started, and the operator's signal did not help.

## Cause
`may_claim` let the founder go ahead of the later log, but the guard had a second check of its own, which refused any later log. The left log held the old etcd back. The model did not have that check, and its search with foundings did not ask whether etcd comes back.

## Fix
The check is now `keel_roster::is_outdated`, and counts only servers that the founder does not list. What was safe while the late server was off is safe when it is back: its further entries were never committed, unless a disk is old, and that is for the nodes' notes to show.
Two more ways to the same deadlock were found by reading, both with four voters or more. A later log now follows a founding that is under way, and an heir that leaves its own log to another passes on those that were left to it.
The model then found a third: a learner left its log, which counts towards no majority and still held the old etcd back. Only voters do now.
Taking the logs back once all servers are there was rejected again: a founder whose disk went back looks the same.

## Test
`etcd_members` in `keel-model` now asks of every state without an old disk whether the old etcd comes back or the founding ends. The old rule is its flaw `YieldsToALaterLog`. `rival_foundings_end_in_one` has four voters. `keel-roster` has three unit tests.
Its first failure was its own: it let a founder join on an election from before its claim, whereas a guard asks for a new one each time.

## Cost
With four voters or more, the old etcd can go on after a log was left, on an operator's signal or if a majority starts on answers from before the claim. If it stops again before that member has rejoined, only the nodes' notes keep the founder from finishing with its older log.
Still open: the founder stops for good if the late node's note is missing or does not fit (`open_bug_a_founding_that_was_cut_short_ends_whatever_a_late_node_has_noted`), since that is also how an old disk shows. Passing over the note of an earlier run [was tried and undone](again-etcd-visibly-old-disk-founds-with-a-replaced-policy.md). The model has no notes.
