# Leads on etcd and the commands

Independent tests of 0.2.0 gave these, with no case.

| Lead | Outcome |
|---|---|
| With five members, two guards ran the old etcd after a founding | [Mended](site-late-server-leaves-two-confirmed-etcds.md) |
| Four drains at once all pass | [Mended](drains-at-once-all-pass.md) |
| After a restore with `--off` for every node, shards stay closed until `keel forget` | The page was wrong, and is corrected. A shard rests once each of its nodes has restarted or is forgotten, as rule 11 wants. By reading |
| A damaged key under `@history/` is not named | Mended. `keel policy history` failed as if the policy in force were damaged. It now names the version and its key: `a_damaged_version_in_the_history_is_named_by_its_key` |
| `check-config` passes a `last_run_file` of a later format | [Mended](site-check-config-passes-files-that-cannot-start.md) |
| A hung agent's children outlive it, and fencing ends at a full mailbox | [Mended](fencing-stops-or-leaves-children.md) |
| `policy confirm` fails when run again | [Mended](admin-rollback-run-again-restores-the-bad-rules.md) |
| The case of [the failovers' notes](cluster-failover-notes-pile-up.md) no longer finishes | Not mended. It writes 400,000 keys that no supported release writes. 0.2.0 stopped skipping them, so each is a damaged key, and each batch makes every node read everything again. Keel's own keys stay a fixed number. Skipping them again would be code for programs from before 0.1.0, and would not help against a pile under any other name. Such a cluster is made anew under another name, and with its 400,000 keys under the old one the case passes. To read only Keel's own ranges would take a transaction, which a full etcd 3.4 may refuse; that was not tried |
