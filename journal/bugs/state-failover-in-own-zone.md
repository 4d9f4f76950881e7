# state-failover-in-own-zone

## How it showed
docs/guarantees.md excused it: just after a node had started, a failover could pick a backup in the owner's zone.

## Cause
The steward took zones from the placement, which is worked out on another thread and takes a node that it does not know to be a zone by itself.

## Fix
The steward takes zones from the registrations. The exception is gone from docs/guarantees.md.

## Test
`exposure::a_failover_knows_the_zone_of_a_node_that_the_placement_does_not_know_yet`, in `keel-cluster`. It was seen to fail without the fix.

## Cost
None.
