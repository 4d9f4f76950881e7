# nat-new-owner-keeps-flows-to-nodes

## How it showed
It was a lead from reading: a shard that moves to a joining node may keep flows to that node's addresses. Reading confirms it. It was not seen on a lab, where a search takes milliseconds and so wins the race.

## Cause
A node searched only the shards of which it had flows at the moment that it learned of new addresses. A joining node has none then. So if the old owner gave a shard up before it had finished its search, or before it had
heard of the addresses, nobody ever searched it.

## Fix
A node searches every shard that it owns, unless it has done so for the present addresses and has owned the shard ever since (`node/infrastructure.rs`). It looks for such shards once a second.

## Test
`node::infrastructure::tests::a_shard_is_searched_whenever_it_may_have_had_another_owner` holds the new rule. It is of a new type, and so could not be run against the old code.
`lab::tunnel_attacks::nodes_forward_nothing_to_the_addresses_in_any_nodes_file` holds the search itself.

## Cost
Each takeover or move is followed by one pass over that shard's table, in pages of 4,096 records between bursts of packets. A flow that the last owner left can still be used until that pass, about a second later.

## Independent check
The lab test passes. By reading, the rule holds for a shard that leaves and returns during a search, and for addresses that change during one. The race itself was not staged.
