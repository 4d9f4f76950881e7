# TFTP stayed shut through NAT64

**Mended.**

**Found by** an independent test of [an earlier fix](home-tftp-stays-shut-for-a-client-that-keeps-asking.md), which missed it.

**How it showed.** An IPv6 device that had asked before the gateway was turned on, and kept asking from one port, had every answer dropped as `drop_untranslatable`.

**Cause.** A caller's flow took its NAT64 prefix from FTP's invitation or from a mapping. Such a request is neither.

**Fix.** With no mapping, it takes the request's.

**Test.** `gateways::a_tftp_request_that_is_older_than_the_gateway_is_answered_through_nat64`.

**Cost.** One lookup for a caller that would have been dropped.
