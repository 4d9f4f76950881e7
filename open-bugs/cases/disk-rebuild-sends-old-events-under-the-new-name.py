"""After a rebuild, the collectors get the old cluster's events again, under the new cluster's name.

Promise: docs/features/collectors.md: "Expect duplicates, which are identical in every field".

Trigger: no fault. 300 subscribers open logged flows, and both collectors get their events. The cluster is rebuilt as docs/operate/policy.md
says, with a new `cluster.name`. The control stops and starts it under its old name.

Expected: a collector that removes identical messages has each event once.
Got: it has each block and each flow twice, once as "keel" and once as "second", which did not exist at the event's time. So one block seems
to have been assigned by two clusters.

Cause (by reading): `Syslog::of` (keel-cgnat/src/block_log/syslog.rs) takes the name from the running node's file, and neither the spools,
the segments of flows nor `Tail`'s cursors say which cluster an event is from. `keel resend` does the same.
"""

import json
import time

from labs.disk import FIRST, Collector, Lab, further, verdict


def case(control):
    with Lab(*FIRST, "subscribers.log_flows=true", f"log.more_collectors=[{further('blocks')}]") as lab:
        collectors = Collector(lab), Collector(lab, 5140)
        seen = lab.open_flows(300)
        assert not any(it.lacks(seen, patience=20) for it in collectors)
        time.sleep(6)
        (lab.stop_all(), lab.start_all()) if control else lab.rebuild()
        time.sleep(12)
        counts = []
        for collector, kind in ((collectors[0], "assigned"), (collectors[0], "opened"), (collectors[1], "assigned")):
            names = {}
            for event in collector.events(kind):
                name = event.pop("cluster")
                names.setdefault(json.dumps(event), set()).add(name)
            counts.append(sum(len(it) > 1 for it in names.values()))
        return not any(counts), "under two names, the first collector has {} blocks and {} flows, and the further one {} blocks".format(
            *counts
        )


verdict(case)
