# security-many-addresses-crowd-out-health

## How it showed
The check of [security-idle-clients-block-health](security-idle-clients-block-health.md): with real requests from 150 addresses, four of five others were cut off with no answer.

## Cause
Requests took turns, 10 ms apart, so a crowd made each wait for over a second, and the lobby ends a connection after 100 ms when it is full. And among idle clients with one connection each, a monitor with two was "the address with most", and lost one at once.

## Fix
All who wait for a page share the next answer that is begun (`node/http/turns.rs`), so none waits for more than a turn or two, and none gets a stale answer. Up to three connections from one address count as one.

## Test
`http::turns::tests::a_crowd_waits_for_one_turn_and_whoever_comes_later_gets_a_new_answer` and `http::tests::a_monitor_that_asks_for_each_page_at_once_outlasts_older_idle_clients_from_many_addresses`, in `keel`. Each was seen to fail with its fix turned off. The flood was not repeated on a lab.

## Cost
Each page is made at most every 30 ms, which is 100 a second in all, as before. A flood of more than 1,280 connections a second can still fill the kernel's queue, and end a scrape that takes over 100 ms. That now takes 43 addresses, and not 128.

## Independent check
By reading: a client that goes while its page is made leaves no stale answer, and still spends the turn. Nothing was found. The flood from many addresses was not repeated.

The limit of 1,280 has since been lifted: [security-fast-flood-crowds-out-health](security-fast-flood-crowds-out-health.md).
