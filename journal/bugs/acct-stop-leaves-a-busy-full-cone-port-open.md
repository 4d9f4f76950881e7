# A Stop leaves a busy full-cone port open

**Mended.**

**Found by** an independent test of accounting: a third of the ports that 100 new peers a second were calling stayed open after the Stop's answer.

**Cause.** The flows were listed once, and ended later. One that a caller opened in between was not on the list, and kept the mapping.

**Fix.** A handover finds and ends flows in the same transaction, and new flows join the end of the list that it follows. A caller that the subscriber has not answered ends with its port, however new it is.

**Test.** `callers_that_come_during_a_handover_keep_no_port_open`.

**Cost.** A subscriber with shared ports has its list read up to three times.
