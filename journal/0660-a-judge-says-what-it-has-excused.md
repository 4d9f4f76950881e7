# A judge says what it has excused

Every judge has excuses, since a fault may rightly prolong a flow or drop a packet. None counted them. So a run in which nearly every probe was excused ended like one in which none was.

## The rule

A judge that has excused more probes than it has judged has not passed, and says so.

| Judge | What it now says | The planted fault | Before | Now |
|---|---|---|---|---|
| The bench's sweep | It misses `probes_answered` if most probed flows never answered | Every flow is lost, the listings hide that, and none lives for three tries | No limit missed | Missed |
| The bench's ports | It knows a subscriber by its whole address, at 24 bytes a flow where it took 20 | A closed port goes to a subscriber whose address is 256 higher | Passed, by reading | A breach |
| `audit/run`, `run-kinds`, `run-full` | `EXCUSED`, and the run fails | No flow expires, and a partition excuses each (`test_audit.py`) | | Fails |
| `audit/run`, on expiry | An outage excuses only flows that were live when it began. A subscriber that no listing has shown is placed by its external address | In a record of `outlast`, all 4,756 packets of expired flows get in | 15 breaches, and no word of the rest | The same 15, and 4,652 excused | |
| `together` | The usual seeds must leave fewer answers open than they know | The judge lets any sleeper end early | | Fails |
| `together`, at a story's end | Records get a minute more only if FTP has opened a port | Counters of identifications last 50 s too long | 0 of 120 stories fail | 2 fail |
| The lab's timed tests | `unjudged`, if only a measured stall kept one from failing | A stand-in, in `test_run_apart.py` | `ok` | `unjudged` |

How much is excused on sound programs:

| Judge | Judged | Excused |
|---|---:|---:|
| `audit/run takeover`, expiry | 1,218 | 260 |
| `audit/run outlast`, expiry | **15** | **4,652** |
| `audit/run-kinds long`, five episodes, expiry | 3,799 | 2,812 |
| `audit/run-full limit`, expiry | 4,168 | 1,633 |
| `audit/run-full table-cone`, expiry | **3,194** | **6,475** |
| `audit/run-full limit-cone`, expiry, with the long calms | 6,136 | 2,747 |
| `together`: may a subscriber open it | 34,091 | 7,727 |
| `together`: may a caller open it | 26,657 | 1,675 |
| `together`: does it still sleep | 2,597 | 1,432 |

So `outlast` had been saying "held" of expiry on 15 probes in 4,667. It is for the opposite promise, and now says `EXCUSED` if it runs alone. `run-full` has since been given a long calm after every second episode.

## What was not chosen

- **To count a probe as excused only if it got in.** That was the first draft. It gave `outlast` 4,560 judged and 107 excused, but most of those were dropped by the outage itself, and could not have failed.
- **To fail an unjudged lab test, or to run it again.** CI's host takes up to a third of the CPU. To fail would refuse sound commits, and to run again is to run until it passes. So `scripts/run-apart` lists it, leaves it out of those that passed, and exits with 0. The simulator holds takeovers to 300 ms by its own clock.
- **To take off only the longest stall, or only those of one CPU.** A takeover passes through several threads in turn, and it is not known where each ran.
- **To have a calm lab ignore fewer warnings.** It ignores those with "over 300", but for `cluster.shards`. Ignoring only etcd's failed a test. All that are left are about timers which a calm lab makes long on purpose.
- **Controls from inside in the bench's sweep.** The last listing relies on nothing being sent from inside after a flow has answered. Without them, drops of outbound probes alone can convict a live flow. They cannot hide a lost one.

## What is still excused

- The bench does not notice if no flow at all was fit for an `expired` packet.
- `together` lets a sleeper end early in a small table, under a block limit, or in a fixed address's block. It has no real network, and sends only prompt reports of RADIUS.
- The simulator and the model never reach the real exchange of RADIUS between shards.
- `keel-count` says "Not checked", and passes, with another compiler.

## The check of full tables

An independent test of full tables had a client and a judge of its own. They are now `audit/run-full`. They use the audit's lab, faults, realms and packets, so the second copy of those, `open-bugs/cases/labs/realms.py`, is gone.
Each of its 26 checks has a planted breach that needs no lab. Four of its twelve scenarios were run once, with no breach: `limit`, `table-cone`, `filling-shared` and, with the long calms, `limit-cone`.
With both holders of a shard killed, as `--episodes both_holders_die` does, six checks broke.
