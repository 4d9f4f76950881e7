# security-fast-flood-crowds-out-health

## How it showed
By reading, in [security-many-addresses-crowd-out-health](security-many-addresses-crowd-out-health.md): over 1,280 connections a second, from 43 addresses or more, kept others from `/healthz`.

## Cause
The lobby has 128 places, and gave each caller 100 ms before it took the next. So the rest waited in the kernel's queue, which overflowed. And a client that had asked for a page could be ended while it waited for the answer.

## Fix
The metrics port gives no grace, so it accepts as fast as it can. A client that waits for the next answer has one of 32 *seats* for that page, takes no place in the lobby, and is not ended.
One that finds no seat gets the last answer at once, unless that was begun over 2.1 s ago. A client that hangs up no longer ends the making of a page.

## Test
`http::tests::a_flood_from_many_addresses_ends_no_request_and_keeps_none_waiting`, in `keel`, was seen to fail without the seats. `turns::tests::one_who_finds_no_seat_gets_no_answer_that_is_too_old` holds the other side.

On a lab, idle connections came from 40,000 loopback addresses, over 3,000 a second. Before the fix two of four health checks failed, and one took a second. After it all 86 were answered within 9 ms. Floods of 2,200 to 2,800 real requests a second kept none out, before or after.

Two existing tests changed only in how they call `serve` and make `Turns`.

## Cost
Up to 96 more open files. Amid a flood an answer can be up to 2.1 s old, and is usually under 60 ms. A client whose request trails its connection by 128 others is still ended, and a flood can still be more than one thread accepts.
The command port keeps its grace, since its clients need a round trip to show the key.

## Independent check
**Found:** a client that had waited in a seat was the oldest in the lobby when it left it, so the very next connection ended it. A page that the socket did not take at once would be cut short. Seated clients now do not age.
`http::tests::a_client_that_has_waited_through_a_flood_has_as_long_as_a_new_one_to_read_its_page` was seen to fail without that. A client that takes longer to read its page than 128 others take to connect is still ended.

By reading, a hung node's 200 is at most 2.1 s old, and only amid a crowd. SECURITY.md said so, and docs/monitoring.md now does too. The two changed tests assert what they did. The flood on a lab was not repeated.

A second check read that change. The sort is stable, so the others keep their order, and no seat can change during it, since the runtime has one thread. Nothing was found.
