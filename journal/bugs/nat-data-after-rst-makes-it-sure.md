# nat-data-after-rst-makes-it-sure

## How it showed
An independent check ran `audit/reuse.py --cookies --seed 31022` on `994f845`. One connection of 6,328 hung, with Keel dropping both directions.

The server reset a segment that had overtaken the third, and that RST never reached the client. The server then accepted the connection and sent its answer, which passed.
Two milliseconds later, and before the client's acknowledgement, came a late copy of the previous connection's SYN.

## Cause
`is_surely_reset` believes a server's RST for good if the server has sent more than its SYN. It does not ask whether that came before the RST or after it. So the SYN replaces the connection, which is not kept.

## Fix
An RST of a server that has sent data since is not taken as final (`Connection::is_surely_reset`), so the connection is kept when a SYN replaces it.

## Test
`tcp_late::a_late_syn_does_not_end_a_connection_whose_server_has_sent_data_since_its_rst` was the expected failure, and is unchanged but for its name.
`tcp_former::a_server_that_has_sent_data_since_its_rst_may_send_that_again_after_a_late_syn` was seen to fail without the fix too. `audit/reuse.py` was not run again.

## Cost
Where a server's last data is overtaken by its true RST and the ports are used again, that connection is kept as a former one, until it is disproved or for `timeouts.tcp_transitory_s`.

## Independent check
The same bug had another way in. If the server's data overtakes two such RSTs, and the client sends again between them, the second passes for the answer to a challenge, and counted as later than the data.
An RST that is believed only for that reason is now not final either. `tcp_late::a_late_syn_does_not_end_a_connection_whose_servers_data_overtook_two_rsts` was seen to fail without that.
So a connection that a server resets after losing data is kept as a former one too, if its ports are used again. `audit/reuse.py` was not run.

## Independent check
The change was read, and nothing found. `audit/reuse.py --cookies --seed 31022` was run again, and Keel hung none of 6,730 connections. Its timing is not reproducible, so that does not show that the same race occurred.
