# apply-rejudge-lost-with-etcd

## How it showed
By reading: [apply-rejudge-forgotten](apply-rejudge-forgotten.md) admitted that a `--rejudge` which was cut short was never finished, if etcd was then wiped or restored.

## Cause
Only etcd's note said that it was owed, and `keel restore-map` has only what the nodes know.

## Fix
The policy itself says that the flows which it forbids are to be ended, so that goes wherever the policy goes. The note now only says that this has been done. Without such a note for that very version, it is owed.
To do it twice does no harm, since no flow that a version forbids can open under it. A `--rejudge` that changes no rule stores a new version, where it used to write only the note.
A node looks at the policy that it has, and no longer follows the note.

## Test
`keel-lab` `apply::a_rejudge_that_was_cut_short_is_finished_although_etcd_is_wiped`. It was seen to fail with a missing note taken to mean that nothing is owed, as it did before.
`commands::apply::tests::the_release_of_an_address_takes_over_a_rejudge_that_is_not_known_to_be_finished` has the notes of a wiped and a restored etcd too.

## Cost
One more field in the stored policy, written only where it is true, which earlier programs refuse. After a wipe or a restore, the next `keel apply` or a node that starts may go through the flows once more for a rejudge that was finished.
Each node reads etcd once for each such version. While etcd is down, or has not been mended, the nodes wait, and the forbidden flows go on.

## Independent check
Read for a rejudge that is repeated without end, skipped, or inherited by a version that did not ask for it. Each maker of a version sets the flag itself. A node stops after one turn that succeeds, even if a note of a later version,
or a damaged one, keeps it from writing its own. A node that is behind judges only by its own version. Nothing was found, and the lab test passed on a loaded machine.
A node that starts while etcd is down warned at each turn that a rejudge "may not be finished", however long ago that was. It now says only that it cannot check. A `--rejudge` that changes no rule makes no version if the one in force has the flag already.
