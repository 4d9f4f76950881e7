# Active FTP hung on a forwarded port of a busy subscriber

**Mended.**

**Found by** an independent test with real clients.

**How it showed.** With 1:1 NAT and over half of `flow_limit` in use, a second transfer to one data port was invited and then dropped.

**Cause.** On a forwarded port the call opens the last transfer's flow again. All three ways to that judged it as any caller.

**Fix.** Each asks one function first, whether an invitation has the room.

**Test.** `gateways::a_call_to_a_forwarded_data_port_needs_no_room_among_the_callers_however_the_last_one_ended`.

**Cost.** Such a call can take a subscriber's inbound flows beyond their half. Its invitation has held that place in the whole.
