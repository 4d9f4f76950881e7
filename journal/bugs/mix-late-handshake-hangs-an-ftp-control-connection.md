# A late handshake hung an FTP control connection

**Mended.**

**Found by** an independent test of features together.

**How it showed.** After late copies of an earlier SYN and SYN-ACK, no further command reached the server.

**Cause.** The tracker kept the live connection as a former one, but a flow had one stream, and the late answer replaced that.

**Fix.** A flow has a stream for each of its connections, in `ftp/records.rs`. A segment belongs to the nearest. A stream goes when a handshake finds that no former connection is near it.

**Test.** `gateways::an_edited_stream_outlives_late_handshakes`. `a_connection_that_replaces_an_open_one_is_read_too` guards against the simpler fix, which is never to replace a stream.

**Cost.** A packet of a control connection takes four more look-ups, and a late handshake two records. All is as before until `keel upgrade finish`.
