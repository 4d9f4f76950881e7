# ops-rollback-run-again-after-a-restore-restores-the-bad-rules

Found by an independent test of the operator's tools. A rollback was interrupted, etcd was restored from a snapshot from before it, and the same command was run again. It put the bad rules back.

- **Cause.** Only etcd notes that a rollback has begun. The restore lost that note, and no note meant that it had finished.
- **Fix.** Every version is stored with a note of its number, which one that the nodes wrote back lacks. Without it, a rollback that would undo a rollback changes nothing, and asks for a version.
- **Test.** `policy_history::a_rollback_that_is_run_again_after_a_restore_…`.
- **Cost.** After such a restore, a rollback that had finished is also undone only by naming a version.
- **A second way**, found by reading. A finished `--rejudge`, or a version that changes no setting, as when addresses are released, wrote that note again. So `keel restore-map` now notes the version that came back without one, in `@history/restored`, which nothing else writes. The first check stays, for a `keel restore-map` of 0.2.0. Test: `policy_history::nor_does_a_restored_rollback_undo_itself_…`.
