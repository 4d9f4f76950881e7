# Active FTP from another data port meets TIME-WAIT

**Open.**

**Found by** an independent test of [an earlier fix](home-active-ftp-gets-a-port-that-its-server-has-in-time-wait.md), which missed it.

**How it shows.** A home without TCP timestamps is out of ports. Its next transfer gets the port of its last one, and vsftpd with `ftp_data_port=2020` answers 425.

**Cause.** An invitation is compared by port 20, and by the port that the worker has seen its server use twice for one inside port. Usual clients never bring that about.

**Why it is not mended.** Neither of these was built.

| Option | What stands in the way |
|---|---|
| Note the port of every call | A takeover or another server's entry loses it. A server that calls from any port would be taken for one with a fixed port |
| Refuse the port of any call from that address in the last minute | A home that is out of ports could no longer fetch many files from a server that calls from any port. Once another connection has had the port, its record is found only by the server's port |

**Test.** `open_bug_an_invitation_gets_no_port_in_time_wait_whatever_port_its_server_calls_from`, which is expected to fail.
