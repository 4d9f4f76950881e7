"""Dormant connections are ended for ports although nearly half of their address is free. Release 0.3.0 keeps them all.

Promise: a flow that is live when a fault begins keeps its mapping while there is room.
Trigger: 34 homes fill one block each of an address's 64. The outside router is lost for 5 s, and their connections pass their timeout in
that time. Ten homes try new connections into the outage.
Expected: those homes get further blocks, of which 30 are free, and all 272 connections go on afterwards.
Got: every new SYN ends one connection, though that was owed the outage's time. 80 are reset. Control: 16 homes, so that less than half of
the address is ever taken.
Cause: keel-functions middlebox/giving_way.rs, `port_before_block`, takes any sleeper's port once half of an address's blocks are taken. It
also takes those that are `Owed`, and those of a home that has but one block.
"""

import time

from labs.common import verdict
from labs.realms import INSIDE, SYN, TCP, Flow, Lab

SETTINGS = "timeouts.tcp_s=8", "nat.port_rest_s=1", "cluster.shards=1", "nat.first_port=65024", "nat.port_block=8"
LOSS = """table inet lost {
chain a { type filter hook prerouting priority -1; iifname overlay drop; }
chain b { type filter hook postrouting priority -1; oifname overlay drop; }
}
"""


def case(control):
    with Lab(*SETTINGS, nodes=3, options=["--pool", "198.18.0.0/32"]) as lab:
        flows = [Flow(lab, TCP, "ipv4", home) for home in range(16 if control else 34) for _ in range(8)]
        assert all(lab.traffic.finish(it.open(3) for it in flows))
        before = [it.external for it in flows]
        time.sleep(6.5)
        lab.run("orouter", "nft -f -", LOSS)
        time.sleep(5)
        for home in 8 * list(range(10)):
            Flow(lab, TCP, "ipv4", home).send(INSIDE, SYN)
        time.sleep(0.5)
        lab.run("orouter", "nft delete table inet lost")
        time.sleep(2)
        passed = lab.traffic.finish(it.passes(INSIDE, tries=2) for it in flows)
        kept = sum(has_passed and it.external == old for has_passed, it, old in zip(passed, flows, before, strict=False))
        use = lab.keel("pools").stdout.split()[-1]
        return kept == len(flows), f"{kept} of {len(flows)} connections go on, and {use} of the address is taken"


verdict(case)
