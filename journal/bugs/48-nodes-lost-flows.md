# 48-nodes-lost-flows

**In short:** no flow is known to have been lost. The map stopped changing at about the time of the kill, so the killed node's shards hung, and the judge called their silent flows lost.
That much follows from the report, and was reproduced. *Why* the map stood still in that run is inferred, since no logs were kept. Two faults of Keel's that can cause or prolong it were found, and both are mended.

## How it showed

`keel-lab bench harborline-failover.toml --nodes 48 --steering direct --scale 0.2 --pace 0.25 --seed 7274`, on one slow machine, reported 146,723 lost flows and 200,783 unjudged. The kill of n39 at 10 s was followed by a loss
that lasted to the end, and 3% of the shards were unprotected 122 s later. Four more runs were clean.

## Cause

### What the report shows

The counters cover the 75 s of load, and not the sweep.

| | |
|---|---|
| No table was lost | There is no `drop_shard_resting` or `copies_discarded`. `drop_no_flow` is 55.7% of the unsolicited and expired packets that were sent, and `drop_out_of_window` 55.8% of its kind, so hostile traffic accounts for all of it. A shard that had lost its flows would have added thousands a second |
| Four or five shards were silent | 3% of 144. The flows that left three probes unanswered, about 343,000, are that many shards' worth. n39 held about six |
| Their silence began with the kill | The loss of 64.9 s is charged to the kill, and none that began after 25 s lasted more than 10.7 s |
| They were of two kinds | About half of the convicted flows were listed intact, and 732,834 packets met `drop_log_full`: owners whose backup is dead, and has not been replaced. The example of the other half "could not be listed": shards whose owner is dead, and has not been replaced |
| n39 never came back | A node that restarts sends before all its peers know it, so every other report with a restart that was looked at has `messages_from_stranger` or `drop_kernel_strangers`. This one has neither. And had its peers learnt of a new run, each of the packets handed off to the old one would be in `messages_unsent`, which is only 6,772 |

A node exits if etcd does not answer it for 10 s as it starts, and the lab does not start it again. So all of this has one explanation: **from about 10 s on, etcd made no rewrite.** `handovers_overdue` fits too, and so does the lack of
false failovers on so slow a machine. The copies and `batches_out_of_order` are put down to moves before that, when the generator stalled and nodes lost their routers. `messages_unsent` also counts datagrams that missed their deadline in overload. Neither
is shown.

### What was reproduced, on the unmended code

- **The report.** On 16 nodes at scale 0.03, with etcd's members frozen from 7 s on: 78,777 "lost" flows, of which 37,203 were still listed; the same two examples; a loss of 65.0 s; never protected again; no false failover;
  neither counter of strangers; and the restarted node gone with "cannot use etcd". That load was too light to fill a log, so `drop_log_full` did not appear.
- **An etcd that runs, and answers nothing.** On 20 nodes, etcd's members shared one CPU with busy loops, and for 30 s random threads of the whole lab were frozen for up to 0.9 s, as when a host takes virtual CPUs away. In all three such runs the killed node's shards
  hung for 34 s, and the restarted node exited. In one, no node reached etcd for 54 s, of which the last 25 came after the freezing had ended, and the judge reported 545 lost flows, all still listed.
  etcd's logs show why. It had applied about 2,200 entries some seconds after the freezing ended, and then worked through about 40,000 more. That they were the nodes' repeated proposals is inferred from their number: nothing else writes. With no freezing, and only a pause of 5 s, an etcd beside more busy loops than that recovered at once.
- **Not the log or the copy.** In 14 runs on 12 to 20 nodes with such freezing, and no busy loops beside etcd, there were up to 192 false failovers, with unsent and reordered batches. No flow was lost, and every shard was protected again. Reading the code of resending, retention and the send queue found no way to hang either.

### The faults

1. **Nodes buried a slow etcd.** A node repeated its proposal every 12 to 20 ms, to all three members, for a second after *any* rewrite in it was new. While nodes' opinions of each other keep changing, that second never ends. etcd applies every copy, though its sender gave up long ago,
   and answers no read until it has. The backlog grows with the number of nodes and the length of the trouble. *That this is what kept etcd from answering for the last minute of the 48-node run is inferred.*
2. **A healthy etcd could be taken to have gone back.** An entry was dated by the clock reading at the start of the control thread's round. If that thread then stalled, the entry seemed older than a read of etcd that had begun before it was written. One node's alarm stops every rewrite in the cluster, and it lasted until a connection broke.
   This is shown only by a test: no lab run raised the alarm, not even one that tried to. It would not explain n39's absence, but could have kept the map still after etcd recovered.
