# nat-called-peer-reconnects-in-a-scan

## How it showed
By reading, and then in a test. During a scan of every subscriber, a peer that a subscriber had called could connect from any port but the one that it had been called on. There the subscriber's SYN-ACK was dropped as `inbound_share`.

## Cause
[The end of the reserve](nat-scan-from-many-addresses.md) is for called addresses, but only a first packet was asked whether it came from one. A connection that replaced another on the same ports was taken for a stranger's, and so was the record for the one that it replaced.

## Fix
Those three checks of room ask the mapping too.

## Test
`refresh::a_scan_leaves_room_for_a_called_peer_that_connects_again_on_the_same_ports` was seen to fail without the fix.

## Cost
With open filtering, one look-up for each of those checks. Such a transaction reads the flow, its mapping and up to four former connections, which is within the seven that it may. The instructions were not counted.
