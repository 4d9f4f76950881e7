# Slow BFD drops the callers of live ports

**Open.**

**Found by** an independent test of the latest fixes. With slow BFD, callers that a live flow has invited are dropped, with no fault. Release 0.3.0 lets them all in.

**How it shows.** The routers send BFD every 400 ms. One subscriber has live flows from one port to 2,000 peers, as a program for file sharing does. Within half a second each peer calls from another port. Another subscriber's pings expire meanwhile, as some flows always do.

- Expected: All 2,000 get in.
- Got: About three quarters are dropped as `drop_no_flow`. Control: the default `wire.bfd_min_rx_ms`.

**Cause**, by reading. Expiry now waits for `notice_ms`, which follows BFD, but `Transaction::is_expiry_behind` in keel-state still goes by `LATEST_MS`. Once BFD takes over 750 ms, expiry is always "behind". So `has_live_flow` in keel-functions middlebox/overdue.rs searches the port's list for each caller, uses up the worker's effort, and then refuses whoever is not among the first eight.

**Test.** `sleep-slow-bfd-drops-callers-of-live-ports`, which is expected to fail, in `open-bugs/cases`.
