# TFTP gets one file from a fixed data port

**Open.**

**Found by** an independent test of [an earlier fix](home-tftp-stays-shut-for-a-client-that-keeps-asking.md). Before that fix the device got no file at all.

**How it shows.** A device asks from a fixed port, once before the gateway is turned on. Its server answers from one data port. The first file arrives, and later answers are dropped until that transfer's flow has ended.

**Cause.** The first answer takes the request's record and port, so the next request gets another port. Its answer has the inside ends of the first transfer's live flow, and `may_be_displaced` lets only FTP's calls displace one.

**Why it is not mended.** Nothing was built. To let TFTP's answers displace a flow is one line, but UDP has no handshake: one datagram with the server's address could then end any live flow between that port and that server. It would be sounder to turn the request's own port into a shared one.

**Test.** `open_bug_a_tftp_server_with_one_data_port_answers_again_after_the_gateway_is_turned_on`, which is expected to fail.
