"""One path takes 300 ms, as behind a full deep queue. Keel goes round it for 4 s, and then back for good. Control: 1 ms.

Cause: `Meter::update` knows only loss. Probes that come later than `cluster.hold_ms` count as clean.
Remedy: count a datagram as lost if it has not come within a part of the hold after a heartbeat said that it was sent.
"""
from lab import *


def case(control):
    with Lab() as lab:
        flows = Flows(lab, 200)
        assert flows.working() == 200
        lab.delay([(0, 3)], 0.001 if control else 0.3)
        time.sleep(8)
        working = max(flows.working() for _ in range(3))
        return working == 200, f"{working} of 200 flows work, 8 s later"


verdict(case)
