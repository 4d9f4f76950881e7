# Homes that are out of ports stall everybody's flows

**Mended.**

- **Found by** an independent test with large tables.
- **What was seen.** With no fault, 2,500 SYNs a second from homes with no free port cost all other subscribers half of their packets.
- **Cause.** Each such SYN sampled the table for a closed connection, even if its home had none that could be used. The budget was for each shard, and a worker had dozens.
- **Fix.** [0511](../0511-no-packet-searches-a-table.md). A subscriber's closed connections are in a list, oldest first. So none is missed any more, and to find that there is none takes one look.
- **Test.** `bounded::homes_that_have_no_port_to_use_again_cost_little_and_keep_none_from_those_that_have`.
- **Cost.** Each copy links a connection as it closes, and unlinks it as its port is freed. See 0511.
