# A flow expires while its routers come and go

**Open.** No fix was tried.

- **Found by** fresh seeds of the simulator: `keel-sim --seeds 2701092460..2701092461 --outages`.
- **How it showed.** All five nodes lose their routers for 1.5 s in every 3.5, and the shard moves each time. A TCP connection lost its port, though its end kept trying.
- **Cause.** Not traced, so the judge may be at fault. The seed holds in 0.2.0's simulator, whose history may differ, and fails at `f689b7e3` with another flow.
- **Test.** `open_bug_a_flow_outlasts_routers_that_keep_coming_and_going` in `keel-sim`.
