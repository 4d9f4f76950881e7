# A printed file could not rebuild a cluster with a smaller pool

**Mended.** An independent test of the latest fixes halved `nat.pool` in what `keel policy show` printed. 0.3.0 accepts that file. It was refused, with advice that did not name `nat.placement`.

**Cause.** [An earlier fix](ops-rebuild-after-a-split-pool-loses-forwards.md) always printed the founding pool, and without the number of shards.

**Fix.** It is printed only if the file would found another, and then with the shards. A pool that has been changed before cannot shrink with the table, so any refusal that would end without it now says to remove it.

**Test.** `the_file_that_is_shown_of_an_unchanged_pool_founds_a_cluster_with_a_smaller_one`, `the_file_that_is_shown_of_a_split_pool_says_what_to_remove_for_more_shards` and `the_file_that_is_shown_of_a_changed_pool_says_what_to_remove_for_a_smaller_one`.

**Cost.** Nothing.
