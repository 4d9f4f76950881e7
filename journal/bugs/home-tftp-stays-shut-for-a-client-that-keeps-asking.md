# TFTP stayed shut for a client that kept asking

**Mended.**

**Found by** an independent test with real clients.

**How it showed.** A device that retried from one port never got an answer after the gateway was turned on, or after its port's PCP mapping had gone.

**Cause.** Each request prolonged the old flow, whose port could not be shared with the server's call.

**Fix.** The call then takes the request's record, as FTP's does its invitation's. The next request opens a flow of the right kind. To open the flow anew at a request was weighed, but that needs every datagram to port 69 on the slow path, and would cut a transfer that runs on that port.

**Test.** `gateways::a_tftp_request_is_answered_though_its_flow_is_older_than_the_gateway_or_has_lost_its_forward`. The judge of `together` knows the rule.

**Cost.** That one transfer is logged and counted as the subscriber's own flow.
