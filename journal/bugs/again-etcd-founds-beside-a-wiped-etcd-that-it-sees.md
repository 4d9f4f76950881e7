# again-etcd-founds-beside-a-wiped-etcd-that-it-sees

## How it showed
An independent test of [the rule for founding](etcd-founded-twice-after-an-old-disk.md) found it. Four of five members were off while an operator wiped etcd and made a new one on three servers. After a blackout the four founded another, although two of the three answered with its disks. Two clusters then served one pool.

## Cause
A log more than a majority overrode every rival. It rules out an etcd that a majority founded, but not one that an operator made.

## Fix
It now excuses only servers that are off, and claimants. A disk of another etcd stops the founding if that etcd could have a second server, seen or off.

## Test
`succession::tests::an_extra_log_does_not_outweigh_a_disk_of_another_etcd`. The model has no wipes.

## Cost
With five members too, a spare with a stale disk and one server that stays off take an operator.

The four still founded an etcd if every server of the operator's was off. So [the extra log now excuses nothing](etcd-founded-twice-after-an-old-disk.md#the-first-rule-was-taken-out-again): `disks_that_missed_a_wipe_found_no_etcd_while_the_new_one_is_off`.
