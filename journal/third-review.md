# A third review: replaced tests, late fixes, and how the fixes meet

An independent check, by someone who wrote none of what it covers. No lab was run for it.

## Replaced tests

**The 2 s limit of `split_with_etcd_on_both_sides`: the old check was wrong, and the new one is as strict as the promise.** This was judged by reading.
The promise is that the side which can carry more gets the traffic, and that Keel says why it does not carry the rest (K1, M1). A shard that lies wholly on the other side has no copy on the side that stays,
so no system that keeps that promise could meet a limit of 2 s for every shard in a cut of 4 s. The new check gives every other shard 300 ms, where the old gave 2 s. It also requires that just one side is in the routes, that it is not the lighter,
that the status counts the stopped shards and names the cause, and that they return within 300 ms of the mend. It takes the stopped shards from the map before the cut, so a torn shard that goes to the wrong side is a breach.
The cut, its length and the dice are as they were. **A copy of the audit with the old limit still reports a breach here**, whenever the side that leaves has a shard of its own.

**`a_heartbeat_with_every_list_full_fits_one_datagram`: stricter than before, with the same limit.** It still tried only workers whose numbers take one byte, and now tries all.
But with 22 paths to a heartbeat, nodes with many pairs of workers [found a dead path too late](bugs/cluster-many-workers-find-dead-paths-late.md). That is mended.

**`put_out_of_step`: the same as before.** A tenth of the 10 ms that every older test has is the 1 ms that it used. With a heartbeat under 10 ms it would do nothing, and no test has one.

## Late fixes

| Fix | Verdict |
|---|---|
| [A new peer rejected for good](bugs/cluster-new-peer-rejected-for-good.md) | Holds, by reading |
| [The head start](bugs/cluster-head-start-outlasts-patience.md) | Holds, by reading. See the first suspicion below |
| [Data after an RST](bugs/nat-data-after-rst-makes-it-sure.md) | Two RSTs that the data overtook still ended the connection. Mended |

## Three suspicions

| Suspicion | Verdict |
|---|---|
| Lighter survivors wait 300 ms for a dead writer | Shown, and [mended](bugs/cluster-dead-writer-holds-up-survivors.md) |
| One pause drops the hand-offs of a peer whose heartbeats are lost | Shown, and [open](bugs/stale-after-a-slow-path.md) |
| An idle path among a thousand counts as silent | Shown, and open with it. The test takes the two rounds' lengths as given, and runs no such cluster |

## The fixes together

**Relays, partitions and failovers written by a peer.** 240 random histories were run on `keel-cluster`'s real `Control`s, with three copies on three to five nodes. Each had two sets of cut links in turn; about half had a node without routers, and half one without etcd.
Six seconds after the last cut, no node entered or left the routes, the map was not churning, and some node with routers was in the routes if any two nodes had a link. Those `Control`s have no workers, so they enlist nothing and lose no ping.
After the mend 28 still had a shard with two copies. Each of those had a node without etcd: a peer writes only its failovers, so such an owner could not add a third holder until it reached etcd again. That has since been [mended](bugs/state-owner-without-etcd-stays-exposed.md).

The rest was only read.

- **A relayed backup** is never among the parted peers, since its relay vouches for it, so it is sent no beacon and weighs for no rival. It cannot make a side give way by itself, as that takes two lost nodes. A peer that is rejected for its paths still answers, and is not taken for one that needs a relay.
  The log in an overdue datagram is still taken, so such a backup loses nothing by that rule.
- **An enlisted copy** is listed, so a peer accepts its takeover. The rewrite that ends an enlistment is passed on too. The "late" bit is the top bit of a batch's age, and enlistment is the batch's kind, so neither can pass for the other. Nothing in the protocol reads that bit.
- **Claims** have one writer for each side and one write at a time, ten a second at most with the default timers. They do not draw on the pace of proposals, and no proposal waits for one in the node.
- **Heartbeats' pages and overdue packets.** After a pause, a path's hand-offs are taken again when a heartbeat has *its* count. With over 48 pairs of workers, that can be some heartbeats after the first.

## The last fixes

Another independent check, mostly by reading. It ran no lab, and only replayed the fuzzer's inputs.

| Fix | Verdict |
|---|---|
| [Only the subscriber prolongs](bugs/nat-outside-prolongs-former-connection.md) | Holds while the subscriber answers, by a test. One that is silent for a whole timeout loses its connection although the server has sent, which is now a known defect |
| [A peer writes a needed backup](bugs/state-owner-without-etcd-stays-exposed.md) | No churn was seen, and a failover goes first. But planned moves that nobody wrote kept shards in one zone. Mended |
| [48 paths to a heartbeat](bugs/cluster-many-workers-find-dead-paths-late.md) | Holds, by reading: the turns skip no pair, whatever the mix of long and short pages |
| [The wait for a dead writer](bugs/cluster-dead-writer-holds-up-survivors.md) | Holds, by reading |
| [Data that overtook two RSTs](bugs/nat-data-after-rst-makes-it-sure.md) | Holds, by reading: it can only keep a connection that would have been forgotten |
| [Total loss after shared loss](bugs/router-link-total-loss-after-shared-loss.md) | Nothing was found in the change, by reading, beyond what its file says |
| [A called peer connects again](bugs/nat-called-peer-reconnects-in-a-scan.md) | The same |

**A dropped SYN that discards former connections** was shown, and is a known defect. It takes a change of `nat.bypass`. It was not mended: the discard is the first half of a replacement that is too large for one transaction,
and a SYN that passed would end those connections too, since the new flow needs their keys. To wait for a second SYN would only ask for one more late copy.

### Changed tests

- **The fuzz target `tcp`: the old judge was wrong.** It refused the challenge of a waiting SYN, which RFC 5961 needs. The new one still refuses all data and FINs that are far from the window, and no longer learns the numbers of what it excuses.
  But it took even the first SYN for one that waits, and so would have missed a stray RST that passed between the handshake and the first data. Now it does not, and the kept inputs still pass. A repeated first SYN, or a simultaneous open, still excused such an RST.
  That has since been closed too: no SYN waits once the only connection has opened. With a tracker that was made to keep the SYN, the judge fails on a new seed, and did not before.
- **The fuzz target `frames`: the old judge was wrong, and the new one is as strict.** A flow that is new after a takeover must still replace one that was due, and must have the ends, deadline and count of a record that was there before.
- **`a_heartbeat_with_every_list_full_fits_one_datagram`: stricter.** It has the same limit, and tries every turn of both kinds of heartbeat. As before, it has no proposal in it.
