# A joint archive proves another cluster's account

**Mended.**

**Found by** an independent test of accounting: two sites both had 100.64.0.1, and with both sites' folders `keel who` proved the second's account for the first's port.

**Cause.** The accounts of all folders were merged, whichever cluster's log had given the holder.

**Fix.** Folders are grouped by the clusters that their checkpoints name, and only the group that has the holding's event is read. That needs no new key in the lines, and so serves for the files of 0.3.0 too. A folder that has reports and no checkpoint is named, and leaves nothing proved.

**Test.** `only_the_accounts_of_the_cluster_that_gave_out_the_port_count`.

**Cost.** One more file is read in each folder for each hour asked about, if the archive has accounts.
