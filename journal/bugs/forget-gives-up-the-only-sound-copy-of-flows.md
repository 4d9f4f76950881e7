# `keel forget --folder` gives up the only sound copy of some flows

**Found by** an independent test of retiring a node, before 0.3.0. It zeroed one sector of a peer's file of flows. The command said that the folder could be taken away.

**Cause.** Files of flows were compared by length. The peer's damaged copy was as long as the folder's, and had itself been copied to a second disk.

**Mended.** The command reads the folder's copy and two others. It writes each sound record over the same place in a copy that lacks it, reads that copy again, and fails if it still does. It also fails if a file of the folder cannot be opened, which it used to pass over.

**Test.** `a_forgotten_nodes_folder_mends_copies_that_are_as_long_as_its_own_and_spoils_none`.

**Cost.** Each file of flows in the folder crosses the network twice. That was not timed.
