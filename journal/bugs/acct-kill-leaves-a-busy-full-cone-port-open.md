# `keel flows kill` leaves a busy full-cone port open

**Mended.**

**Found by** a reading of the code, after an independent test of accounting had shown the same of a RADIUS Stop. Callers went on getting in after the command, or a blackhole, had ended the port's flows.

**Cause.** The table was listed by slots, and a caller's new flow could lie behind the listing.

**Fix.** [The port is shut first](../0640-shutting-a-port.md), and its own list of flows is emptied.

**Tests.** `a_kill_shuts_a_port_that_callers_keep_open_for_each_other`, `a_flood_of_callers_does_not_outrun_a_change_of_customer`, and the rest of `shutting.rs`.

**Cost.** One more write for each shared port that a command ends, and a test of one bit for each new caller.
