"""The collector is down, and every node and disk is sound. New flows should still open.

A flow's event can wait only in its shard's table, so a class with `log_flows` is refused from half of `log.backlog`.
In the control only blocks are logged.
"""

from lab import FOLDER, Flows, Lab, subscriber, verdict

LOG = [f'log.directory="{FOLDER}/blocks"', 'log.collector="192.0.2.1:4739"', "log.backlog=400", "cluster.shards=1"]
PORTS = range(6000, 6300)


def case(control):
    with Lab(3, [*LOG, f"subscribers.log_flows={str(not control).lower()}"]) as lab:
        flows = Flows(lab, 0)
        flows.clients = [lab.socket("inside", (subscriber(port % 10), port)) for port in PORTS]
        opened = max(flows.working() for _ in range(5))
        return opened == len(PORTS), f"{opened} of {len(PORTS)} flows opened"


if __name__ == "__main__":
    verdict(case)
