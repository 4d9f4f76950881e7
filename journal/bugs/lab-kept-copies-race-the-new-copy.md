# lab-kept-copies-race-the-new-copy

## How it showed
`kept_copies::flows_survive_a_kill_before_the_stalled_node_returns` failed once, at a load average of 130, with "no log is retained". The shard had been protected by its new backup 0.8 s after the stall.

## Cause
The test was wrong, and Keel was right to let the kept copy go. All three tests of `kept_copies.rs` assumed that a new copy takes seconds, at 16 batches in a round trip.
The window now grows to 256 batches, and the copy takes 0.7 to 0.9 s. Pausing the node, opening flows and asking for the status take 0.4 s, and the kill or the return comes after that.

No other lab test was found to assume this, by a search of the suite for what concerns copies. `three_copies` has no node to take a new copy, and the test of the I/O thread in `settings::node` already repeats its fault if the copy ends too soon.

## Fix
A scene starts over, in a new lab, if a new copy is seen to have been complete too soon. Any other error fails the test at once, and so does a sixth such attempt. Every assertion, limit and workload is as it was, and one attempt must pass them all.

| Where | It starts over only if |
|---|---|
| After the stall, no log is retained | a new holder itself counts the 150,000 flows |
| The stalled node is not readmitted | it has been let go, and a new holder counts them |
| After the kill, the shard is not closed | a new holder owns it, and counts them |
| No recovery is told, though every flow is alive | a new holder counted them just after the kill, before etcd was back |
| Owner and backup were killed together | the map no longer lists the kept copy, which it did after the stall. Nobody is left to count |

The counts are a node's and not a shard's, so two half copies on one node can pass for a whole one. That costs an attempt, and passes no test.

**Tried first, and taken out:** holding the copy back with a link of 16 Mbit/s from the partner's worker. It passed as it stood. With delays put in, on a very busy machine, its queue reached 80 ms, and the new backup was itself replaced. That is another scene.
To cut the path does not do either, since the copy travels in the log's batches, and flows must open meanwhile.

## Test
At a load average of about 100:
- A delay of 1.5 s was put into the first attempt: before the status (three tests), after it (three tests), and before the kill that follows the catching up (one). Each of the seven started over once, and passed.
- With no delay all three passed at the first attempt, in 24 s together.
- `flows_survive_a_kill_before_the_stalled_node_returns` fails at its first attempt with each of three planted bugs: `rule-13-retain` ("no log is retained"), `rule-12-table` (a flow is lost), and `rule-15-filling` (a node stops at an invariant). No planted bug names these lab tests.

## Cost
None to Keel, and one more lab for each race that is lost. A machine so slow that the test loses six times running still fails it, and is told why.

## Also in that run: "the cluster could not be overloaded"
`overload::it_sheds_packets_and_causes_no_failover` offered about 400,000 packets with 1, 2, 4 or 8 threads, and all were carried. It was not changed.
Its flood shares one CPU with the workers. With Linux's autogroups each node, being a session, has a full share of that CPU. The flood has only a part of one share, which is divided among all that is runnable in the test's session.
- With 100 busy loops in that session, all on another CPU, it failed in the same way: 8 threads offered 190,272 packets, and 165,157 were carried.
- In a session of its own, beside the tests of `floods` and `floods_of_flows`, three labs at a time and at a load average of 95, one thread was enough both times: it offered 2.3 and 5.9 times what was carried.

So the suite's three labs alone are not expected to cause it: their daemons are in other sessions, and it would take tens of busy threads in the test program itself. That is one run and a reason, and no proof. A build or a simulation that is started from the same session can cause it.

## Independent check
**The old test was wrong.** Rules 13 and 15 let the log and the kept copy go once the shard is protected, and nothing made the test's steps come before that.

**The new one was not as strict.** One attempt did have to pass every old assertion, so a fault that shows every time still failed it. But one that shows only now and then could be retried away. Two ways were found by reading, and mended:
- A scene that started over was not judged at all. A stalled node that panicked on its return was not readmitted, so the new copy became complete, and that was taken for a lost race. Lost flows and the load's record were thrown away with the lab.
  Now no node may have exited but those that the test killed. Unless two holders were killed, the stalled node is also resumed, the flows must be alive and counted, no shard may have a loss, `keel verify` must pass, and any load must have had its promises kept. Only then does the scene start over.
- With owner and new backup both killed, the scene started over if another node owned the shard and counted the flows. That is how serving from the copy that is behind would look, which this test is there to catch. That start-over is taken out.

Run at a load average of about 100: all three pass at the first attempt. With 2.5 s put in before the status, or after it, each of the six started over once, was found unharmed, and passed.
With the stalled node killed just after its return, in the first attempt only, the test fails with "n3 has exited". The planted bugs were not run again, and none was planted for the second way.

**Where it is still less strict than the old test.** These look like a lost race from outside. If they do no harm in that attempt, they fail the test only by coming six times running:
- A log or kept copy that is let go early, when the new copy is complete by the time its holder is asked, or two half copies on one node pass for a whole one.
- A node that lives, but is not readmitted before the new copy is complete.
- After owner and backup were killed, a kept copy that the map drops wrongly. Only the map can be asked there.

Tests that do not race cover retention and readmission: `kept_copies` in `keel-state`, and `readmission` in `keel-cluster`.
