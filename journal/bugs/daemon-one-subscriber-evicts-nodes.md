# daemon-one-subscriber-evicts-nodes

## How it showed

With 4,000 firewall rules and two workers, one subscriber's 170,000 small packets a second had one node after another replaced as hung.

## Cause

A packet with no flow walked every rule. And a worker took all that one read brought as one step, with no sign of progress: up to 8 MB from its siblings.

## Fix

- The engine shows progress after every burst of 64 packets (`Output::burst_done`). That covers the wire, hand-offs, hairpins and packets that waited for a new owner, whatever makes them dear.
- A round takes handed-off packets 4,096 at a time (`Worker::handle_in_steps`). The log is handled after the first of those steps, what is due is sent between them, and what has gone stale is shed.
- More than 16 rules are looked up in an index (`firewall/index.rs`): six binary searches for each 1,024 rules. More than 65,536 rules are refused.

## Test

These were seen to fail without the fix:
- `a_worker_shows_progress_among_the_packets_of_one_call` in `keel`
- `a_read_of_very_many_packets_is_worked_through_in_steps_until_it_is_stale` in `keel-worker` (800 ms with no progress)
- `rules::the_most_rules_that_are_allowed_still_decide_in_order` in `keel-functions`, for the limit

`firewall::index::tests::it_finds_what_trying_each_rule_would` holds the index to the rules' meaning. No test times it. The first case says mended: 24 bursts at 140,000 packets/s, and no worker taken for hung.

## Cost

A reading of the clock for each 64 packets. This fix was not counted by itself. With it and the other fixes up to `2deda44`, `keel-count` gives 2,223 instructions for the average
packet, against the record of 2,122. A hand-off takes 450 against 452, and a round with no input 8,770 against 8,760. The rise is in the rows for processing and logging a packet.

The index takes at most about 1 kB for each rule, and the number of rules now has a limit. `nat.bypass` has no index, so a very long one still makes a first packet dear, though it cannot make a worker seem hung.

## Independent check

The case says mended on the merged code, at 163,000 packets/s. With 7,000 rules and a flood of 3 s, other subscribers got 99.99% of their packets through, and no worker was taken for hung.

The index was compared with `Rule::matches` by reading: absent conditions, ICMP against a range of ports, the highest address and port, and a last group that is not full. They agree, and its random test covers all four.

It found that the limit of 65,536 rules could not be reached, and that a list of 6,000 could not be edited: [apply-long-policy-cannot-be-replaced](apply-long-policy-cannot-be-replaced.md). No existing test was changed.
