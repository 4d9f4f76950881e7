# A half-written `.gz` hides the plain file

**Mended.**

**Found by** an independent reading of the log's code. While `gzip` is at work on a file, or after it was interrupted, `keel who` reads only what has been compressed so far.

**Cause.** The two files were read as one, the compressed one first, and its early end ended both.

**Fix.** The plain file is read all the same, and the failure is told after it.

**Test.** `a_file_that_is_being_packed_is_still_read_whole`.

**Cost.** None.
