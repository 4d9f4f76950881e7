# A table that is filling refuses flows that it has room for

- **What was seen.** `new-flows.toml` refused a few percent of its flows over a wide range of paces, as `table_full`, while the workers were a fifth idle.
- **Cause.** While a table has room, a flow expires 300 to 550 ms late, and its port's rest began only then. Expiry becomes exact at seven eighths, but by then the ports that rest carry that delay, and with a rest of a second they need more than the last eighth. The refusals leave a gap, the table falls below seven eighths again, and so it goes on.
- **Fix.** The rest counts from when the flow could last let a packet through, as a sleeper's already did. If a fault may have kept the flow, it counts from its expiry as before.
- **Tests.** `timeouts::a_ports_rest_counts_from_its_flows_end_however_late_expiry_gets_to_that`, `timeouts::a_table_that_has_room_for_its_flows_and_their_rests_refuses_none_as_it_first_fills`
- **A weak test.** The second at first passed without the fix, since its subscribers crowded one address and expiry was exact from the start. Both now fail without it.
