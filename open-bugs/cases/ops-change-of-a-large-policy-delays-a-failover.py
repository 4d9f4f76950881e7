"""A node that dies just as a change of a very large policy is stored is taken over late.

Promise: docs/reference/guarantees.md: flows go on within 300 ms of a crash.

Trigger: the policy has 65,536 addresses of 1:1 NAT, and a timeout changes. In the control the node dies once that is in force.

Cause: `follow` in keel-node/src/node/store.rs compiles each version on the thread that writes failovers, on all nodes at once.
"""
import re
import threading
import time

from labs.api import Lab
from labs.common import is_ready, verdict

SERVER = ("198.19.0.1", 7000)
LARGE = """
[[nat.pools]]
name = "static"
addresses = ["198.20.0.0/16"]

[[nat.one_to_one]]
external = "198.20.0.0/16"
inside = "100.70.0.0/16"
"""


def case(control):
    with Lab("cluster.shards=16", nodes=4) as lab:
        lab.apply(lambda text: re.sub(r"(?m)^(pools|one_to_one) = \[\]\n", "", text) + LARGE).check_returncode()
        file = lab.write("edited.toml", re.sub(r"udp_s = .*", "udp_s = 500.0", lab.must("policy", "show")))
        lab.settle()

        def applied():
            return lab.run("admin", "etcdctl --endpoints 192.0.2.10:2379 get /keel/keel/applied")

        def change_and_kill():
            before, command = applied(), lab.spawn(lab.words("apply", file, "--yes"), "apply")
            while command.poll() is None and (control or applied() == before):
                time.sleep(0.005)
            time.sleep(2 * control)
            lab.do("kill", 3)
            time.sleep(2)

        homes = [lab.socket("inside", (f"100.64.0.{host}", 5000)) for host in range(1, 97)]
        server, fault, heard_at, longest = lab.socket("outside", SERVER), threading.Timer(0.5, change_and_kill), {}, 0
        fault.start()
        while fault.is_alive():
            for home in homes:
                home.sendto(b"x", SERVER)
            time.sleep(0.01)
            while is_ready(server, 0):
                flow, now = server.recvfrom(9)[1], time.monotonic()
                longest, heard_at[flow] = max(longest, now - heard_at.get(flow, now)), now
        longest = max(longest, time.monotonic() - min(heard_at.values()))
        assert lab.status()["failovers"], "no node has failed"
        return longest <= 0.3, f"the longest pause was {1000 * longest:.0f} ms"


verdict(case)
