# 0540: The stored policy is the only truth

## The problem

Six bugs had one shape. An edit, a rollback and an undoing each printed the policy into the node's own file, and read that back. Whatever the file had that the policy lacked came along (`[pcp]`), and whatever
the file could not have beside the old policy stopped the way back (`[radius]`). A rebuild took the same road, and the printed `nat.placement` lacked two things that decide where an address is.

## Options

| For | Option | Outcome |
|---|---|---|
| Leaks | Name `pcp` among the sections that printing drops | It mends one bug, and the next optional section brings it back |
| | Give the old version's plan straight to `steps_to` | Wrong: that plan remembers its own past. With `had_ftp_gateway` set it counts as having the gateway, and the step then clears the mark |
| | **`Plan::with_sections`**: from the policy's sections to a plan, with no file between | Taken. It also spares an edit the printing and parsing of a whole file. Only `keel policy show` still makes one |
| `[radius]` without sessions | Refuse the change while any node has the section | A node's setting would still keep the cluster from going back |
| | Accept such a file always | A first file with that slip would be taken with only a warning, where 0.3.0 refused it |
| | **Accept it if `keel policy show` made it** | Taken |
| IPv6 in a rebuild | Deal addresses in one order with and without IPv6 | It would move every address of half of the clusters that exist |
| | Guess the order from the forwards | Without forwards, subscribers would still move |
| | **Record the order** | Taken. The policy has it only where it differs from the default, so no existing policy changes |
| A stale file after a rebuild | Number the new cluster's versions on from the file's | Version 1 means the founding in many places, and a restore would still reuse numbers |
| | **A digest of the settings beside the number** | Taken |

The last release refuses a file with a key that it does not know, and a node may go back to it until the upgrade is finished. So both new keys are printed only from format 17 on.
A file that is printed before then founds what it did before, or is refused if that would misplace a forward.

## The check

`after_any_changes_the_file_that_is_shown_starts_a_node_and_founds_the_same_cluster` draws 384 changes of pools, exclusions, classes, layouts, forwards, PCP and sessions, on nodes whose own files have `[pcp]` and `[radius]`.
After each one that is taken, the printed file must load, change nothing, and found a cluster with the same places, with IPv6 or without. A fifth of the time the story goes on in the rebuilt cluster.
