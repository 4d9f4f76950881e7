# A node on AF_XDP keeps the interfaces that it started with

**Found by** an independent test of 0.2.0, and repeated on three nodes. An interface was deleted and made again. The node handed its shards over and all 30 flows went on, but it stayed out of the routes. A bond's new member likewise gets no sockets.

**Cause.** Sockets are bound to an interface's index, once, as the node starts.

## Mended: a member that is made again

The bond's members were known by name. So after a driver's reload the node would take the new interface for the old, and send that member's share of all flows to dead sockets. BFD and the echoes go through the kernel, so nothing would notice.
They are now known by index, so nothing is sent on it until it has new sockets.

This was found by reading. `a_member_that_is_made_again_is_not_taken_for_the_old_one` shows it, and it was not run on a real bond. It costs nothing.

## Mended: an interface that is made again

Each named interface has a thread that looks ten times a second for the error which the kernel leaves on a socket whose interface is deleted. It then takes the sockets from the workers, which frees their buffers.
Once an interface of that name has its link up and passes the checks of a start, it gets the same program, and new sockets on the same pools. The taps are bound again last, so BFD cannot come up before packets can pass.

| Option | Why not |
|---|---|
| Exit, so that the service starts again | A change that is made on all servers at once would restart them all, and lose every flow |
| Notice it by the interface's index | One that goes to another namespace and back keeps that, and still loses its sockets |
| Take any number of queues | A worker's rings and pools are fixed. With another number the node stays out of the routes, and `keel status` says what to set |
| The bond's own thread | A card can take seconds to accept a program, and dead members would be sent on meanwhile |

**Test.** `xdp::an_interface_that_is_made_again_is_used`. It was not run on a real card or bond.

**Cost.** A worker takes an uncontended lock for each burst of each queue. A bond can use a member that has come back for a tenth of a second, and the time that its program takes, before that has sockets.

## Still open: a bond's further member

Each worker's pool is sized for the first devices, and cannot grow once the kernel has it. Room for a member that may never come would take 26 MB for each queue. `keel status` asks for a restart.
The expected failure is `open_bug_a_bonds_new_member_is_used`.
