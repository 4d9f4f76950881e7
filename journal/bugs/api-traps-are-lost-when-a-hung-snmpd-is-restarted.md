# Traps were lost with a hung snmpd

**Mended.** An independent test of the API and the connectors stopped snmpd, killed a node, and restarted snmpd. The failover's trap never came.

**Cause.** A trap was forgotten once it was written to the socket.

**Fix.** It is kept until snmpd has answered it, and is sent again in the next session.

**Test.** `a_trap_is_sent_again_in_each_session_until_snmpd_has_answered_it`.

**Cost.** A trap comes twice if snmpd dies between sending it and answering.
