# state-draining-backup-counts-as-cover

## How it showed
It was found by reading, and then reproduced on real `Control`s. A shard had surplus backups, two of them in the other zone. One of those was draining, and the other had just fallen silent.
Two planned rewrites dropped both and emptied `past`, which left every copy in one zone.

## Cause
The silent backup was taken for surplus, since the draining one covered its zone. The draining one then went too, since it counts for no zone (rule 18).

## Fix
A backup that drains no longer counts for its zone when the steward asks whether a shard is exposed (`steward/exposure.rs`), as it did not when it asked whom to add.
A first fix changed only the choice of the surplus backup. The test still failed, since the failover that followed let the silent copy go for the same reason.

## Test
`exposure::a_backup_that_drains_is_no_cover_for_the_other_in_its_zone`, in `keel-cluster`, was seen to fail without the fix. There is no case on a lab.

## Cost
A shard whose only backup in another zone drains counts as exposed, so a failover adds a backup in that zone at once, and not by the planned move that would follow.

## Independent check
The test, in its final form, fails when `is_exposed` counts a draining backup again.
