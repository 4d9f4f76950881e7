# lag-hides-dead-paths

## How it showed
An independent check of [sim-ping-test-blames-silence](sim-ping-test-blames-silence.md) killed a node's outbound paths in the simulator, while one of its workers stalled for 45 ms in every 70.
In four runs of six it still had its shards after 10 s. Its heartbeats went on, so the detector never acted either.

## Cause
A ping test counts only if the suspect kept up throughout, and a dead path takes 60 ms to fail one.

## Fix
Probes do not depend on that: a stalled sender sends none, and so misses none. Once they have shown the way to be dead for 250 ms, a failed test counts whoever lagged.
The wait is for a way that was mended just as a worker stalled, and so still looks dead.

That makes it matter that a mended path stops being graded dead. It did not while the receiver's socket overflowed, and now does.

**What is left.** Such a node is given up in 400 to 660 ms, not 300. One whose paths only lose is still kept: no fix was tried for that, since the pings cannot tell that loss from its socket's. Each has an expected failure.

## Test
`shut_out::hidden::a_node_whose_paths_are_dead_is_given_up_although_it_lags` in `keel-sim`, and `a_dead_path_is_seen_to_be_mended_although_the_socket_overflows` in `keel-cluster`. Both were seen to fail without the fix.
`a_node_that_lags_is_not_given_up_for_a_fault_that_has_ended` holds it to causing no false failover.

## Cost
A node is given up if its paths die for a moment and a worker then stalls for over about 300 ms, although they were mended meanwhile.

## Since
The 250 ms are gone, and most of what was left is mended: see [lag-voids-every-ping-test](lag-voids-every-ping-test.md).
