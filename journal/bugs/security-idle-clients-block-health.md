# security-idle-clients-block-health

## How it showed

One host with 100 idle connections made `/healthz` and `/metrics` take 10 to 15 s for everyone.

## Cause

The server took one of 32 places before it accepted a connection, and an idle one kept its place for 5 s.

## Fix

It uses the command port's `Lobby`: it accepts at once, keeps 128 connections, and ends the oldest of the address that has most.

## Test

`http::tests::idle_clients_keep_nobody_else_waiting` in `keel`, which was seen to fail with the old loop. The first case says mended: both pages answer in under 0.1 s.

## Cost

Up to 96 more open files. Answers are still 10 ms apart, so a flood of real requests can delay another's by 1.3 s.

## Independent check

The case says mended on the merged code. With 300 real requests at a time from one address, `/healthz` answered another in 0.05 s. With idle connections from 150 addresses it answered in 0.1 s, and once in 2.2 s.
**With real requests from 150 addresses, four of five others were cut off with no answer.** That is the limit of the lobby, which SECURITY.md stated for commands and now states for this port too. No existing test was changed.

The flood from many addresses has since been mended: [security-many-addresses-crowd-out-health](security-many-addresses-crowd-out-health.md).
