"""Two of four nodes, which have etcd's majority, can no longer send to the other two. Only the shards that lie wholly on those should stop.

It is a race, so three labs are tried. In the control both directions are cut at once.
"""
import time

from lab import Flows, Lab, verdict

WITH_ETCD, WITHOUT = "{ 192.0.2.11, 192.0.2.12 }", "{ 192.0.2.10, 192.0.2.13 }"


def working_in_partition(is_two_way: bool) -> int:
    with Lab(4) as lab:
        flows = Flows(lab, 192)
        time.sleep(4)
        assert flows.working() == 192
        ways = [(WITH_ETCD, WITHOUT)] + [(WITHOUT, WITH_ETCD)] * is_two_way
        lab.switch(*(f"ip saddr {senders} ip daddr {receivers} drop" for senders, receivers in ways))
        time.sleep(8)
        return max(flows.working(), flows.working())


def case(control: bool) -> tuple[bool, str]:
    for _ in range(1 if control else 3):
        if (working := working_in_partition(control)) < 156:
            break
    return working >= 156, f"{working} of 192 flows work, where five sixths should"


if __name__ == "__main__":
    verdict(case)
