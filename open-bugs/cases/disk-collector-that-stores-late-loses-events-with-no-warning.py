"""A collector on TCP dies with more events in its memory than a node sends again. They are lost to it, and nothing warns.

Promise: docs/features/collectors.md: over TCP, delivery is "at least once". The manual excepts a collector that takes over four seconds to
store what it has read.

Trigger: one fault. The collector reads 300 flows and then 330,000 more from one node, stores none, and dies. A new one starts. In the
control it dies after the 300.

Expected: the new one gets the 300, or `keel status` says that a period may be missing and that `keel resend` repairs it.
Got: it never gets them, and no warning is left once it is connected. The disks have them.

Cause (by reading): `Cursors::handle_deliveries` (keel-cgnat/src/block_log/flows/export.rs) takes for read whatever lies `KEPT` events back,
and so do `Unstored` (replay.rs) and `Progress` (tail.rs). Nothing records that a connection ended with earlier events in doubt.
"""

import contextlib
import time

from labs.disk import FIRST, Collector, Lab, verdict


def case(control):
    with Lab(*FIRST, "subscribers.log_flows=true", "cluster.shards=1", "flows.max=1000000") as lab:
        collector = Collector(lab)
        seen = lab.open_flows(300)
        assert not collector.lacks(seen, "opened", 20)

        def read():
            return sum(it.count(b" FLOW ") for it in collector.streams)

        for port in range(6000, 6000 + 60 * (not control)):
            with contextlib.suppress(AssertionError):
                lab.open_flows(10000, first=1000, per_second=20000, port=port)
            if read() > 330_000:
                break
        assert control or read() > 310_000, "too few flows opened"
        time.sleep(12)
        collector.close()
        time.sleep(2)
        missing = Collector(lab).lacks(seen, "opened", 40)
        warnings = lab.warnings("collector")
        return (
            not missing or not control and bool(warnings),
            f"the first had read {read()} flows; the next lacks {len(missing)} of the first {len(seen)}"
            + f", with {len(warnings)} warnings" * bool(missing),
        )


verdict(case)
