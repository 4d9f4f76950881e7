# Mass expiry leaves ended ports open

- **What was seen.** 90,000 flows of one shard timed out together, on shared ports with open filtering. A stranger was let in to a port whose flows had all ended.
- **Cause.** A mapping counts its flows, and those that only wait for their turn to expire are taken off that count by a list. The list reads at most 65,536 records, so that one packet cannot make its worker seem hung. A flow that it left out counted as live.
- **Fix.** While the list is cut short, no new caller is let in by a mapping or a permit. Any port's flows may be among those left out.
- **Cost.** For that time, which expiry ends by catching up, new callers to live ports are refused too. Their open flows, forwards and all that subscribers send are not touched. A caller that is refused can try again, while one that is let in stays in.
- **Not chosen.** A list with no bound stalls the worker. A deadline in the mapping would have every packet of a shared port write two records.
- **Test.** `overdue::ports_are_shut_however_many_flows_wait_to_expire`, which was the expected failure.
