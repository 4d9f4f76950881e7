# In an upgrade, each release's commands get no status from the other's nodes

**Mended.** It was in no release.

**Found by** an independent test of the fixes of the stored policy. `keel status` called the other release's nodes unreachable, and `keel flows`, `edit` and `apply` failed.

**Cause.** A new field of the status had a default, but was sent in format 16 too, whose encoding is positional.

**Fix.** It is marked as new in format 17.

**Test.** `a_cluster_is_upgraded_under_load_through_a_kill_and_a_rollback`.

**Cost.** The warning that it carries appears only after `keel upgrade finish`.
