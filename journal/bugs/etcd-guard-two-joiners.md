# etcd-guard-two-joiners

## How it showed
In the check of [the guard](audit-old-disk-votes.md), with five members and peer TLS. Three started, and the other two had not joined after 70 s.

## Cause
Their guards let both go at once. A joining etcd opens its peer port, and asks every other member for its version before it answers anyone.

## Fix
A guard that has seen an earlier member wait lets that one join first, for up to 5 s. With three members, only one can ever be joining a majority.

## Test
`etcd_guard::admission::tests::two_members_do_not_join_at_once` checks the order. The lab has no etcd of five, so the hang itself was seen only by hand, four times before the fix.

## Cost
Up to 5 s more for the second to join. Two guards that cannot reach each other, or a first joiner that takes longer, can still overlap; restart one of them then.
