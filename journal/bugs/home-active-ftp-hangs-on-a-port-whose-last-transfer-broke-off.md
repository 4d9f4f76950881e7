# Active FTP hung on a port whose last transfer had broken off

**Mended.**

**Found by** an independent test of the new invitations, before any release had them.

**How it showed.** After a data connection had ended with no FIN or RST, each later command for that data port was edited, and its call was dropped.

**Cause.** The call now comes to another external port, and a caller may not displace an open flow with the same inside and remote ends.

**Fix.** An invited call may. Its SYN waits, and only the subscriber's answer ends the old flow.

**Test.** In `gateways::`: `a_data_port_can_be_named_again_however_its_last_connection_ended`, and `a_call_leaves_a_live_transfer_on_its_data_port_alone_unless_the_client_answers`.

**Cost.** Such a SYN takes a record of the outside's share until it is answered, and is dropped while that share is down to its reserve.
