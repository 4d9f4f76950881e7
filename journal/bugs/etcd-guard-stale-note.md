# etcd-guard-stale-note

## How it showed
By reading, in [a review of the fixes](../second-review.md). A member that had once joined, and later lost only its log, was not counted as having lost its disk. With one more such disk, etcd could have started without its latest writes.
And a second try at joining replaced the disk that had been put aside with the empty one of the first try.

## Cause
The guard's [note](etcd-guard-loses-good-disk.md) that it has emptied a disk is never removed, since the guard becomes etcd.

## Fix
The note lies beside etcd's contents, and counts only while those are empty. So a disk that has joined and then lost its log has either contents or no note. A try that left nothing is deleted, and not put aside.

## Test
`etcd_guard::disk::tests::a_disk_that_loses_its_log_after_it_has_joined_was_not_given_up` and `a_second_try_at_joining_keeps_the_disk_that_was_put_aside`.

## Cost
A member that is killed between getting the leader's contents and writing its log counts as lost, which errs on the safe side. etcd logs a warning about the note's file when it starts.

## Independent check
By reading: a kill between any two steps of a second try leaves the note and no log, and keeps the disk that was put aside.
A disk from which both the log and the file `db` are deleted by hand, but not their folder `snap`, still passed for one that the guard gave up. That has since been [mended](etcd-guard-note-outlives-log.md).
