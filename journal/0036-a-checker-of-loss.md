# 0036: A checker of loss

## Problem
The simulator never saw that [a stall and one crash lost flows](0032-kept-copies.md). Half its seeds allowed one fault at a time. In the
other half any shard might start afresh, and the judges then excused its flows on the word of the map.

## The checker
`keel-sim/src/loss/` decides whether a shard may start afresh, and the judges of all three kinds of traffic excuse nothing else.

**The ledger** holds only injected faults. A loss needs N processes to have ended, by a crash or a planned stop. Stalls, cuts, floods,
bad networks and trouble with etcd count for nothing. With three copies there is one exception: two holders, if faults lay between them
and every other node when they were named. An entry with two holders and no such faults is itself a violation.

**Keel's own word is only ever held against it.** Runs are short and crashes many, so a count of them alone would soon permit everything.
So a loss also needs an epoch of that shard whose holders have all ended, later than any in which a running process was said to be
complete. A shard that gives up a copy which is only out of reach fails this.

**When the count goes back to zero.** A fixed quiet time would have to cover a probation and a path's hold-down, 16 s each, and a run's faults
last 3 to 7 s. It would never pass. Instead the count is cleared whenever no fault is in effect and Keel claims all its copies. A Keel that
never claimed them would gain nothing: half the runs stop at N − 1 crashes, and every run must end with N equal tables and packets forwarded
in every shard. A third of those runs must do so with the crashed nodes still down.

A shard whose first owner ends before any packet has left has no flows to lose, and may start afresh.

**Where it is weak.** The check that a shard has two holders of three only when it must is lenient: links start as impaired and are mended late, so an
independent review found that it would excuse a needless pair in 88% of failovers, and always under `--lasting-cuts` and `--bad-path`. Only nodes that are
really dead are ever declared gone.

## The faults
Faults now overlap in every seed. In half, and in all bulk runs, a crash is withheld if the ledger would then permit a loss. After a failover
that replaces a running node, `faults/unprotected.rs` crashes or stalls the new owner, stalls the filling backup, or sends a burst that takes the
retained log to its bound. After a recovery it strikes the recovering owner or its source. A case counts as covered only when the replaced
node then serves.

## What it found
Before copies were kept, 624 of 1,000 seeds failed. Afterwards:

| Seeds | Bug | Regression test |
|---|---|---|
| 3 in 3,000 | A shard that had just started empty released packets while its first backup was filling, so one crash lost them. A backup that gets the log from its first batch is now complete at once | `a_new_shard_releases_nothing_before_a_backup_is_complete` |
| 2 in 1,000 | With two holders of three, a readmitted copy displaced the backup and left the third place empty | `it_joins_a_shard_that_is_short_of_holders_and_displaces_nobody` |

## Where the checker was wrong
- A link was taken to work once its fault had ended. Keel holds it down for seconds, and is whole meanwhile only by a detour.
- A third node must be within reach of both holders, not only of the owner.
- A FIN that ran out its timeout on a replaced owner was never believed. That owner's log can now become the shard's again, so it is believed
  if that node leads or is fetched from before any packet has left in a later epoch.
- When a replaced owner and its successor wrote the same 64 bytes, every node was taken to have the successor's. The replaced owner
  may lead again with its own, if no packet has left that rests on the other.
- Both of those mends fell short, each in one seed of 100,000. In 8200018976 a recovering owner fetched an expiry from an epoch that it had
  held itself, which the guess from the entry left out. Such a timeout is now believed only when an owner serves with that very batch in its log.
  In 8200100446 a replaced owner undid its record and was sent the same bytes by its successor, so the successor's now also counts when it
  alone descends from the last packet released.
- A hairpin that passed the gate just before a rewrite was looked for on the new backups.
- An ICMP error was taken to hold its port for a whole timeout, though it does not prolong its flow. In seeds 8200044984 and 8200099188 a hairpinned
  error waited in the gate while its flow ran out and, with no rest configured, the port went to a new flow, whose packet the judge saw first.
  `mixed/claims.rs` now compares each released packet with every other of its port or holder, in the order judged: a datagram claims the timeout and the rest, and an error the rest.
- Two owners whose clocks differed wrote the same first record of a flow 158 ms apart, and neither released a packet. The one that survived expired on time, and was
  taken for the other. That is the third case of identical bytes. Naming each version by its batch, and not by its bytes, would end them all, and has not been done.
- The copies of a shard had to be caught equal at one instant. In seed 8400018382, after a leap in time, the port-block log spent three seconds on the hourly events that it had missed,
  and the backup was never less than a batch behind. If two seconds show no such instant, each backup must now be seen within 100 ms with exactly what the owner has by then.
  Accepting any match with the owner's last 10 ms was tried first. An independent review showed that it would pass a backup that loses the last batch of a burst.
