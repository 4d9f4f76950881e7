# `keel forget` misses a new disk that has `lost+found`

**Mended.**

**Found by** an independent test of `keel forget`, which succeeded though none of 60 RADIUS messages was on the remaining disks.

**Cause.** A node took its folder for emptied only if that had no entry at all, and a new ext4 file system has one.

**Fix.** That entry does not count.

**Test.** `a_new_file_system_is_empty`.

**Cost.** None.
