# nat-former-connections-exceed-shares

## How it showed
An independent check of [nat-late-handshake-replaces-connection](nat-late-handshake-replaces-connection.md) had an outsider open its share of flows to a listening subscriber, and then open each again with other numbers.
It got more than its share of the table. A subscriber whose server answered each SYN twice took 53 records of the table's reserve, and not 29.

## Cause
The records of former connections were counted nowhere. Their room was judged by the subscriber's own flows, even where the outside had opened them.

## Fix
Such a record counts against the side that opened its successor (`occupancy/formers.rs`): among the subscriber's records in the table's reserve, or in the outside's share. It needs room there as a new flow does.
It still counts against no quota, so outside the reserve a subscriber can have two records for each flow.

## Test
`tcp_late::former_connections_give_an_outsider_no_more_than_its_share_of_the_table` and `former_connections_give_a_subscriber_no_more_of_the_tables_reserve` were seen to fail without the fix.

## Cost
While the outside has its share, it cannot replace a connection that has not ended, just as it cannot open one.
