# etcd-guard-note-outlives-log

## How it showed
By reading, in a check of [an earlier fix](etcd-guard-stale-note.md), and then in a lab. A member had once joined through the guard. Its `member/wal` and `member/snap/db` were deleted, and a second member lost its whole disk.
The guards counted one lost disk, and let etcd start. With two of three lost, they cannot know that the third has the latest writes, and must wait for the operator.

## Cause
The guard notes that it has emptied a disk, and cannot take the note away once the member has a log, since by then it has become etcd. Without its log and its contents, the disk was again just as the guard had left it.

## Fix
etcd itself now ends the note. The guard also makes the folder `member/wal.tmp`, in which etcd prepares its first log before it renames that to `member/wal`. The note counts only beside that folder, or beside a log that etcd has begun
and no leader has written to. A disk that has lost its log has neither.

A copy of the disk from the very moment of joining still passes for given up. That is an old disk, which no member can recognise, and rule 16 allows for a minority of those.

## Test
`etcd_forks::a_disk_that_has_lost_only_its_log_and_its_contents_counts_as_lost`, in a lab with the real etcd, failed with the earlier `keel`.
`etcd_guard::disk::tests::a_disk_that_loses_only_its_log_and_its_contents_was_not_given_up` was the expected failure. Its stand-in for etcd now renames the folder as etcd does.
`a_disk_whose_member_is_killed_with_a_log_that_has_no_entry_yet_was_given_up` holds the other side.

## Cost
One empty folder. etcd removes and remakes it, and a member that is killed between those two calls counts as lost, which errs on the safe side.

## Independent check
By reading: can the folder outlast the birth of a log, and so bring the bug back? Only if etcd starts on a disk that has both. A guard that is killed while it empties a disk leaves both, but no member resumes from a log that has had no leader,
and every other start empties the disk first. Nothing was found, and the lab test passed on a loaded machine.

The stand-in for etcd is faithful, as the lab test shows with the real one: it would fail if the folder stayed. The stand-in makes the folder if it is missing, as etcd does, so it is the other tests of that file that hold the guard to making it.
