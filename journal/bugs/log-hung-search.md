# log-hung-search

## How it showed
With one file that hung, each `keel who` took 30 s. After 64 of them the node answered no command, and SIGTERM did not end it.

## Cause
A search waited for the disk without a limit, in one of the 64 places for commands. At the end the runtime waited for its blocked threads.

## Fix
Each file is read or written on a thread of its own, which is left behind after three seconds without progress (`block_log/hung.rs`). The search notes the file as damaged, and goes on with the others.
That file is refused at once until the thread returns, and with 256 such threads every file is. The runtime no longer waits for threads at the end.

## Test
`a_file_that_hangs_holds_up_only_itself`, and on a lab `a_node_whose_disk_hangs_in_a_search_answers_and_can_be_stopped`.
Both were seen to fail with the time limit taken away.
The first case says `mended`: the 70 questions take 6 s, the node serves, and SIGTERM ends it. Only a FIFO was tried. A process cannot finish exiting while the kernel holds one of its threads in a wait that no signal ends.

## Cost
A thread for each file that is opened. A write that takes over three seconds counts as failed, and its events go to other disks.

## Independent check
**Found and fixed:** one folder that hung stopped the expiry of all the others for good, and the count of uptime. Each folder is now guarded like any file, and is deleted file by file so that a slow disk is not taken to hang.
`an_hour_that_hangs_does_not_keep_the_others_from_expiring_and_a_link_is_not_followed` was seen to fail without the guard. If `uptime` itself hangs, nothing expires, which is the safe side. The first case still says `mended`.
