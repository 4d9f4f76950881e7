# etcd-founded-twice-after-an-old-disk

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

## Still open
With a bare majority, the servers that have sound disks may all have been down for long. The policy may have been replaced meanwhile, as before. And they do not miss a server that joined meanwhile, on which the old etcd may go on with the one that is off
(`open_bug_no_etcd_is_founded_by_servers_that_never_heard_of_a_member`). That takes two servers down, a new one, a third that dies and is restored from an old image, a blackout and a partition. No disk that is present tells it from a plain blackout, so only the first option above would close it.
