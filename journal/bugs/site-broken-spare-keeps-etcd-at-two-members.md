# site-broken-spare-keeps-etcd-at-two-members

## How it showed
Found by an independent test of a site's procedures. A spare with a full disk was added, removed and added again without end. The sound spare was never asked, and the next death stopped etcd.

## Cause
The choice went only by zone and order.

## Fix
Every attendant remembers the learners that never got a vote, for ten times as long as a learner has. Their servers come last, whatever their zones.
Having the spare count its own failures would miss one whose etcd runs and cannot be reached.

## Test
`choice::tests::a_spare_that_has_failed_to_join_comes_last_whatever_its_zone`. The attendant's memory is covered only by the independent test.

## Cost
A broken spare still delays the replacement once, by `etcd.remove_after_s`. It is tried again every 20 minutes by default, and no other change is made while it is a learner.
