# apply-version-used-twice

## How it showed

[log-apply-skips-owner](log-apply-skips-owner.md) admitted this, and an independent check reproduced it. Only n3 saw version 2. Then the stored policy was damaged, and n3 was cut off. `keel apply` replaced the policy
and said "Version 2 is in force". n3 came back, was given shards, and let 51 of 200 forbidden flows through by its own version 2.

## Cause

With the stored policy lost, the command numbered its version above all that it could find. A silent node may have more. Had that node's number been the higher, the others would even have fetched its rules.

## Fix

If the stored policy is unusable or missing, and a node does not answer, the command leaves out 10,000 numbers, and says so. The silent node is then behind when it returns (rule 17).

## Test

`keel-lab` `etcd_damaged::an_unreadable_policy_is_replaced_under_a_number_that_no_silent_node_can_have`, which was seen to fail without the fix. The first steps now let 0 of 200 through.

## Cost

A gap in the numbers. One could still be used twice if the replacement too reached only a node that then fell silent, and was damaged in its turn.

That has since been mended: [apply-version-repeats-after-two-damages](apply-version-repeats-after-two-damages.md).
