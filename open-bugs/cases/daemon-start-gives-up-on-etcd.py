"""A node starts while etcd is out of its reach for 14 s, and exits. Control: for 2 s.

Cause: `join::persist` gives up after 10 s, since it cannot tell an outage from a wrong `cluster.etcd`.
Remedy: name the setting in the log and go on trying. `start_up_errors::an_unreachable_etcd_is_named` expects the exit.
"""
from lab import *


def case(control):
    with Lab() as lab:
        lab.do("stop", 3).check_returncode()
        lab.filter("n3", "ip", "output", ["tcp dport 2379 drop"])
        lab.background(lambda: (time.sleep(2 if control else 14), lab.run("n3", "nft delete table ip defect"), time.sleep(60)))
        lab.do("start", 3), time.sleep(8 if control else 20)
        has_exited = "keel: cannot use etcd" in open(f"{FOLDER}/n3.log").read()
        return not has_exited, "the node has exited" if has_exited else "the node waited for etcd"


verdict(case)
