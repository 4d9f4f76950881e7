# nat-off-apply-breaks-for-good

## How it showed

With the NAT off and a pool left in the file, each `keel apply` made the stored policy larger, until etcd refused it.

## Cause

`Policy::steps` asked the plans which addresses they had, and without a NAT they have none. So each time the whole pool was new, and was added and retired.

## Fix

Without a NAT, the NAT's part of the policy is carried over as it is.

## Test

`policy::without_a_nat_the_pool_in_the_file_is_no_change`, which failed on the old code. The first case says `mended`.

## Cost

None. A policy that has already grown is not trimmed, since a cluster of this format starts with a new one.

## Independent check

The code was read against this account, and the first case run again. It says `mended`, and nothing was found. No existing test was changed.
