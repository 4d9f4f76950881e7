# The second review

The checks of the fixes changed tests and code in their turn. This is an independent check of those changes. **Everything here was only read, unless it says "Run".** No first case was run again, and no bug was planted to try the judges.

## Changed tests

| Commit | What changed | Was the old one wrong? | Is the new one as strict? |
|---|---|---|---|
| `4b34361` | The plain and bulk judges accept a withheld refresh | Yes: at the default settings such a packet may prolong nothing | Nearly. They count the shortage afresh, and hold the flow to its earlier deadline from both sides. They do not ask how long the subscriber was silent, so `refresh::an_answer_within_half_a_timeout_prolongs_its_flow_however_short_room_is` now does. The rate, the misses and "needed anyway" are left to unit tests too. Large tables are only sampled |
| `4b34361` | Output commit accepts a backup that has the batch which removed the flow | Yes: it looked for a record that was rightly gone | Yes. It applies only to a removed version that prolonged nothing. The removal comes no earlier in the log than the packet's change, `has_batch` compares epochs, and the owner is counted once. So an early release still has one copy |
| `4b34361` | The lab's release test repeats `keel apply` | Yes: an owner with a slow backup rightly declines | **It was not**: a command that never released in the run that retires would have passed. Each try now adds the address again. Run |
| `faffbaa` | Three tests of listings have four nodes | Yes: two nodes cannot protect three copies | Yes. The assertions stand, and the owner is still split from every other node |
| `0bc5dbf`, `faffbaa` | The silent owner's test has a 2 s timeout, and waits for etcd | Yes: a chance failover took away its premise, and nothing promises how soon etcd is reached again | Yes. It measures no time, and the assertions stand |
| `0bc5dbf` | The snapshot test looks for warnings earlier | Yes: the test's own write of the old policy rightly raises one | Yes, for what `keel restore-map` must do. The line "older policy" may come from that write, as it could before |
| `def92ce` | `wait_until_settled` waits for etcd's members | Yes: the next fault could take a second member of three | Yes. It also fails now if a member never joins. A member that is killed as it joins is left to the guard's own tests |
| `efc5292` | The lab restarts an etcd that fails | Yes: the package does | **It was not**: it also restarted after a panic, such as Raft's over a log that went back, and the guard would then have mended the disk unseen. Only exit code 1 is restarted now. A restart could also come after `down` had last looked for processes, and leave a guard behind; `Site::remove` now ends the supervision first. That race was not reproduced. Run: `etcd_forks::` |
| `c3fcbf9` | `data_on_repeated_syn_acks_does_not_open_the_window` | Yes: it expected a step of the attack to pass | Stricter. The test beside it still reaches the old state |
| `c3fcbf9` | `keel-load`'s attack on expired flows | It left out too many | Stricter: flows that ended by FINs out of order are attacked again |
| `f8ca382` | The lab's test of "nobody" deletes the event at each try | Yes: it raced with the scrub | As strict, but both would have waited out a false "nobody". Another check has since made that fail at once. Run |
| `7ef51e3` | The test of `keep_days` kills the node sooner; two rigs have new fields | It raced with the node's own tidying | Yes. The rigs' old seeds draw the same numbers |
| `1df318b` | The simulator aims at two holders of three | No judge or limit changed | It adds faults. It changes what old seeds draw where a shard is short of copies or has three |
| `eeeecf2`, and what followed up to `35bd227` | No existing assertion in the crates was loosened | | |
| `6731ffe`, `95a000f` | After a loss the checker's client mends the stream before a FIN, and challenges an RST. A failed `keel apply` is run again | Yes: it expected an RST beyond lost data to end a connection, which RFC 5961 forbids | Yes. With no loss a connection must still end at once, and the judge is the same. The failed command is still recorded. A FIN that follows lost data is no longer tried there |

## Found in the fixes

**A shorter `timeouts.tcp_s` reopened [nat-pending-syn-never-lapses](bugs/nat-pending-syn-never-lapses.md).** A SYN's age is taken from its flow's deadline and the present timeout. After `keel apply` had shortened that, the age was negative,
and the outside could guess for as long as the difference. Mended: an age under -10 s is refused too. That leaves 20 s at some later time, and a true SYN comes again.
Run: `tcp_reuse::a_shorter_timeout_does_not_give_the_outside_longer_to_guess_at_a_pending_syn` failed without the fix.

**Added addresses could still make [a policy that etcd cannot replace](bugs/apply-long-policy-cannot-be-replaced.md)**, and for good, since none is ever forgotten. With 4,096 shards, the eighth addition of a /20 did so. Mended: `keel apply` refuses a step of over 740,000 bytes
before it stores any, which leaves room for [1,024 released ranges](bugs/nat-release-in-pieces-bloats-policy.md). Such a pool can then grow no further.
Run: `config::policy::tests::the_pool_never_grows_until_etcd_could_not_replace_the_policy` failed without the limit. It compares lengths, and asks no etcd.

**The fix of [apply-stalls-large-map](bugs/apply-stalls-large-map.md) delays the news of a failover**, for a node that does not hear from etcd. It has since been [mended](bugs/cluster-map-told-slowly.md).
Run: the test passes its assertion with `shared_news` turned off. Sending a failover's entries along with those of the change gained only 30 ms with 48 shards, and nothing with 240, so that was not kept.
The rig's node can write but is not told even of its own writes, which may make the figures worse than a real node's.

Two weaknesses of [etcd's guard](bugs/etcd-guard-loses-good-disk.md) were seen but not reproduced. Both matter only once most disks are lost, and have since been [mended](bugs/etcd-guard-stale-note.md):
- The note `member/given-up` stays after the member has a log again. If only `member/wal` is then lost, that disk is not counted as lost.
- A second try at joining replaces `previous`, the disk that was put aside, with the empty one of the first try.

## What held

- **The largest heartbeat.** Run: with 48 nodes, every path bad, 32 reports of paths, 32 stranded shards, 16 entries and counters of great age, it is 1,369 bytes, and 1,429 with its seal and headers. So it fits an MTU of 1,500.
  With a smaller one, or many more nodes, it goes in sealed pieces. The entries of a change take the place of the usual page, and add nothing.
- **Rules 17 and 18.** Run: `policy::a_change_of_the_policy_keeps_an_awaited_copy_and_its_node_is_a_backup_again_though_behind`, with three copies and with two zones. Rule 16 adds nothing to heartbeats or entries; the three were not run together.
- **By reading alone**, no way was found round apply-version-used-twice (beyond what it admits), apply-overtaken-blames-etcd, nat-one-way-flows-end-with-room-to-spare, nat-stream-ended-with-no-sweep, nat-straddling-data-makes-rst-exact,
  nat-forged-segments-walk-the-window, the guard's order of starting, log-who-calendar-slewed or log-who-skew-of-failovers.
  That was before `35bd227`, which believes straddling data again if its acknowledgement is current, and lists what that leaves open. The fixes in `0e351dd` were not attacked.

## A check of this review's own fixes
By reading alone. 1,024 released ranges take at most 35,000 bytes, which fits in the 46,000 that the limit on a policy leaves. The pending SYN's 20 s are as admitted above. Nothing more was found.
