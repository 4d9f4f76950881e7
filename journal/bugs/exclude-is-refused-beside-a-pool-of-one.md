# `nat.exclude` was refused beside a small named pool

The error blamed the other pool. The file was [planned twice, with two sizes of the founding pool](../0211-rebuilding-from-the-policy.md).

**Fix.** Both plans are built from the policy.

**Test.** `an_address_can_be_excluded_beside_a_pool_of_one_whichever_shard_that_is_in`.
