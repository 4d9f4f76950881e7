# state-two-of-three-unmeasured

## How it showed
By reading. With `cluster.copies = 3`, a shard with two complete copies was unprotected in `keel status`, but no metric showed it and no alert fired.

## Cause
The only gauge of missing copies was `with_one_copy`.

## Fix
The gauges `keel_shards_short_of_copies` and `keel_flows_short_of_copies`, the alert `KeelShardsShortOfCopies` with its entry in the runbook, and a line on the dashboard.

## Test
`metrics::tests::two_complete_copies_of_three_are_too_few`, in `keel`, and the alert's own in `monitoring/alerts-test.yml`. Both test what is new, so neither could be run without it.

## Cost
Two more series for each node.
