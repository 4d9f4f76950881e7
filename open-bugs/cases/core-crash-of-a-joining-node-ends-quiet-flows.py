"""A node returns, and dies again before it has been given a shard. The connections whose keepalive it swallowed are gone.

Promise: a flow that is live when a fault begins that a node can see goes on until one timeout after it, and every flow keeps its mapping
after any single crash.
Trigger: default settings but for a shorter timeout. n3 has been dead for a while, and is restarted. It is in the routes half a second
before it has any copy, and is killed then. In the control it is killed two seconds later, when it has its shards. Quiet connections send a
keepalive at 0.6 of their timeout.
Expected: a connection whose keepalive was lost is dormant when its next one comes, and goes on, as in the control.
Got: no flow is dormant, and those connections are reset.
Cause: `Engine::adopt` in keel-state/src/engine/roles.rs calls `note_failover` only for an entry whose cause is a failover. The death of a
node that holds no shard changes no entry, though the routers send it their share of every shard's packets until BFD notices.
"""

import threading
import time

from labs.common import verdict
from labs.realms import INSIDE, TCP, Flow, Lab, now

TIMEOUT, CONNECTIONS, SPREAD = 10, 3000, 5
PERIOD = 0.6 * TIMEOUT


def keep_alive(lab, start):
    """Returns whether its first keepalive was lost, and whether it could go on."""
    yield start - now()
    flow = Flow(lab, TCP)
    if not (yield from flow.open()):
        return False, True
    yield start + PERIOD - now()
    is_lost = not (yield from flow.passes(INSIDE, wait=0.6))
    yield start + 2 * PERIOD - now()
    return is_lost, (yield from flow.passes(INSIDE, tries=3))


def return_and_die(lab, serves_s):
    restart = threading.Thread(target=lab.do, args=("restart", 3))
    restart.start()
    end = now() + 10
    while "203.0.113.13 " not in lab.run("irouter", "ip route show default") and now() < end:
        time.sleep(0.01)
    restart.join()
    time.sleep(serves_s)
    lab.do("kill", 3)


def case(control):
    for _ in range(3):
        with Lab(f"timeouts.tcp_s={TIMEOUT}", "cluster.shards=12") as lab:
            lab.do("kill", 3).check_returncode()
            time.sleep(2)
            began, before = now(), lab.status()["failovers"]
            fault = threading.Timer(PERIOD + 0.3, return_and_die, (lab, 2 if control else 0.1))
            fault.start()
            results = lab.traffic.finish(keep_alive(lab, began + SPREAD * at / CONNECTIONS) for at in range(CONNECTIONS))
            fault.join()
            assert all(is_lost or goes_on for is_lost, goes_on in results), "the machine is too busy: other connections failed"
            lost, ended = sum(is_lost for is_lost, _ in results), sum(not goes_on for _, goes_on in results)
            failovers = lab.status()["failovers"] - before
            # If it had a copy already, or another node failed over needlessly, every flow sleeps.
            if lost and (control or ended or not failovers):
                return not ended, f"{failovers} failovers; of {lost} connections whose keepalive was lost, {ended} could not go on"
    raise RuntimeError("no keepalive was lost, or a node failed over each time")


verdict(case)
