# again-etcd-founds-while-a-node-runs

## How it showed
An independent test of [the rule for founding](etcd-founded-twice-after-an-old-disk.md) found it. A node had restarted with a read-only `node.last_run_file`. The other servers lost power, and founded a new etcd while it ran on with its flows.

## Cause
Nobody locks the note of an earlier run, so the guard reported that run as over. `judge` passed over it, and did not miss the note of the current one.

## Fix
Such a note [stops a founding again](again-etcd-visibly-old-disk-founds-with-a-replaced-policy.md).

## Test
`refounding::tests::the_note_of_an_earlier_run_rules_a_new_etcd_out_on_a_member_and_on_a_spare`.

## Cost
As there.
