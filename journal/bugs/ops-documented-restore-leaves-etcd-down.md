# ops-documented-restore-leaves-etcd-down

## How it showed
Found by an independent test of the operator's tools. After the manual's `snapshot restore`, each guard called its disk lost, and waited.

## Cause
A plain restore lists one member, at `localhost`. The guard could not read an address from that, and took the disk for damaged. The lab restored with three more flags than the page has.

## Fix
The list of a log that has never had a leader need not be readable. The guard restores such a disk again anyway.

## Test
Both tests in `etcd_recovery` take the command from the page.

## Cost
None.
