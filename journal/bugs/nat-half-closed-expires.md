# nat-half-closed-expires

## How it showed
A client shut down its sending side and waited. After `timeouts.tcp_transitory_s` the server's answer was dropped.

## Cause
One FIN was enough for the short timeout. RFC 5382, section 5, counts a connection as established until both ends have sent one.

## Fix
`Connection::carries_data` decides the timeout, and holds until both FINs or an RST are believed. A FIN that its receiver would ignore
does not count as the second.

## Test
`tcp_ignored::a_half_closed_connection_lasts_as_an_open_one_does_and_no_misplaced_fin_closes_it`, seen to fail without the fix. The case says `mended`.
`timeouts::each_kind_of_flow_has_its_own_timeout` and the simulator's reference judge demanded the short timeout after one FIN, and now demand the long one.

## Cost
A connection that is abandoned after one FIN holds its port for `timeouts.tcp_s`, as one that is abandoned before it does.

## Independent check
A forger could still supply the second FIN: see [`nat-straddling-data-makes-rst-exact`](nat-straddling-data-makes-rst-exact.md). The case says `mended`.
The timeout test and the simulator's judge were wrong by RFC 5382, and are as strict now: each still demands one exact timeout. An outsider gains nothing, since it could always withhold its FIN.
