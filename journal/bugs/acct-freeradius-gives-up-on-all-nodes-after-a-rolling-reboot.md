# With the manual's settings, FreeRADIUS gives up every node

**Mended.**

**Found by** an independent test of features in combination: after two nodes had each been down for 50 s in turn, no message was answered for minutes.

**Cause.** The manual set `status_check = none`, with which FreeRADIUS leaves a dead server alone for `revive_interval`, five minutes. It also lacked `nostrip`.

**Fix.** It now has `status_check = request`. Keel answers those requests, as it does any that names no address.

**Test.** The lab's `every_login_that_freeradius_passes_on_is_on_two_disks_after_a_kill` has the new settings, but lets no node come back. The independent script, which reads them from the manual, does.

**Cost.** A node's `ignored` messages count those requests.
