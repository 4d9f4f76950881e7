# An archive that hangs makes every node give up its own disk

**Mended.**

**Found by** an independent test of the operator's tools. After questions about old hours, no event reached any disk, and new subscribers were refused.

**Cause.** With 256 reads left behind, wherever they were, every path counted as hung.

**Fix.** Hours that are symbolic links have a count of their own.

**Test.** `an_archive_that_hangs_does_not_take_the_nodes_own_disk_with_it`.

**Cost.** One `lstat` for each use of a file.
