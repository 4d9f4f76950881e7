# A backend that was taken out got new connections

**Found by** an independent test of the commands: 20 of 20 new connections on the ports of established ones. An independent test of the balancer then found the reverse: a late copy of a connection's own SYN moved it off a backend that had only closed its listener, which lost 20 of 20.

**Cause.** A record could not tell a new SYN from a copy of its own. So it guessed "copy" for a backend that was taken out, and "new" for one that was down.

**Fix.** It keeps 24 bits of the number that the backend accepted, in spare bits of its flags. Any other SYN leaves a backend that is unfit. The backend's SYN-ACK also clears an earlier connection's FIN, which used to cut the new one's timeout.

**Tests.** `health::it_gets_no_new_connection_…`, `a_late_copy_of_its_syn_…` and `a_new_connection_inherits_no_fin`. **Cost.** A forged SYN can end a connection whose backend has been taken out.

**An independent test of the fix** found that a late SYN now moved connections that had opened with Fast Open, or under 0.2.0. The SYN's data is now allowed for, and a record with no number takes any SYN for a copy.
