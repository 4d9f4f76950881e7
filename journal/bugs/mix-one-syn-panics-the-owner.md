# One packet stopped its owner, and each node that took over

**Found by** an independent test of features together, and earlier by seed 1247663733057 of `keel-sim --classes`, which was wrongly put down to the simulator.

**How it showed.** With wide records, both logs, a `cluster.mtu` of 1400 or less and three changes of policy, a SYN that came while a backup was filling panicked its owner: "a transaction is larger than a batch". The sender tried again, so both survivors of one kill stopped. A record that contradicted its table did the same, after a new `subscriber_length`.

**Cause.** A batch had to fit a datagram, and a transaction a batch. That rested on a count of seven records, which nothing enforced, and which each feature ate into. Both checks stopped the node, although their conditions depended on input.

## Options

| Option | Verdict |
|---|---|
| Count the largest transaction anew, and raise the least `cluster.mtu` | By that test's count, a waiting `held` event makes it too long for the default MTU too. The next feature would break the count again |
| Split an opening into several transactions | Each needs a state in between that a backup can take over |
| Let one transaction be a batch of any length | **Chosen.** The link already sends any message in pieces, in format 14 too. The bound is now the log's chunk, 16 kB, whatever the MTU: 54 wide records that are each sent to a filling backup, removed and inserted. The largest opening touches about a dozen |
| Catch the panic | The programs abort on one, and the derived state would be half changed |
| Have `insert` and `update` return an error | Every caller would need a way back, in functions that others write too |
| Let the transaction run to its end, and undo it from the log | **Chosen.** From the first objection on, the derived state is shown nothing, and records and indexes go on as usual. The undo is that of rule 7 |

**Fix.** `store/objection.rs`, and `refuse` in `owner/writer.rs`. What it emitted is dropped, and its packet is `drop_refused`. Records that it touched already count as sent to a filling backup, so they are logged whole.
Damaged memory can cause an objection too. So the owner passes through its table to see whether the records bear it out, and stops if not. It does that once in ten seconds at most, or a sender could keep it at that. Damage that first shows within ten seconds of a true objection is so found later, and its transactions are refused meanwhile.

**A wrong guess.** The first check looked only for a record in the way. The test that flips every bit of an occupancy showed three bits that it missed, so it also looks at the free blocks and the added addresses.

**Tests.** `protocol::transactions`, and `damage::an_owner_refuses_…`, which replaces the test that demanded the stop. The engines' test rig, the simulator, the storm and every `TestLab` fail on a refusal.

**Cost.** Two comparisons for each transaction and one for each change, and none on the fast path. No change of format.

**An independent test of the fix** made over 75,000 refusals through kills, fills and resizes, and ran the long transaction at an MTU of 1200 with backups of 0.2.0. It found that `keel explain` of a refused packet left the objection standing, and the owner then panicked. A rehearsal now takes it back in the same way: `a_rehearsal_of_one_is_refused_too_…`.
