# A router that is off turns the checks of links off

An independent test of the links to the routers found it, on `cd59793f`.

- **Seen.** The files listed a second inside router, with routes of its own, that was not switched on. One node's link to the outside router then lost every large packet, and stayed in use.
- **Cause.** A node that lacked any route told its peers that it lost every echo. All did, so none seemed to do better than the faulty one. A node that lost a further router by itself kept its shards for the same reason.
- **Fix.** From format 15 a heartbeat has the count of lost routers beside the true loss. A node gives up its shards if it has lost more than most others.
- **Test.** `keel-wire`'s `a_router_that_every_node_misses_hides_neither_loss_nor_another_that_only_this_node_misses`.
- **Cost.** One byte of a heartbeat. The fix acts only after `keel upgrade finish`: a node of 0.2.0 would take a true count to mean that its peers had the router, and give up its shards.
