"""Six nodes that poll share three CPUs with three busy loops, and one has too small an MTU for 4 s. They fail over again and again.

No flow whose server keeps sending should expire. In the control the timeout outlasts the test.
"""
import os
import select
import subprocess
import time

from lab import Flows, Lab, verdict


def case(control):
    with Lab(6, [f"timeouts.udp_s={300 if control else 3}"], ["--wire", "memif"]) as lab:
        flows, externals = Flows(lab, 300), []
        for client in flows.clients:
            client.sendto(b"open", flows.to), time.sleep(0.002)
            while select.select([flows.server], [], [], 0)[0]:
                externals.append(flows.server.recvfrom(2000)[1])
        hogs = [subprocess.Popen(["timeout", "30", "sh", "-c", "while :; do :; done"]) for _ in range(3)]
        lab.background(lambda: (lab.do("mtu", 2, 1000), time.sleep(4), lab.do("heal", 2)))
        while any([hog.poll() is None for hog in hogs]):
            for external in externals:
                flows.server.sendto(b"stream", external), time.sleep(0.5 / len(externals))
        dropped = sum((node.get("counters") or {}).get("drop_no_flow", 0) for node in lab.status()["nodes"])
        return not dropped, f"{dropped} packets of {len(externals)} streams found no flow"


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
    verdict(case)
