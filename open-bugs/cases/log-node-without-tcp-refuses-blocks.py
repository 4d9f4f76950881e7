"""A node that has no TCP keeps its shards, and they give no more blocks once their backlog of the log is full.

How it shows: four nodes keep the log of port blocks, with a small `log.backlog`. One loses all TCP. New subscribers keep coming, slowly
enough for a healthy cluster. After a while those of that node's shards get no port, for as long as the fault lasts.

Cause: an event is confirmed only when a second disk has it, and goes there by TCP (block_log/disk.rs). The node forwards and sends its
heartbeats, so nobody replaces it, and it cannot write a handover to etcd.

Remedy: have its backups take over, or have them store the events, which are in their tables already.
"""
from lab import *

AT_ONCE, TIMES = 40, 12


def case(control):
    # A false alarm would move the shards away.
    timeouts = [f"cluster.{name}_ms=2000" for name in ("failure_timeout", "max_failure_timeout")]
    with Lab(settings=["log.directory=blocks", "cluster.shards=4", "log.backlog=320", *timeouts]) as lab:
        if not control:
            lab.filter("n3", "inet", "input", ["meta l4proto tcp drop"])
        for turn in range(TIMES):
            flows = Flows(lab, AT_ONCE, server=(SERVER[0], 7001 + turn), first=turn * AT_ONCE)
            flows.working(), time.sleep(1.5)
        working = max(flows.working() for _ in range(3))
        return working == AT_ONCE, f"{working} of the last {AT_ONCE} new subscribers got through"


verdict(case)
