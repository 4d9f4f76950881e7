# A printed file could not rebuild a cluster with a smaller pool

**Mended.** An independent test of the latest fixes halved `nat.pool` in what `keel policy show` printed. 0.3.0 accepts that file. It was refused, with advice that did not name `nat.placement`.

**Cause.** [An earlier fix](ops-rebuild-after-a-split-pool-loses-forwards.md) always printed the founding pool, and without the number of shards.

**Fix.** It is printed only if the file would found another, and then with the shards. The manual says to remove the table to shrink a pool that has been changed before. That refusal still does not name the table.

**Test.** `the_file_that_is_shown_of_an_unchanged_pool_founds_a_cluster_with_a_smaller_one` and `the_file_that_is_shown_of_a_split_pool_says_what_to_remove_for_more_shards`.

**Cost.** Nothing.
