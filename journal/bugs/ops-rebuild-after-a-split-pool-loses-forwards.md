# A rebuild after a split pool lost half of the forwards

**Mended.** An independent test of the operator's tools gave a quarter of `nat.pool` to a named pool, and rebuilt the cluster unchanged. 180 of 400 forwards were dead.

**Cause.** `nat.placement` left the founding pool out unless an address had been added or retired. A split does neither, but shortens the `nat.pool` that is printed.

**Fix.** The founding pool is printed whenever the file would found another.

**Test.** `after_any_changes_the_file_that_is_shown_starts_a_node_and_founds_the_same_cluster`.

**Cost.** Nothing.
