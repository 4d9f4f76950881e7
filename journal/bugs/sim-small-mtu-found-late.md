# sim-small-mtu-found-late

## How it showed
A node whose port lost large datagrams was given up after 0.6 s among 24 nodes, and after 1 s among 48.

## Cause
A worker sent eight full-size probes at a time, and a path is dead after five are missed, so that took five rounds of all its paths. Mending only that left 299 to 374 ms among 48, because
news also waited for a heartbeat's turn, twice: that the node's other paths were dead and no detour, and then that it had been rejected.

## Fix
- A small probe follows the full-size one and gives its number. A receiver that has missed one says so in its own probes, and gets one at every turn until it has missed twenty. So only the first waits for its turn.
- Small probes go over 96 paths at a time, and full-size ones over a third of those.
- A node asks a peer with a dead path for a heartbeat at every beat, unless it has more than four such. That heartbeat also names the peer's dead paths outwards.
- A peer that is given up for its paths is told at once.

## Test
`a_small_mtu_is_worked_round_in_time_among_24_nodes` is the first case. It was an expected failure, and now passes. `a_small_mtu_either_way_is_worked_round_in_time_among_48_nodes` took 227 to 273 ms when it was written.
`one_narrow_path_is_worked_round_in_time_among_48_nodes` has single paths. Both were seen to fail with the probes as they were, the first with 671 to 1,056 ms.
The seeds 38122915803, 23884517401 and 38968537200 hold with `--nodes 12 --bad-path`.

## Cost
Nothing changes up to 24 paths a worker. With 47 it sends 47 small and 16 full-size probes in 20 ms, and not 32 and 8. From 96 on it sends 96 and 32, which with an MTU of 9,000 is 115 Mbit/s and was 29.
While large datagrams begin to be lost everywhere, every path has one at each turn for 0.4 s. Heartbeats and probes changed, and `FORMAT` is 11.

## Fresh seeds
These ran from 60299545568 after all the changes to the judging of paths, and none failed: 680 with `--bad-path`, 120 with `--nodes 12` as well, 25 with `--nodes 24`, and 940 with `--lasting-cuts`.
So did 660 from 60299645568 with `--bad-path --nodes 3 --copies 3`. Nearly half of the first four kinds ran before the change to rejections, and all before that to partitions.
That is too few to show a failure of 3 in 2,000 gone, so the directed tests are the evidence. There was no control.

## Independent check
With every list full, a heartbeat among 48 nodes still fits one datagram at an MTU of 1,500 (`a_heartbeat_with_every_list_full_fits_one_datagram`). A longer one would go in pieces. The lab's five `bad_paths::` tests pass.
Fresh seeds held: 800 from 84600424500 with `--bad-path`, 128 from 84601424500 with `--nodes 12` as well, and 1,000 from 84602424500 with `--lasting-cuts`. All ran before the changes that the checks made.
