# A clock that stood still or jumped cuts a rest short

- **What was seen.** The owner's clock jumped by a timeout, and every rest ended at once. Or it stood still while the backup was paused, the owner died, and the backup's clock skipped the pause.
- **Cause.** Only idle flows got any grace for a gap in the shard's clock.
- **Fix.** [Rests and closed connections leave out the time that may not have passed](../0181-time-that-may-not-have-passed.md).
- **Tests.** `protocol::skips`, in which each node has a clock of its own, and `clocks::a_rest_and_a_closed_connection_outlast_a_jump_of_the_clock`. The two expected failures asked for the shard's clock not to move. Their successors ask when the rest ends.
