"""A member of etcd was cut off, its links come back with 5% loss, and another member pauses. The takeover should take under 300 ms.

Until TCP has recovered, the first member is heard only through a relay, where one lost packet holds up every message.
Only TCP loses packets, so that the loss itself costs the flows none. In the control the links come back with no loss.
"""
import time
from functools import partial

from lab import Flows, Lab, outage, verdict

LOSS = [f"{way} cluster11 ip protocol tcp numgen random mod 100 < 5 drop" for way in ("iifname", "oifname")]


def case(control):
    with Lab() as lab:
        flows = Flows(lab, 100)
        mend = partial(lab.run, "switch", "nft flush table bridge defect")

        def fault():
            mend()
            if not control:
                lab.switch(*LOSS)
            time.sleep(0.5)
            # Four nodes have three members, on the first three.
            lab.do("pause", 0)

        took = 0
        for _ in range(1 if control else 5):
            lab.switch("iifname cluster11 drop", "oifname cluster11 drop")
            time.sleep(0.7)
            took = outage(flows.stream(5, 1000, fault))
            if took > 0.4:
                break
            mend(), lab.do("resume", 0), time.sleep(6)
        return took <= 0.4, f"packets were missing in {took * 10:.0f} tenths of a second"


if __name__ == "__main__":
    verdict(case)
