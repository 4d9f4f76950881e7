"""With three copies on four nodes, a SIGTERM while another node stands aside takes a minute, and ends "as if it had crashed".

Promises: docs/operate/nodes.md: "On SIGTERM the node hands its shards over". docs/dev/timers.md: a node that stands aside "is still a
backup where no other node can be".

Trigger: `cluster.copies = 3`, and one fault: n2 freezes for 0.7 s in every 1.8, and stands aside. n0 then gets SIGTERM. In the control n2
is well. With two copies on three nodes the same stop takes a second, since n2 returns when fewer than two peers are in the routes.

Expected: n0 drains and exits within 30 s.
Got: it waits for 60 s, and logs "stopping with shards, as if it had crashed". No mapping is lost.

Cause (by reading): a leaving node's copies move only to a node that is in the routes. `is_needed` (keel-cluster/src/control/mod.rs) brings
a drained node back for that, but `is_withdrawn` has no such exception for one that stands aside, and `stands_aside` (control/fitness.rs)
asks for two peers whatever `cluster.copies` is.
"""

import contextlib
import os
import signal
import threading
import time
from pathlib import Path

from labs.disk import Lab, is_running, verdict, wait


def case(control):
    with Lab("cluster.copies=3", nodes=4) as lab:
        is_over, flapping, stopping = threading.Event(), lab.pid(2), lab.pid(0)

        def flap():
            with contextlib.suppress(OSError):
                while not is_over.wait(1.1):
                    os.kill(flapping, signal.SIGSTOP)
                    time.sleep(0.7)
                    os.kill(flapping, signal.SIGCONT)

        lab.open_flows(200)
        try:
            if not control:
                threading.Thread(target=flap, daemon=True).start()
                wait(lambda: lab.warnings("losing touch"), 60, "n2 to stand aside")
                time.sleep(3)
            began = time.time()
            os.kill(stopping, signal.SIGTERM)
            wait(lambda: not is_running(stopping), 150, "n0 to exit")
        finally:
            is_over.set()
        took, last = (
            time.time() - began,
            [it for it in Path(f"{lab.folder}/n0.log").read_text().splitlines() if "stopping" in it][-1].split(None, 2)[2].strip(),
        )
        return took < 30 and "crashed" not in last, f"n0 exits after {took:.0f} s, and logs: {last}"


verdict(case)
