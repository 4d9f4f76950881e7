# log-folder-not-synced

## How it showed
By reading only: `Files::prepare` made `DIRECTORY/NODE` and synced nothing, and a new file had only its hour's folder and the node's synced. POSIX then allows a power cut to take the node's folder, with confirmed events in it.
No power was cut to show it.

## Cause
Folders were made recursively, but only two were synced.

## Fix
`sync_folders` syncs every folder up to the root of the file system, as the node starts and before the first line of each file. It does not ask which are new, since a run that crashed may have made them.

## Test
`block_log::disk_tests::every_folder_on_the_way_to_a_new_file_is_synced`, which failed with the old two. It checks which folders are synced, and not what a disk does.

## Cost
A few more syncs of unchanged folders, once an hour for each shard.

## Independent check
By reading only, and nothing was found. Restored lines are written by the same code.
