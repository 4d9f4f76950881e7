"""After a flood at an open port, a caller is refused once for each flow that the subscriber has opened since, and so never gets in.

Promise: docs/features/floods.md: "Afterwards, a refused client gets in when it retries a second or two later". 0.3.0 does this right.
Trigger: `flow_limit` is 400. 600 senders each send one datagram to a port that PCP has mapped, which fills the room for inbound flows. The
home then opens 40 flows of its own, as in loading a page. A client calls its mapped TCP port for 20 s. In the control it opens none.
Expected: the client gets in within a few seconds.
Got: every one of its SYNs is refused.
Cause: `to_end` (keel-cgnat/src/node/floods/callers.rs) ends one stray for each refusal. But the limit is on the subscriber's total, which
its own flows have taken over that limit, so one place is not enough. It takes as many refusals as the home has opened flows.
"""

import time

from labs.common import verdict
from labs.home import CALM, PCP, TCP, UDP, Lab

HOME = "100.64.0.7"


def case(control):
    with Lab(CALM, "subscribers.flow_limit=400", f"pcp.address='{PCP[0]}'") as lab:
        lab.socket("inside", (HOME, 5000))
        lab.listen("inside", (HOME, 8080))
        flooded, door = lab.pcp(HOME, UDP, 5000)["external"], lab.pcp(HOME, TCP, 8080)["external"]
        for port in range(600):
            with lab.socket("outside", ("198.19.0.1", 10000 + port)) as sender:
                sender.sendto(b"flood", flooded)
        time.sleep(1)
        assert lab.count("drop_quota"), "the flood has not filled the room"
        for port in range(0 if control else 40):
            lab.socket("inside", (HOME, 20000 + port)).sendto(b"own", ("198.19.0.3", 443))
        time.sleep(4)
        began = time.time()
        is_in = lab.connect("outside", ("198.19.0.2", 0), door, 20) is not None
        return is_in, f"the client {'gets in' if is_in else 'is still refused'} after {time.time() - began:.0f} s"


verdict(case)
