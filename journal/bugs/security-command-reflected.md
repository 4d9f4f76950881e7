# security-command-reflected

## How it showed
A switch without the key turned each node's connections back on itself. The node took itself for the second disk, and one death then lost confirmed events.

## Cause
The key of a conversation showed only that the other end had the cluster's key. No client learned which node had answered, so any command could be steered to another node, or to another cluster with that key.

## Fix
A node's first sealed message gives its cluster's name, its id and the address that it listens on. `Connection::connect` compares the name and the address before it sends any request, so every command has the check.
The log's sink also compares the id. `keel status` names a node in whose place another answers.

## Test
`admin::server::tests::a_call_that_is_steered_to_another_node_or_cluster_fails`, and `block_log::disk_tests::a_node_that_is_reached_in_anothers_place_is_no_second_disk`. Both failed with the comparisons taken out. The case says `mended`: the events stayed in their shards, with a warning from each node.
In `only_the_key_gets_an_answer` the node now goes by the address of the tap in front of it, since the client would refuse it otherwise. What it asserts is the same.

## Cost
The messages between nodes changed: `FORMAT` is 10. A command cannot reach a node through address translation, and one whose file has another `cluster.name` is refused by the nodes as it was by etcd.

## Independent check
The case says `mended` on the merged code. By reading, the identity is sealed with a key that depends on both greetings, and is compared before any request is sent.
`only_the_key_gets_an_answer` is as strict as it was: the same wrong key and the same replay, against the same server.
