# forget-misses-a-node-that-comes-back-meanwhile

## How it showed

The lab's `forget_succeeds_after_another_node_only_once_a_command_has_seen_that_copied` failed now and then. It starts n4, repeats `keel forget n3` until that succeeds, stops n4, and then `keel forget n4` said for good that
some of the log may have been "only on n4 and n3".

## Cause

`keel forget n3` had succeeded wrongly. It read the nodes' registrations at three moments, and n4 registered between two of them.

- **After the wait, and before the verdict.** The wait found both nodes forgotten together, and so had nothing to see or note. The verdict then left out n4, since it "has been back". So the command succeeded
  without having seen any copying, n3 still counted as uncopied, and the next `keel forget` rightly refused. This is what the test met.
- **After the command had found the nodes, and before the wait.** It then waited for every node but n4, which alone had something to copy, and noted n3 as copied for good.

## Fix

The command goes by one *roll* of the nodes. It asks the nodes of that roll, waits again if the roll has changed, and takes its verdict from the same roll. `keel resend` read the running nodes and the forgotten ones apart too, and now uses one roll.

## Test

The lab's `forget_waits_for_a_node_that_comes_back_at_any_point_of_the_command` passes the command's requests to etcd through a tap, and registers n4 before each of them in turn.
On the old code the first and the last request each let the command past its check, and after the last, `keel forget n4` gave the very words of the failure. The test that found it is unchanged.
