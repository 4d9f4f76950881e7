# A disk that is short of room is refilled with flows for ever

**Mended.** It was in no release.

**Found by** an independent test of [the fix for swapped disks](disk-swapped-disk-is-not-refilled-with-flows.md). An idle node with a disk of 100 MB wrote 34 MB in a minute.

**Cause.** Twins now ask about every segment, and took one that had been deleted for its room for one that was lost.

**Fix.** A node answers for such a segment as it was, until it would have expired.

**Test.** `a_disk_is_not_refilled_with_what_it_has_deleted_for_room`.

**Cost.** None.
