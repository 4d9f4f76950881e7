# A router that was slow to start BFD never got routes

**Mended.** A reading of the new protocols against their specifications found that some routers damp BFD for up to 12 s or more, and a test saw BFD that began after 5 s keep a node out.

**Cause.** A session without BFD was ended after 4 s, and the router's wait began again with the next.

**Fix.** The wait doubles each time, up to 128 s, and then stays at twice what the router last took.

**Test.** `a_router_that_is_slow_to_start_bfd_is_waited_for_longer_and_longer`.

**Cost.** After a router has had no BFD for minutes, a session that it leaves without may last two minutes.
