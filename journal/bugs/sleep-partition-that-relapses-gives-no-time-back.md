# A partition that returns within a second gives no time back

**Mended.** It was in no release.

**Found by** an independent test of the records of faults in format 17. After 1.5 s of partition, 0.5 s of none and 7 s more, 0 of 48 servers got in.

**Cause.** Both nodes' records count times that are under a second apart as one. The last testimony so had the start of the first, which the workers had been told of, and was taken for no news.

**Fix.** What a testimony adds to the known part is news, wherever it starts.

**Test.** `fault_records::one_that_returns_within_a_second_is_told_of_to_its_last_end`.

**Cost.** None.
