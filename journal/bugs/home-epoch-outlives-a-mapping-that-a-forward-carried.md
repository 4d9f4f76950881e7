# The epoch outlived a mapping that a forward carried

**Mended.**

**Found by** an independent test with real clients.

**How it showed.** A client was granted an operator's forward for two hours. The forward was removed, and the epoch counted on.

**Cause.** Such a grant stores no lease, so nothing was taken away, and nothing began the epoch again.

**Fix.** The client's record keeps a digest of its subscriber's forwards from such a grant on, and the epoch begins again when that differs. To store a lease was weighed: it would keep a removed forward's port open for hours.

**Test.** `pcp::the_epoch_begins_again_when_a_forward_goes_that_was_granted_as_a_mapping`.

**Cost.** Four unused bytes of that record. A forward that is added begins that subscriber's epoch again too.
