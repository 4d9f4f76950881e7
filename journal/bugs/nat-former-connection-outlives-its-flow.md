# nat-former-connection-outlives-its-flow

## How it showed
An independent check of [the four places](nat-third-connection-displaces-live-one.md#the-rest-of-it) read it in the code, and then showed it with eleven segments. A subscriber and a host outside that choose their numbers together
could leave a former connection without its flow. Its expiry then panicked with "it does not outlive its flow". The record is replicated, so a backup has it too.

## Cause
A segment was matched against the former connection as stored, but tracked after the flow's Fast Open flag had been added. A connection that was put aside kept its pending SYN, whose digest is read differently with that flag.
So a SYN-ACK that had merely fitted became an answer, and opened a new connection on a path that does not carry over the flow's note that it has former ones.

## Fix
The segment is matched against the very record that is then tracked, so it can only fit. And no former connection has a pending SYN.

## Test
`tcp_former::an_answer_to_a_syn_that_went_aside_with_a_former_connection_leaves_no_record_behind` panicked without the fix. It passes on the code before the four places.

## Cost
None.
