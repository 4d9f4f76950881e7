# 0041: Mutation testing of the packet path and the state layer

## Problem
The planted bugs of `variants/broken/` show that the tests catch the mistakes that we thought of. They say nothing of the others.
[cargo-mutants](https://mutants.rs) makes one small change at a time, such as `<` for `<=` or a function that does nothing, and runs the tests on each such *mutant*.

## What was run
`make mutants` runs it. [`.cargo/mutants.toml`](../.cargo/mutants.toml) names the files: the state layer, the parsers and rewriting, the flow record, the TCP tracker,
the NAT, and the sorting of frames into trains. Each mutant meets the tests of `keel-state`, `keel-packet`, `keel-functions` and `keel-io`, which take seconds. It does not meet the
simulator, the model check or the lab, which take minutes. Overflow checks are off, as in a release build. The whole run took less than a quarter of an hour on 16 machines of 8 cores, with cargo-mutants 27.1.0.

| Of 2,699 mutants | Before | After |
|---|---|---|
| Caught: a test failed | 1,700 | 1,952 |
| Timed out: a test hung | 177 | 143 |
| Missed | 533 | 315 |
| Did not compile | 289 | 289 |

"After" is not a second whole run. The mutants that had been missed or had timed out were run again, each with the tests of its own crate. No survivor showed a bug or dead code, so only tests changed.

## Would the slower checks have caught them?
The guess was that the simulator catches most survivors that matter. So 126 that looked as if they might were each given 120 seeds, and 8 more with `--bad-path`.
**It caught 42.** Of the other 84, 59 now fail a test. `make test` runs about twenty times as many seeds and would catch some more, but seeds do not help with a check on input that no sound node
sends, or with a path that takes four changes of the map in a certain order. So every survivor that matters got a direct test, whether or not the simulator caught it.

## The survivors that mattered
| What the mutant did | Tests, in `crates/*/tests/` unless `src` is named |
|---|---|
| A repeated batch undid later ones, whose packets had left. A batch that had been undone was sent in place of the next with its number | `protocol/commit`, `new_backup` |
| A backup counted as complete before it had a batch of the epoch. A kept copy passed for a backup, or for caught up with no table. An old report showed a copy to be complete | `new_backup`, `kept_copies`, `entries` |
| An owner with no copy served an empty table. A copy outlived a loss, ports did not rest, or an ill-formed entry was adopted | `entries` |
| An owner wrote after it had stopped, or said too soon that it had drained. An answer to the operator outran the backups | `succession`, `kept_copies`, `commit` |
| Recovery never ended: between logs that differ in two epochs each, or with a source whose batches had been undone | `succession`, `kept_copies` |
| Part of a malformed batch was applied | `malformed` |
| A hand-off lost its side, circled for ever, or waited in vain from epoch 129 on. Detours did nothing | `hand_offs` |
| A deadline counted from an old reading of the clock. Nothing expired under steady traffic. The fast path ignored the bound on the log, and the log's memory was never freed | `expiry`, `fast_path`, `src/log/bytes.rs` |
| A record was indexed twice, or was lost because its hash or its deadline was zero. Half of the key was left out of the hash | `src/store/tests.rs` |
| A SYN-ACK that nobody asked for replaced a connection. A scale was lost or forged. An RST was believed for too long, or not long enough | `middlebox/tcp_*` |
| Records with different keys counted as alike. The address after the subscribers' last was let in. Subscribers' fragments shared an identification | `fast_path`, `sharding`, `fragments` |
| A checksum lost a carry. A flow's frames changed order, or a train was too long for the kernel | `src/checksum.rs`, `formats`, `src/sorter.rs`, `src/outbox.rs` |

## The 315 that are left
They were sorted by reading, which proves nothing.

- **The same program.** 53 put `^` for `|`, nearly all between bits that never overlap. Others put `<=` for `<` where equality cannot happen or does no harm, or change a shift's count by a multiple of 64.
- **Speed alone.** The fast path is not taken, a guess or a hint is wrong, or memory is given back later. The results are the same by design. `make count` is the check for those on the packet path.
- **Pace.** Windows, retransmission, shedding, the rates of copying, expiry and digests, and which copy goes first. Tests assert no rates; the bench measures them.
- **Counters and what the operator is shown.**

Some may matter more than that:
- `Standing::has_complete_table` (two mutants) is caught by the simulator and by the tests of `keel-cluster`, which is what uses it.
- `Cause::is_failover` (two) was caught by neither. It decides which evictions are recorded. The lab's tests read that record, but were not run on these.
- For these no history was found in which the result differs: `Flow::has_mapping_of` comparing other flags (two), a fill that begins in the middle of an epoch (`Replica::accept`), and a source whose log is no later (`Recovery::choose_source`).
  The last two pass the model check's searches in `make test`.
- A late acknowledgement moves a follower's position back (`Follower::handle_ack`). That should only cause batches to be sent again, but the model check ran out of memory on it.
- `undo` accepts the slot just beyond the table. That needs a malformed batch from a node with the cluster's key, stored unread and then undone.

## Not checked
- Other code: `keel-cluster`, `keel-worker`, the node, and the rest of `keel-functions` and `keel-packet` (port blocks, limits, the firewall's rules, fragments, ICMP errors, BFD).
- Prefetches and the model check's hashing, which the configuration leaves out.
- The fuzzers and the lab met no mutant, and the model check only four.
- A hang counts as noticed. It shows that something stopped, not that a test says what.
