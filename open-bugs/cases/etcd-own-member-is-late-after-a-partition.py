"""A member of an operator's own etcd was cut off for 3.5 s, and another pauses just after the mend. The takeover should take under 300 ms.

TCP has backed off on the first member's connections, so for up to a few seconds more it is not heard, and etcd has no majority.
Such an etcd has no attendants, which would relay its messages, so the lab's are stopped.
In the control the pause comes when that is over.
"""
import os
import signal
import time
from functools import partial
from pathlib import Path

from lab import NAME, Flows, Lab, outage, verdict


def case(control):
    with Lab() as lab:
        flows = Flows(lab, 100)
        for node in range(3):
            for pid in lab.run("admin", f"ip netns pids {NAME}-n{node}").split():
                if Path(f"/proc/{pid}/comm").read_text() == "keel-attendant\n":
                    os.kill(int(pid), signal.SIGSTOP)
        lab.switch("iifname cluster11 drop", "oifname cluster11 drop")
        time.sleep(2.4)
        mend = partial(lab.run, "switch", "nft flush table bridge defect")
        if control:
            time.sleep(1.1), mend(), time.sleep(8)
        # Four nodes have three members, on the first three.
        took = outage(flows.stream(5, 1000, lambda: (mend(), time.sleep(0.3), lab.do("pause", 0))))
        return took <= 0.4, f"packets were missing in {took * 10:.0f} tenths of a second"


if __name__ == "__main__":
    verdict(case)
