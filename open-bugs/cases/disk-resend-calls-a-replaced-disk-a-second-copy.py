"""`keel resend` succeeds, and says that a dead node's events "came from their second disks", though those disks are empty.

Promise: docs/features/collectors.md: "If more than one node is unreadable, or it knows of missing events, it sends the rest and then
fails." So an exit status of 0 says that the collector now has the whole period.

Trigger: two faults. Of four nodes, n3 is down. Another is then restarted with an empty disk, which n3 cannot refill yet. (The case picks
the one that had the second copy of n3's flows.) In the control it keeps its disk.

Expected: it sends all 900 flows, or fails, as `keel who` answers `gap` when events are missing.
Got: it leaves out a quarter of them, exits with 0, and says "One node could not be read (n3 ...), so its events came from their second
disks". `keel status` says only that n3 does not answer. The flows are still on n3's disk, so a later run would have sent them.

Cause (by reading): `judge` (keel-cgnat/src/commands/resend.rs) counts only the nodes that do not answer, and takes any node that does for
one that has all its files. No node remembers that its disk is new and has not been compared with an absent node's. `Resending::blocks` does
not check the events' numbers either, so the same holds for blocks and accounts of over three hours ago, which are not copied while their
node is away.
"""

import glob
import os
import shutil
import time

from labs.common import iso
from labs.disk import FIRST, Collector, Lab, verdict


def case(control):
    with Lab(*FIRST, "subscribers.log_flows=true", nodes=4) as lab:
        collector, began = Collector(lab), lab.now()
        seen = lab.open_flows(900)
        assert not collector.lacks(seen, "opened", 20)
        time.sleep(8)

        def segments(node):
            return {os.path.basename(it): os.path.getsize(it) for it in glob.glob(f"{lab.folder}/blocks/n{node}/flows/*.flows")}

        twin = max(range(3), key=lambda node: sum(size for name, size in segments(node).items() if name in segments(3)))
        lab.do("kill", 3).check_returncode()
        lab.settle(serving=3)
        lab.do("stop", twin).check_returncode()
        if not control:
            shutil.rmtree(f"{lab.folder}/blocks/n{twin}")
        lab.do("start", twin).check_returncode()
        lab.settle(serving=3)
        time.sleep(5)
        # To a collector of its own, so that nothing which the nodes send again is counted.
        lab.edit(2, lambda text: text.replace(":4739", ":4740"))
        second = Collector(lab, 4740)
        done = lab.keel("resend", "--from", iso(began), node=2)
        missing = second.lacks(seen, "opened")
        return (
            not missing or not control and done.returncode != 0,
            f"it leaves out {len(missing)} of {len(seen)} flows, exits with {done.returncode}, and says: {done.said.splitlines()[-1]}",
        )


verdict(case)
