# site-no-new-etcd-after-an-earlier-restore-map

## How it showed
Found by an independent test of a site's procedures. After a wipe, `keel restore-map` and later a blackout, the guard called sound disks old, and nobody was served.

## Cause
A node noted the highest revision that it had ever seen. A new etcd counts from the start, so the note seemed ahead of every disk.

## Fix
The note follows the etcd that the node believes: a confirmed one with another cluster id replaces both the id and the revision.

## Test
`last_run::tests::the_revision_of_an_etcd_that_was_wiped_is_forgotten`, and `etcd_recovery::a_restore_loses_no_flow_and_a_later_blackout_needs_no_operator`.

## Cost
None.
