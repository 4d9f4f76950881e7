"""A node that serves well with a broken log disk cannot start again, so one restart leaves the cluster a node short.

Promises: docs/features/logging.md: "While a node's disk is full, broken or hung, its events go to two other nodes, and `keel status`
warns." docs/operate/runbook.md: "One failed disk refuses nothing." docs/operate/nodes.md: on a restart, a node takes its shards back.

Trigger: one fault. The file system of n2's log becomes read-only, as ext4 does after an error. The node goes on serving, and is then
restarted, as for an upgrade or a new key. In the control, the disk is full instead.

Expected: it starts, warns, and has two other nodes keep its events, as it did before the restart and does with a full disk.
Got: it exits with "name a folder that the node's user can make and write to", each time that it is started. The same happens with I/O
errors. With a hung disk it hangs, and logs nothing.

Cause: `check_resources` in keel-node/src/config/machine.rs runs `check_machine` (keel-cgnat/src/plan/requirements.rs) at each start, and
`try_to_write_in` excuses only `StorageFull`. `Files::prepare` (block_log/files.rs) would fail or hang next, after the registration.
"""

import os
import subprocess
import time
from pathlib import Path

from labs.disk import Lab, verdict, wait


def case(control):
    lab = Lab()
    os.mkdir(disk := f"{lab.scratch}/disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk], check=True)
    with lab:
        try:
            lab.edit(2, lambda text: text.replace(f"{lab.folder}/blocks", disk))
            lab.restart(2)
            lab.open_flows(100)
            if control:
                subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
            else:
                wait(lambda: not subprocess.run(["mount", "-o", "remount,ro", disk], capture_output=True).returncode, 20, "the remount")
            lab.open_flows(1000, first=100)
            wait(lambda: lab.warnings("this node's disk"), 30, "the warning")
            lab.settle()
            lab.do("stop", 2).check_returncode()
            lab.do("start", 2)
            time.sleep(8)
            state = lab.status()["nodes"][2]["state"]
            last = "" if state == "serving" else ": " + Path(f"{lab.folder}/n2.log").read_text().splitlines()[-1]
            return state == "serving", f"after its restart n2 is {state}{last}"
        finally:
            subprocess.run(["umount", "--lazy", disk])


verdict(case)
