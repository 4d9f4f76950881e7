"""With `etcd.heartbeat_ms = 100`, an election takes over 500 ms. `keel status` should warn that a takeover can miss 300 ms.

It judges only the nodes' own timers. In the control the failure timeout is as slow, which it does warn of.
"""

from lab import Lab, verdict


def case(control):
    slow = ["cluster.failure_timeout_ms=500", "cluster.max_failure_timeout_ms=500"] if control else ["etcd.heartbeat_ms=100"]
    with Lab(3, slow) as lab:
        warnings = [warning for warning in lab.status()["warnings"] if "over 300" in str(warning)]
        return bool(warnings), f"{len(warnings)} warnings speak of 300 ms"


if __name__ == "__main__":
    verdict(case)
