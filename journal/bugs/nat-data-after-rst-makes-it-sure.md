# nat-data-after-rst-makes-it-sure

## How it showed
An independent check ran `audit/reuse.py --cookies --seed 31022` on `994f845`. One connection of 6,328 hung, with Keel dropping both directions.

The server reset a segment that had overtaken the third, and that RST never reached the client. The server then accepted the connection and sent its answer, which passed.
Two milliseconds later, and before the client's acknowledgement, came a late copy of the previous connection's SYN.

## Cause
`is_surely_reset` believes a server's RST for good if the server has sent more than its SYN. It does not ask whether that came before the RST or after it. So the SYN replaces the connection, which is not kept.

## Fix
None yet.

## Test
`tcp_late::open_bug_a_late_syn_ends_a_connection_whose_server_has_sent_data_since_its_rst`, in `keel-functions`, is expected to fail, and was seen to.

## Cost
None.
