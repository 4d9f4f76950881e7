# A node with a broken log disk cannot restart

**Mended.**

**Found by** an independent test of the operator's tools. A node that serves well with a broken log disk cannot start again, so one restart leaves the cluster a node short.

**How it shows.** One fault. The file system of n2's log becomes read-only, as ext4 does after an error. The node goes on serving, and is then restarted, as for an upgrade or a new key.

- Expected: It starts, warns, and has two other nodes keep its events, as it did before the restart and does with a full disk.
- Got: It exits with "name a folder that the node's user can make and write to", each time that it is started. The same happens with I/O errors. With a hung disk it hangs, and logs nothing.

**Cause.** `check_resources` in keel-node/src/config/machine.rs runs `check_machine` (keel-cgnat/src/plan/requirements.rs) at each start, and `try_to_write_in` excuses only `StorageFull`. `Files::prepare` (block_log/files.rs) would fail or hang next, after the registration.

**Fix.** `Files::check_folder` refuses only what a wrong setting causes: a lack of permission, a path that is no folder, or a read-only file system on which the node has no folder yet. It gives up on a disk that hangs. A folder that cannot be made later is only logged, and the first write brings the usual warning.

**Test.** `only_a_wrong_folder_keeps_a_node_from_starting_and_no_failed_disk`.

**Cost.** A start beside a hung disk takes up to 12 s longer. `keel check-config` passes over a failed disk, as it did a full one.
