"""After a failover, the Stop of a session that was given its address late ends none of its flows.

Promise: docs/features/accounts.md: "A Stop ends all the flows of that address", and "these rules hold through failovers, moves and
restarts".
Trigger: Alice's Stop is lost. Bob's session is an hour old when it is given her address. It is reported twice, and opens a flow. The owner
of his shard is killed. Then come Bob's next update and his Stop. The control kills nothing.
Expected: the Stop ends the flow.
Got: it is answered, and the flow is open.
Cause: the session stays contested for good, so its Stop ends only what was opened since `from_ms` (keel-functions/src/session/mod.rs), and
`is_former` (middlebox/handover.rs) takes a flow that an earlier owner opened for one from before that.
"""

import time

from labs.acct import Flow, Lab
from labs.common import verdict

HOME = "100.64.0.7"


def case(control):
    with Lab("cluster.failure_timeout_ms=200") as lab:
        owner, began = lab.owner(HOME), time.time()

        def report(status, account, older_s=0):
            lab.radclient(status, account, HOME, node=(owner + 1) % 3, Acct_Session_Time=int(time.time() - began) + older_s)

        report("Start", "alice")
        for _ in range(2):
            time.sleep(3)
            report("Interim-Update", "bob", 3600)
        flow = Flow(lab, HOME, 5000)
        if not control:
            lab.do("kill", owner).check_returncode()
        time.sleep(3)
        report("Interim-Update", "bob", 3600)
        assert flow.is_open(), "the flow has not lasted until the Stop"
        time.sleep(2)
        report("Stop", "bob", 3600)
        stays = flow.is_open()
        return not stays, f"Bob's Stop {'leaves' if stays else 'ends'} his flow"


verdict(case)
