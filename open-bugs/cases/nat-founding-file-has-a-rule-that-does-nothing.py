"""A new cluster's file drops all from one subscriber to another's own address. That should work, or `keel create` should refuse it.

A hairpin is judged by its external destination, so the rule matches nothing. In the control the rule names the pool.
A lab runs `keel check-config` as it starts, which does refuse the rule. So its cluster is wiped and founded again.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from lab import FOLDER, NAME, SERVER, Flows, Lab, verdict


def end_node(node):
    """Its member of etcd runs on."""
    for pid in subprocess.check_output(["ip", "netns", "pids", f"{NAME}-n{node}"], text=True).split():
        with contextlib.suppress(OSError):
            if "node" in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                os.kill(int(pid), signal.SIGKILL)


def case(control):
    rule = f'action = "drop"\nsource = "100.64.1.1"\ndestination = "{"198.18.0.0/16" if control else "100.64.1.2"}"'
    with Lab(3, ['nat.mapping="endpoint-independent"', 'nat.filtering="endpoint-independent"']) as lab:
        for node in range(3):
            end_node(node)
        lab.etcdctl("del --prefix /keel/")
        for node in range(3):
            file = Path(FOLDER, f"n{node}.toml")
            file.write_text(f"{file.read_text()}\n[[firewall.rules]]\n{rule}\n")
        created = lab.do("keel", "--", "create", "--yes", "--config", file)
        if created.returncode and "firewall.rules" in created.stderr:
            return not control, "the file is refused"
        assert created.returncode == 0, created.stderr
        for node in range(3):
            lab.background(lambda node=node: lab.do("start", node))
        flows, end = Flows(lab, 100), time.time() + 40
        while flows.working() < 100:
            assert time.time() < end, "the cluster does not forward"
        far = (SERVER[0], 7001)
        server, caller, called = lab.socket("outside", far), *(lab.socket("inside", (f"100.64.1.{n}", 5000)) for n in (1, 2))
        called.sendto(b"x", far)
        caller.sendto(b"x", server.recvfrom(9)[1])
        try:
            called.recv(9)
        except TimeoutError:
            return True, "the rule drops the packet"
        return False, "the cluster started, and the packet passes"


if __name__ == "__main__":
    verdict(case)
