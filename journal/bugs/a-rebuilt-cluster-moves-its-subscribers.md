# A cluster that was rebuilt from `keel policy show` moved its subscribers

Once the pool had grown, the printed file founded a cluster with other shards for nearly everybody, and with dead forwards.

**Fix.** The file carries [`nat.placement`](../0211-rebuilding-from-the-policy.md).

**Test.** `the_file_that_is_shown_founds_a_cluster_with_everything_where_it_was`.
