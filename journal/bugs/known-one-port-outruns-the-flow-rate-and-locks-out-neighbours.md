# known-one-port-outruns-the-flow-rate-and-locks-out-neighbours

## How it showed

Found by an independent test of the known limits. One subscriber opened 31,191 flows in 12 s at a limit of 100 a second, and filled the log's backlog.

## Cause

Only a subscriber with a second's worth of records was metered, and a flow that replaces another adds none.

## Fix

Such a flow is always metered.

## Test

`limits::the_rate_holds_for_connections_that_replace_each_other_on_one_port`.

## Cost

A bucket, for a second, for each subscriber that reuses a port.
