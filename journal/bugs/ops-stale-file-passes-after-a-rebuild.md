# A stale file was taken after a rebuild

**Mended.** An independent test of the operator's tools rebuilt a cluster at version 2, made one edit, and applied a node's own file. The edit was undone without `--force`.

**Cause.** A file named its base only by a number, and a new cluster counts from 1 again.

**Fix.** `keel policy show` also writes `based_on_digest`, a hash of the settings. It does so from format 17 on, since the last release refuses the key.

**Test.** `a_file_that_is_based_on_another_version_of_the_same_number_is_stale`.

**Cost.** A file that 0.3.0 printed still goes by its number alone.
