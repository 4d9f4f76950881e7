# A node on AF_XDP keeps the interfaces that it started with

**Found by** an independent test of 0.2.0, and repeated on three nodes. An interface was deleted and made again. The node handed its shards over and all 30 flows went on, but it stayed out of the routes. A bond's new member likewise gets no sockets.

**Cause.** Sockets are bound to an interface's index, once, as the node starts.

## Mended: a member that is made again

The bond's members were known by name. So after a driver's reload the node would take the new interface for the old, and send that member's share of all flows to dead sockets. BFD and the echoes go through the kernel, so nothing would notice.
They are now known by index, and it counts as a new member: nothing is sent on it, its echoes are lost, and `keel status` asks for a restart.

This was found by reading. `a_member_that_is_made_again_is_not_taken_for_the_old_one` shows it, and it was not run on a real bond. It costs nothing.

## Still open

| Option | Why it was not built |
|---|---|
| Exit, so that the service starts again | A change that is made on all servers at once would restart them all, and lose every flow |
| Open sockets while running, as memif connects again | It is the right fix. But the pools are sized for the first devices, and each worker's rings, its wait and its counts of drops, and the control thread's taps, would all have to be replaced under traffic |

The expected failures are `xdp-interface-is-made-again` and `open_bug_a_bonds_new_member_is_used`.
