# A router with BFD turned off gives no time back

**Mended** for a router that stops forwarding.

- **Found by** a review of the manual against the promises.
- **How it showed.** By reading. A router that had said AdminDown was never lost while it answered ARP, so remote endpoints were shut out after an outage of its forwarding.
- **Cause.** Its silence was taken for idle flows, though the node's echoes show whether it forwards.
- **Fix.** It is lost if it sends nothing, and none of the last 32 rounds of echoes has come back where some did before.
- **What is left.** One that returns the echoes, and has lost only the subscribers' routes, looks just like one whose flows are idle.
- **Test.** `it_is_lost_if_its_echoes_stop_too` in `keel-wire`.
- **Cost.** None.
