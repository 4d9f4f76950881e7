# stale-after-a-slow-path

## How it showed
It was a lead from [slow_path](slow_path.md). In the simulator a node's paths began to take 0.6 or 1.5 s. The packets that it handed off before it was given up left the cluster that much later.

## Cause
A packet's wait was counted from when it reached the receiver's socket. Nothing counted its time on the path.

## Fix
`keel-cluster/src/paths/overdue.rs`, and `Path::first_fresh` in the worker. Datagrams are numbered, and heartbeats already say how many have been sent. One that was counted a hold ago is stale when it comes, and so is one that was overtaken a hold ago.
If the heartbeats fall silent together with the path, all its packets are dropped until a heartbeat is in time. The log in such datagrams is still taken. [network.md](../../docs/dev/paths.md#packets-that-come-too-late) has the bounds.

A time in each datagram would be more exact. It would take room from every one, and would drop fresh packets whenever a sender's clock had stood still.

## Test
`no_packet_leaves_that_has_spent_long_on_a_path`, in `keel-sim`, holds up all datagrams, a share of them, or the heartbeats too. Each of the three was seen to fail without the fix.

## Cost
One comparison for each datagram, and none for each packet: without link-time optimisation, `keel-count` gives 4,943 instructions for the average packet both before and after. After a node has been silent for a hold, its hand-offs are dropped until its next heartbeat. While a path is dead, the workers get a command every 20 ms.

## Independent check

In the simulator, 4, 13 and 58 nodes ran with the shortest hold, 50 ms, and clocks that drifted by 2% either way. Three were paused for 70 to 400 ms, two of them with their clocks stopped. Nothing counted as overdue before the pauses,
nor from 0.1 s after the longest. A wrong offset makes probes seem late, which fetches a fresh echo. By reading, a restart of either end starts all the counts afresh.

Two ways to drop fresh packets were found by reading, and not tried. If a peer's heartbeats are lost and no relay leads from it, one pause of a hold has its hand-offs dropped until its heartbeats are back.
And where both a round of heartbeats and a round of probes take longer than the hold, an idle path counts as silent until the next heartbeat. With the default hold that takes about a thousand paths for one worker.

Both have since been shown. In each the counts and the heartbeats are just those of a queue that holds up both, so a fix would have to trust the probes' stamps.

## The two ways to drop fresh packets
**A peer whose heartbeats are lost.** A probe that is in time now ends the drops, as a heartbeat does (`InFlight::note_probe`). Its stamp is trusted only if two measures agree, each to within a quarter of the hold: it is in time by the offset
that heartbeats last showed, and it is as quick as the last probe before the silence. The first alone would be fooled if this node's clock had lost time since, and the second alone by a path that was slow already. What came before that probe stays overdue.

**An idle path.** The cause was a round of probes that outlasted the hold. A worker now sends as many small probes as it takes to go round in half of one, or in two turns. The receiver's rule is as it was.

Both expected failures were replaced, since each gave the receiver just what a queue would, and so could pass only if stale packets left again.

| The old test | What was wrong with it | The new one |
|---|---|---|
| `..._after_a_pause_of_a_peer_whose_heartbeats_are_lost` | Its datagrams had no stamps, which a worker's probes have | `hand_offs_are_taken_again_after_a_pause_of_a_peer_whose_heartbeats_are_lost` has the same history with stamps, and wants the drops to end at once |
| `..._an_idle_path_that_waits_for_its_turns_does_not_count_as_silent` | It took a round of 300 ms as given | `an_idle_path_that_waits_for_its_turns_is_never_silent_for_a_hold`, in `keel-worker`, runs a worker with the same 1,440 paths, and pins the longest silence at 100 ms |

Both new tests were seen to fail without their fixes, the second with 300 ms. Two more hold the drops to going on behind a queue, one for each measure.

**Cost.** None up to 480 paths a worker with the default hold, and 192 with the shortest. With 1,440 and the default it sends 288 small probes in 20 ms, and not 96. No format changes.

## What is left
A peer whose heartbeats are lost pauses for 300 ms with its clock stopped. Or it runs on, and a queue begins to hold all its datagrams for 300 ms. Either way the receiver sees 300 ms of silence, and then the next sequence numbers, with stamps that are 300 ms
older than before. The first must be forwarded and the second dropped. Only a round trip tells them apart, and the heartbeats that make it are lost. Probes could carry an echo too, which would change their format and was not tried.

So the fix stays, with that expected failure. The old bug was worse: a single fault, a queue, made packets leave seconds late. What is left needs heartbeats that are lost with no relay, a pause, and a clock that stops or has drifted, and it sends nothing wrong.

## Independent check of those two fixes
In the simulator a queue of 300 or 600 ms held up one path or all, among 2 and 4 nodes, in 960 runs. The heartbeats were in the queue, lost with its start, or lost a second before. The receiver ran on, or was paused in whole, in one worker, or with its clock stopped.
A probe ended the drops only where the clock had stopped, and no run had more late packets than without the fix. That limit, and a bug that was found and fixed, are in [stale-probe-dated-too-early](stale-probe-dated-too-early.md).
Restarts and reordering were checked by reading only: a new run starts with no stamp to compare with, and a probe that overtakes a queue leaves all before it overdue.

The extra probes were checked by reading and by their test. A turn never has more small probes than paths, and nothing changes up to 192 paths. Beyond that a worker that misses full-size probes also asks for them more often, so such a verdict comes sooner, on as many lost probes.

Both old tests were wrong, as the table says. The first's replacement is stricter. The second's pins only the sender, so `an_idle_path_that_waits_for_its_turns_does_not_count_as_silent` is back for the receiver, with the round of 100 ms and one lost probe.
