"""A flow that was open before an outage loses the outage's time if its subscriber sends again. Release 0.3.0 gives it that time.

Promise: the first known fault in a remote endpoint's time restarts the timeout as it ends, and a flow keeps its verdict.
Trigger: 20 subscribers each send a datagram, which arrives. The outside router is then lost for 7 s, with a timeout of 4 s. Each subscriber
sends once more, 2 s into that. The servers answer 2 s after the router's return.
Expected: the answers get in, as they do if the subscribers stay quiet.
Got: none does. To send a packet has made the flow end sooner. Control: the subscribers stay quiet.
Cause: keel-state faults/debt.rs, `was_only_tried`, goes by a flow's last packet. So it also takes flows that were opened before the fault,
and whose packets have arrived, for ones that were only tried in it.
"""

import time

from labs.common import verdict
from labs.realms import INSIDE, OUTSIDE, Flow, Lab

LOSS = """table inet lost {
chain a { type filter hook prerouting priority -1; iifname overlay drop; }
chain b { type filter hook postrouting priority -1; oifname overlay drop; }
}
"""


def case(control):
    with Lab("timeouts.udp_s=4", "cluster.shards=4", nodes=3) as lab:
        flows = [Flow(lab) for _ in range(20)]
        assert all(lab.traffic.finish(it.passes(INSIDE, tries=3) for it in flows))
        lab.run("orouter", "nft -f -", LOSS)
        time.sleep(2)
        for it in [] if control else flows:
            it.send(INSIDE)
        time.sleep(5)
        lab.run("orouter", "nft delete table inet lost")
        time.sleep(2)
        answered = sum(lab.traffic.finish(it.passes(OUTSIDE) for it in flows))
        return answered == len(flows), f"{answered} of {len(flows)} answers get in"


verdict(case)
