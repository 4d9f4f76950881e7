# site-late-server-leaves-two-confirmed-etcds

## How it showed
Found by an independent test of a site's procedures. After a blackout, the late one of three members came up just as a guard founded a new etcd. The old etcd then ran on two servers
and the new on two others, both confirmed, and `keel status` was clean.

## Cause
The founder looked for returned members, and then founded. Nothing bound the others after that look, and it went on telling them that it waited with the old log.
It also broke ties by address and they by name, so they did not wait for its turn.

## Fix
The founder prepares the new disk, and then claims to be the heir. Each other guard whose log is no later notes the heir on its disk, and never starts from that log again. The founder
replaces its disk only once most voters have (`keel-roster/src/succession.rs`). Every majority of the old etcd needs one of them, and so does any other founder.

- A founder that was cut short finishes at its next start, even if the late server is back, since the logs that were left to it can go to no other.
- A member that started on answers from before the claim can never get a leader. Its attendant ends it, so that it comes back as a guard. That is the likely story of the two old members that were once seen to run on, with five.
- Each node asks every known URL, and its own server, for the cluster id. `keel status` names two etcds, and `keel restore-map` refuses two that have leaders.

| Option | Why not |
|---|---|
| Only break ties in the same way | It mends the case. The old etcd would still return if the founder's disk went back, or on an operator's signal while the founder is off |
| Look once more before the disk is replaced | Any look is old by the time it is acted on |
| Let a guard take its word back when the founder answers with the old log again | That is also what a founder says whose disk has gone back |
| Found no new etcd | Every blackout from which a member stays away would need an operator |

## Test
`keel-model`'s `etcd_members` now has the founding in steps, with guards that go by answers from before any claim, and one disk that goes back. It finds the fork with the old rule
(`FoundsUnasked`), and if guards ignore each other's heirs. It holds for three founders (822,549 states), and for two that become three (3,663,632). A search with four was stopped after nine minutes. It does not model the nodes' notes. With an old disk and seven or so entries, a founder's list could be wholly out of date; only the notes rule that out, as before.
The guess that the majority also rules out a second founder with an old disk was wrong: the model shows two majorities that share only that disk. The old etcd stays excluded. A second founding then needs every server to be off or waiting again,
and no node that is back to have registered in the first new etcd. For both to run, all members of the first must also return cut off from the second. No disk that is present can tell of that case.
In the lab: `etcd_members::the_old_etcd_never_runs_once_a_log_was_left_to_a_new_one` and `a_second_etcd_is_named`.

## Cost
A founding takes one more roll call. If the founder dies for good in that moment, the others wait for an operator even when the late server returns. A guard of 0.2.0 leaves its log to nobody,
so a new guard founds nothing beside it. Format 15 adds `heir` to the guards' report. Each node asks each member for its status every 2 s.

This fix was changed after [again-etcd-late-server-with-a-later-log-blocks-both-etcds](again-etcd-late-server-with-a-later-log-blocks-both-etcds.md) and [again-etcd-blackout-amid-an-upgrade-blocks-both-etcds](again-etcd-blackout-amid-an-upgrade-blocks-both-etcds.md).
