# etcd-founded-twice-after-an-old-disk

**Gone with its code.** [No etcd is founded without an operator](../0195-no-new-etcd-without-an-operator.md) any more, which ends the last two counterexamples below. The first two are limits of [etcd's recovery](../../docs/operate/etcd-recovery.md).

## How it showed
The model check of [the founding](site-late-server-leaves-two-confirmed-etcds.md) found it. A new etcd is founded and its servers lose power. One disk of the founding majority goes back, and helps to found a second. The first one's members return cut off from it, and both run.
By reading, the old etcd could return in the same way with no first founding, once its members had moved to servers that are off.

## Cause
Two majorities need share only one server, and that was the one whose disk went back.

## Fix
`keel_roster::may_found` wants one of two things besides the majority.

- **A log more than a majority**, such as four of five, each free before this claim. That shares two servers with every majority, and one of them remembers.
- **No two servers on which another etcd could start.** Every server that the disk knows of is asked, spares too. Those that are off count, with those that have a disk of any one other etcd, and nobody else may claim. A lone member never starts, and a disk of another etcd no longer completes a pair.

The founder checks all this again once the logs are left to it, and asks the fencing agent again, since until then another founder could have had them.

| Option | Why not |
|---|---|
| Take the automatic founding out, or keep only the first rule | Four nodes have three members, so a blackout from which one stays off would always need an operator. What that would buy is in "Still open" |
| Give four nodes four members | The loss of any two would stop etcd, which is far likelier |
| Have spares note each founding too, so that there is never a second | A founder whose disk goes back before anyone has joined looks just like one that was cut short, so no founding could be finished. And the same faults lose the same writes with no first founding |
| Have a majority of all servers answer before any etcd resumes | It would slow every blackout, with or without fencing |

So there can still be a second founding, but only once the first new etcd can never start again.

## A founding that a second blackout cuts short
- A late node's note of an earlier run stopped the founder for good. We guessed that only a note that is ahead of the disk speaks against it. That was wrong, and [is undone](again-etcd-visibly-old-disk-founds-with-a-replaced-policy.md).
- A founder that was still the only voter may not resume, and founds once more. A learner that still had the old etcd's disk stopped that, as a lab showed whose power was cut when the learner was added. By reading, so did one with an equal log and a lower address. Neither does now.
- A missing note still takes an operator, since that node may be running with flows. So does a founder that lost its disk: nobody can tell whether it had founded.

## Test
The model now has the new etcd's members, and the founder's last check as a step of its own. A fork is any founding while an earlier new etcd runs or is on two disks; the old exemption for an old disk is gone.
`no_second_etcd_is_founded_beside_one_that_can_start` holds, and reaches a harmless second founding, which the former expected failure forbade too. It and `rival_foundings_end_in_one` have logs of one entry. `no_old_etcd_goes_on_beside_a_new_one` keeps its two entries and terms, but nobody joins the new etcd there: that has 1,624,065 states. With both it was run once, and held over 2,465,036. The long search with changing members was stopped unfinished.
`a_bare_majority_would_found_a_second_etcd_after_a_disk_has_gone_back` finds the fork, in 13 or 14 steps, with each of three parts of the rule left out.
The model has four servers, so five voters, and that logs must have been free, have only `keel-roster`'s unit tests. With three members the lab has `a_new_etcd_is_founded_with_one_of_five_servers_off_and_not_with_two`. The refusal to complete a pair has no test.

## Cost
An operator is needed after a blackout if two of five members stay off; with three members, if a spare stays off too or has another etcd's disk; and after a founding that was cut short, if any two servers stay off. A founding asks the agent twice. No format changed.

## The first rule was taken out again
It rested on an argument that no search covered, and [a wipe broke it](again-etcd-founds-beside-a-wiped-etcd-that-it-sees.md). Only the second is left, for any number of voters, and with it went the memory of which logs had been free.
Two gaps in the second were found by reading. A server of `cluster.etcd` can be made a member before it has a node, and was not asked. And a silent member with no node counted as off, though no agent was asked. Both now stop a founding (`a_server_of_cluster_etcd_that_never_had_a_node_must_answer`).
The cost: a site with five members now also waits for an operator if a member and any other server stay off.

The new etcd's growth is searched with two entries and terms again, in `neither_the_old_etcd_nor_a_second_new_one_goes_on_beside_a_new_one`, which contains both searches above, and holds over 1,612,415 states. `four_of_five_voters_found_a_new_etcd_…` has five real voters, and the late server's return.

## Still open
Why the rule holds: any other etcd needs two servers. Each that answers has left its log, or belongs to an etcd that lacks a majority without those that have, or is the only one with its etcd's disk. One at most is off. **That takes it that the founder knows every server.**

| Counterexample | The assumption that it breaks | Without automatic founding |
|---|---|---|
| `two_disks_that_go_back` | One disk at most goes back | The same |
| `disks_that_missed_a_wipe`, now only where the operator's etcd has just one of the old servers, or none | The operator wipes every server | Only if it has none of the old members |
| `no_etcd_is_founded_by_servers`: two servers are down, a new one joins, a third is restored from an old image, a blackout leaves the fourth off, and that returns in a partition | Some server that is back with its own disk has run since the last one joined | **No** |
| `no_etcd_is_founded_with_a_policy`: the same with an apply, and with no newcomer or partition | The witnesses ran at the last apply | **No** |

So the last two are the founding's own, and need only one old disk. No rule that founds with four servers can exclude them: the three that answer have, byte for byte, the disks of a plain blackout. The expected failures of the last three therefore ask for the opposite of tests that pass, and only taking the founding out would meet them.
Nor can the old etcd be held back in its turn. With enough newcomers it has a majority of all servers, and sees only that three which it had given up are still away.
The founding was kept, since one server that stays off after a blackout is far likelier than these five faults, and leaves everyone dark. Without `[fencing]` there is none.
