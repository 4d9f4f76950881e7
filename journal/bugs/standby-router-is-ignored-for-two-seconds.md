# A router's standby is ignored for two seconds

- **How it showed.** A planned switchover to a router with another Ethernet address stopped all traffic for 1.7 to 2 s.
- **Cause.** To try an address, the node had to give up the one in use and its session. So it tried none for 2 s after the router had last answered, lest forged ARP lengthen every dip.
- **Fix.** A claimant is tried at once, in a second session with its own discriminator, and gets no packet unless it answers. The address that it replaces is still polled for the rest of those 2 s, and takes its place back if it answers. The same switchover now costs 0.25 to 0.34 s in five runs, with BIRD's start. A sixth, on CPUs with ten times their load, took 4.7 s. That was not traced: a router that takes over 100 ms to answer misses its trial.
- **Tests.** `a_standby_router_is_followed_as_soon_as_it_answers_bfd` and `a_router_that_is_back_within_two_seconds_ousts_a_host_that_answered_bfd_in_its_place`, in keel-wire.
- **Cost.** A host on the routers' network that answers BFD now gets a node's output while the router is silent for over the detection time, where it had to wait for 2 s. That network is trusted, and the packets had nowhere else to go.
