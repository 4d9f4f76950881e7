# Transfers by active FTP and TFTP did not wake

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** After one kill, a dormant data connection stayed asleep, and TFTP's next block left from a new port.

**Cause.** A gateway's mapping had another filtering than its class, and so seemed to be left from an earlier policy. Such a port does not wake.

**Fix.** FTP's data has no mapping, and TFTP's has its class's filtering. See [0550](../0550-an-invitation-is-a-flow-that-one-call-takes-over.md).

**Test.** `gateways::transfers_wake_with_their_ports`.

**Cost.** None.
