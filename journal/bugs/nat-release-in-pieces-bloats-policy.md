# nat-release-in-pieces-bloats-policy

## How it showed

An independent check of [nat-retired-address-unreachable](nat-retired-address-unreachable.md) saw a half-drained /24 released as dozens of ranges. In a unit test a /15 came to 32,768, which is about a megabyte of policy.
A change sends etcd the old policy and the new, and it takes 1.5 MB by default, so no further change could have been stored. That last step was not run.

## Cause

Addresses are vacated in no order, and the policy named every run of them.

## Fix

It names at most 1,024: those that were released before, and then the longest. The others are released when their neighbours are.

## Test

`retired::a_large_range_that_is_vacated_in_many_pieces_leaves_the_policy_small`, which failed without the fix.

## Cost

A vacant address among busy ones may be released later than it could be.
