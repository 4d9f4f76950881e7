# Active FTP with a few data ports used up the subscriber's ports

**Mended.**

**Found by** an independent test of the new invitations, before any release had them.

**How it showed.** With ten data ports and 512 external ones, the home's other connections were refused after about 500 files.

**Cause.** Each invitation drew a new port. Its call ended the closed flow of that data port, whose port then rested where nothing could take it back.

**Fix.** An invitation takes the record and the port of the last transfer from the server's port 20, if that is over. A server that calls from one other fixed port still leaves a port to rest for each file.

**Test.** `gateways::a_data_port_keeps_its_external_one_from_file_to_file`.

**Cost.** One look-up for each command.
