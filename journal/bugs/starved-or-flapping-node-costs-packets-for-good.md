# A node that is starved, or flaps, costs packets for as long as that lasts

- **How it showed.** A node that ran for 2 ms in every 137 stayed `serving`, and a quarter of all packets were lost. One whose link flapped returned to the routes each time, and up to 12% were.
- **Cause.** No rule looked at what a node drops, and a probation held back only shards.
- **Fix.** Such a node [stands aside](../0272-standing-aside.md).
- **Tests.** `standing_aside` in keel-cluster, `slow_workers_are_reported_and_replaced_only_if_most_nodes_do_better` in the simulator, and `a_node_whose_worker_alone_is_slow_stands_aside_until_that_ends` in the lab.
- **Cost.** A failover, and one more for each try of a node that only load shows to be slow.
