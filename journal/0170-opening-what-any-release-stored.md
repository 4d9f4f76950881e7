# Opening what any release stored

## The problem

One number, `keel_seal::FORMAT` = 14, stood for three things: the sealing of datagrams, the layout of etcd's keys, and the format in which
a migration ends. An assertion tied it to the oldest format that the program speaks. Raising that to 15 stopped the build, and without the
assertion an etcd or a snapshot in format 14 was refused for good. The example of the next format hid this by speaking 14 to 16.

## Options

| | For | Against |
|---|---|---|
| Speak every format for ever | No migration | Keeps all code that runs beside old programs, and tests of every pair |
| Raise the cluster spec's number with each release | One number | The last release compares it with 14, so a rolling upgrade could not write it |
| Let a starting node raise the formats itself | No command | It cannot tell a stopped old node from a paused one, which could hand out the same ports |
| **Keep the layout's number apart, and have the migration raise the formats in `identity`** | Nothing to add for a new format | The operator runs two commands |

The last was built. A rolling upgrade never rewrites etcd's values, so every release must read those of format 14 anyway. All that keeps a
new program out of an old cluster is its records, which are only in memory. Once every old node is known to have ended there are none.

The migration ends in the *oldest* format that the program speaks. Ending in the newest would spare `keel upgrade finish`. But a snapshot can
be restored under nodes that run in the midst of the next upgrade, and `keel restore-map` takes the later of what etcd and the nodes say.
The cluster would then count as converted, with old records and perhaps old nodes in it.

## What the second source format showed

- From 13, the cluster spec always changed, so reading it back showed whether a transaction had been made. From 14 it can stay the same, so
  a transaction that had lost to a late registration would have passed for made. Its revision and `identity` are now checked too.
- A node that is declared off gets a later run that never starts. That copied `downtime_ms`, which format 13 lacks, from the last run. It
  would have counted against the rest of ports that the last run handed out. It is now 0.
- A migration from 13 that 0.2.0 began has `identity` in 14 already, and would have been skipped. So `identity` is raised whether or not it has begun.
- In format 15 the first `keel apply` stores the ports' rest. That counted as a change, so the very file of the last `keel apply` was refused
  as not based on the policy in force. Only a difference from what the nodes go by counts now.
- Nodes of 14 have today's sealing, so the greeting no longer gives them away. The formats in their first message do.

## The newest format as the tests' default

`Middlebox::new` began in the oldest format, so 609 tests of the NAT ran without waiting SYNs or marks of dormancy. It now begins in the
newest, and the node lowers it. Four of them then failed, and one of the control plane:

| Test | Why | Now |
|---|---|---|
| A caller of another forward is dropped | Since 15 its SYN waits | Demands that it passes, and that the old data still does |
| A far end gets in after a cut and an outage | Since 15 only the subscriber wakes a dormant flow | The subscriber sends first |
| A quota comes back from dormant flows; a neighbour gets a tunnel's far end | Each leapt over 400 s at once, so no sweep marked the flow when it fell dormant | Wait a second at a time |
| A shard that waits for a kept copy passes no hairpins | Its owner's word that it had recovered was lost in 14 | The owner is recovering |

## The last release in `make test`

It is built from git's history, in the quick profile, beside the other builds. A checkout without that commit fails with a message that says
so. An archive of its sources would work anywhere, but each release would add one to the repository. The example of the next
release is a second whole build, and stays in `make test-upgrade`.
