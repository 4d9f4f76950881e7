# site-dead-attendant-stops-replacement-of-members

## How it showed
Found by an independent test of a site's procedures. The attendant beside etcd's leader was killed. Nothing warned, and a member that died later was never replaced.

## Cause
The guard becomes etcd, so the service manager watches only that. Only the leader's attendant changes the members.

## Fix
A small supervisor holds the port, and starts the attendant again. Each node warns if the member on its server has no attendant that answers, which covers a dead supervisor and a hung attendant.
Ending etcd with its attendant would be simpler, but a restart while another member is away keeps etcd down.

## Test
`etcd_members::an_attendant_that_dies_is_started_again_or_warned_of`.

## Cost
One more idle process beside each member.
