"""With slow BFD, callers that a live flow has invited are dropped, with no fault. Release 0.3.0 lets them all in.

Promise: address-dependent filtering admits any port of an address that the subscriber has a live flow to.
Trigger: the routers send BFD every 400 ms. One subscriber has live flows from one port to 2,000 peers, as a program for file sharing does.
Within half a second each peer calls from another port. Another subscriber's pings expire meanwhile, as some flows always do.
Expected: all 2,000 get in.
Got: about three quarters are dropped as `drop_no_flow`. Control: the default `wire.bfd_min_rx_ms`.
Cause: expiry now waits for `notice_ms`, which follows BFD, but `Transaction::is_expiry_behind` in keel-state still goes by `LATEST_MS`.
Once BFD takes over 750 ms, expiry is always "behind". So `has_live_flow` in keel-functions middlebox/overdue.rs searches the port's list
for each caller, uses up the worker's effort, and then refuses whoever is not among the first eight.
"""

import random
import time

from labs.common import packed, verdict
from labs.realms import ICMP, INSIDE, OUTSIDE, UDP, Flow, Lab, after

SETTINGS = (
    "timeouts.udp_s=30",
    "timeouts.icmp_s=1",
    "cluster.shards=1",
    'nat.mapping="endpoint-independent"',
    'nat.filtering="address-dependent"',
    "subscribers.flow_limit=20000",
    "subscribers.new_flows_per_s=100000",
)


def pings(lab):
    while True:
        Flow(lab, ICMP, "ipv4", 5).send(INSIDE)
        yield 0.05


def case(control):
    with Lab(*SETTINGS, f"wire.bfd_min_rx_ms={15 if control else 400}", nodes=3) as lab:
        lab.run("outside", "nft add rule inet quiet c ip daddr 198.19.0.0/16 drop")
        lab.traffic.start(pings(lab))
        flows = [Flow(lab, UDP, "ipv4", 1, port=6881) for _ in range(2000)]
        for at, it in enumerate(flows):
            it.remote = it.called = it.remote._replace(address=packed(f"198.19.{100 + at // 250}.{1 + at % 250}"))
        assert all(lab.traffic.finish(after(at / 1000, it.passes(INSIDE, tries=3)) for at, it in enumerate(flows)))
        time.sleep(2)
        random.Random(1).shuffle(flows)
        for it in flows:
            it.remote = it.remote._replace(port=999)
        let_in = sum(lab.traffic.finish(after(at / 4000, it.passes(OUTSIDE)) for at, it in enumerate(flows)))
        refused = lab.counters()["drop_no_flow"]
        assert refused or let_in == len(flows), "packets were lost for another reason"
        return not refused, f"{let_in} of {len(flows)} callers get in, and {refused} are dropped as drop_no_flow"


verdict(case)
