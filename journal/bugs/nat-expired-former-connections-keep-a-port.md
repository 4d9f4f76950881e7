# nat-expired-former-connections-keep-a-port

## How it showed

Found by reading the code. A host that kept reconnecting kept a port that the policy had taken away.

## Cause

A flow with former connections must keep its port, and `has_former` stays set after they have expired.

## Fix

Their records are looked for.

## Test

`forwards::former_connections_that_have_expired_keep_no_port`.

## Cost

Up to four look-ups when such a flow is replaced.
