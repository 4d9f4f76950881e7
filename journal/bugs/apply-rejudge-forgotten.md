# apply-rejudge-forgotten

## How it showed
[log-apply-again](log-apply-again.md) admitted it: a `keel apply --rejudge` that was cut short left forbidden flows alive for good, unless it was run again with the flag.

## Cause
Only the command knew that flows were to be ended.

## Fix
The key `applied` in etcd says so. It is written in the same transaction as the policy, and cleared when every shard's flows have been gone through.
- Any later `keel apply` finishes it first, by the rules that it was meant for, so that a change without the flag still ends no flow of its own. If that fails, nothing is changed, unless the new run has `--rejudge` and so takes its place.
- After 30 s the first node in contact finishes it, and each other node has its turn 30 s later (`node/rejudge.rs`).
- Both name the one version that may judge, so a later policy that arrives meanwhile ends nothing.

The note does not outlast an etcd that is wiped or restored within that time. A run that is cut short before it has stored its rules has changed none, and owes nothing.

## Test
`keel-lab` `apply::a_rejudge_that_was_cut_short_is_finished_by_any_later_apply_or_else_by_the_nodes`. It was seen to fail with the earlier programs, in its first half.

## Cost
One more key in etcd, and one more field in a request for flows (`FORMAT` 11). Interrupting the command no longer calls off the ending of flows. If it takes over 30 s, a node joins in, and the count that it prints is short by that node's part.

## Independent check
Read for a restored or wiped etcd, a stale note, and a later policy that arrives meanwhile: none ends a flow by other rules than were meant.
One gap was found, by reading. The last step of `keel apply`, which releases addresses, read the policy anew and cleared the note, so it lost the debt of another run that had come in between and was then cut short.
It now takes that debt over. The window is a few milliseconds, and no test stages it. The new lab test waits for conditions, and its nodes have 30 s of the 60 that it allows.

That step now has a test, `commands::apply::tests::the_release_of_an_address_takes_over_a_rejudge_that_is_not_known_to_be_finished`. It was seen to fail with the debt dropped. It tests what the step stores, and does not stage the race.
The wiped etcd has since been mended: [apply-rejudge-lost-with-etcd](apply-rejudge-lost-with-etcd.md).
