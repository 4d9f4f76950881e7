# A table that shrinks hides flows from a walk

## What happened
One `keel apply --rejudge` lowered `flows.max` and forbade 30,000 flows. It succeeded, and 1,328 of them stayed open. A `keel flows` that ran during a shrink showed 61,000 of 90,000, and did not say so.

## Why
Those commands, and `keel flows kill`, go through a table in pages, by slot. That rested on a record never changing its slot. A [shrinking](../0084-resizing-in-place.md) owner moves records from the end of the table to vacant slots that the walk may have passed.

## Options
| | |
|---|---|
| Have `keel apply` wait for the resize first | It leaves the other commands, and the nodes' own rejudge. A resize can also wait for the very flows that are to be ended |
| Refuse pages during a resize | A whole resize fits between two pages, if the listing's reader is slow |
| Walk from the end | Nothing is missed, but a listing shows flows twice |
| **Each page says whether records may have moved** | Chosen |

A page carries the epoch of the last resize, the usable slots, and the first record beyond them. Every move changes that, and every copy agrees on it. If it changes, a walk that ends flows goes round again, and a listing fails and names the shard.
A listing so fails if a table grows under it, too, though nothing has then moved.

## Test
`growth::neither_a_listing_nor_a_rejudge_misses_the_flows_that_a_shrinking_table_moves` gave the numbers above.

## Later: the listing no longer fails
A listing's pages now carry a hash of each flow's keys, as a kill's did. So it goes round again too, and skips what it has shown. The same test now demands success and exactly 90,000 rows.
That costs the worker a hash for each record, the page nine bytes, and the command a set of one shard's hashes. A listing still fails on an owner of 0.2.0, which sends none.

Two fixes that were made by reading now have tests: `infrastructure::tests::a_search_begins_again_…` and `expiry::an_expiry_that_was_put_off_…`.
