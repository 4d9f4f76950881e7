# Active FTP got a port that its server had in TIME-WAIT

**Mended.**

**Found by** an independent test with real clients.

**How it showed.** A home was out of ports. Its next transfer got the port of its last one, and vsftpd answered 425.

**Cause.** A closed connection's port is not taken for the same remote end. An invitation's remote port is 0, which matched none.

**Fix.** It is compared by the ports that its server will call from: 20, and the other that the worker has seen it repeat.

**Test.** `gateways::an_invitation_gets_no_port_that_its_server_has_in_time_wait`.

**Cost.** None.
