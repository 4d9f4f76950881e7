# One file that cannot be read holds up a further collector

**Mended.**

**Found by** an independent test of the log's disks and collectors, which saw a node connect again each second.

**Cause.** `Tail::send_all` took a failure of the disk for one of the connection. Each new one began with the same 300,000 events, and ended at the same file.

**Fix.** The file is warned of and tried again, and the others go on.

**Test.** `a_file_that_cannot_be_read_is_warned_of_and_holds_up_no_other`.

**Cost.** None.
