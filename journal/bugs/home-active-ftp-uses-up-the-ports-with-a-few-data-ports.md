# Active FTP with a few data ports used up the subscriber's ports

**Mended.**

**Found by** an independent test of the new invitations, before any release had them.

**How it showed.** With ten data ports and 512 external ones, the home's other connections were refused after about 500 files.

**Cause.** Each invitation drew a new port. Its call ended the closed flow of that data port, whose port then rested where nothing could take it back.

**Fix.** An invitation takes the record and the port of the last transfer from the server's port 20, if that is over. A server that calls from one other fixed port shows that at its second call, and the worker remembers it in a table of 1,024 servers. That is only a hint, so no copy has it, and a failover leaves one more port to rest.

**Test.** `gateways::a_data_port_keeps_its_external_one_from_file_to_file`, and `so_it_does_if_the_server_calls_from_another_fixed_port`.

**Cost.** One look-up for each command.