3. **The judge took a hung shard for lost flows.** A try counts if no other probe was dropped at the time, and only a flow that answers sooner or later can show a drop. A shard that never answers shows none.
4. **The bench kept nothing** that would tell these apart, and did not notice that a node had exited.

## Fix

1. `keel-cluster/src/control/pace.rs`. A node may make 80 proposals in quick succession. It earns back two a second, and ten for each rewrite that etcd makes. With none left it makes four a second at most. A rewrite that is no failover is repeated after a wait that doubles: 7 times in the first second, where it was 77.
2. An entry counts as known from the start of the *next* round (`keel-cluster/src/map.rs`). Since the change that guards etcd's history, a node that finds etcd behind also reads it again every second.
3. Each listing now comes with the shards that `keel status` counts as stalled. A flow of such a shard that leaves three probes unanswered is unjudged, is counted in `flows_stalled`, and the example gives the cause. **The run fails as before, with the same exit status.**
   A flow that is missing from a listing or miscounted is a breach even in a stalled shard, and silence in any other shard is still a loss.
4. The report has `troubles`: each process that had exited, with the end of its log, and the last warnings of `keel status`.

## Test

In keel-cluster, each seen to fail without its fix:

- `slow_etcd::a_node_that_keeps_changing_its_mind_does_not_flood_an_etcd_that_is_silent`
- `slow_etcd::a_planned_move_is_asked_for_less_and_less_often_and_is_made_once_etcd_answers`
- `slow_etcd::an_entry_that_came_during_a_stall_is_not_missed_in_a_read_that_began_during_that_stall`

In keel-load, `survival::the_silent_flows_of_a_stalled_shard_are_not_called_lost_and_still_fail_the_run`, whose first half shows the old verdict on the same traffic, and `a_stall_excuses_no_flow_that_is_missing_or_miscounted`.

Without the limit, the first test's node makes 2,998 proposals in half a minute, and with it at most 200.

On the lab, after the fix:

- With etcd frozen as above (scale 0.02, 42 s), the bench reports no lost flow and 65,869 unjudged, 52,227 of them stalled. `troubles` has the node that exited, with its reason, and the stalled shards.
- The run that had gone 54 s without etcd was made three more times. The kill's longest loss was 6.2, 6.9 and 8.2 s, where it had been 34 s. etcd applied 8,000 to 15,000 entries in all, where it had applied 41,000. No flow was lost or unjudged.
  In the first, etcd was still out of reach for some 20 s, and the restarted node exited. In the other two it rejoined. There were 86 to 242 false failovers, where there had been 21, since etcd now takes them. With only the doubling waits, and no limit, the loss lasted 32 s.
  These runs vary much, and the code had other changes by then.

## Cost

Nothing for a packet, and no format between nodes. A planned rewrite whose first tries are lost comes up to twice as late. A node that has spent its 80 proposals on a silent etcd may take 500 ms to ask again, as it already did after the first second.
Each listing of the bench ends with one more `keel status`.

## What is left

- The 48-node run itself was not repeated. On the 7 CPUs at hand 48 nodes did not start, even with almost no traffic. In one of the two tries etcd was electing three times a second, and a node gave up on it.
- While etcd is starved no shard changes hands, whatever the nodes do. Their reads are not paced: each node reads the whole again from a member whenever that has been silent for a second. Pacing those as well made no difference in a trial with 48 clients.
- The copies of one proposal still go to all three members.

## Independent check
**Pacing.** One way to make a takeover late was found and mended: [cluster-pace-spent-by-false-alarm](cluster-pace-spent-by-false-alarm.md). The rest was judged by reading. A proposal costs the same however many
shards it has, and each rewrite earns ten, so many shards or the loss of a zone leave more of the burst, and not less. In a long outage the slow retries are free, so the burst is earned back while it lasts.
A first request half a second after the last is never refused.

**Dating.** By reading, a regression is newly missed only by a read that began between the round in which the entry was learnt and the next. The next read finds it, and a restored or wiped etcd is caught by rule 16 whatever it holds.

**The judge is as strict.** A flow that the stall excuses always ends as a breach or as unjudged, and either gives exit status 1, before any other. `make stalls` and `make soak` accept only 0 and 3,
`scripts/number` counts unjudged flows as a failure, and each lab test that demands no breach of a bench also demands that status or no unjudged flow. This was traced through the code, and those targets were not run.
One thing is less: `--lost` does not list such flows.
