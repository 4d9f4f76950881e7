"""Large packets are lost between one node and the routers, on either wire. Control: all are lost.

Cause: `Neighbours::run` judges that link by BFD alone, which is small, and does not use the workers' sockets. A share
of loss goes unseen too, and so does an AF_XDP queue that nobody reads.
Remedy: have each worker send itself a full-size packet by way of each router, as BFD's echo does, and grade that like
any other path. A node that fails it leaves the routes and gives up its shards. The routers' filter must let it by.
"""
from lab import *


def case(control):
    results = []
    for wire, ports in [("vxlan", "wire13"), ("xdp", "{ inside3, outside3 }")]:
        with Lab(options=["--wire", wire]) as lab:
            flows, which = Flows(lab, 200), "" if control else "ip length > 1000"
            assert flows.working(padding=1200) == 200
            lab.switch(f"iifname {ports} {which} drop", f"oifname {ports} {which} drop")
            time.sleep(3)
            results.append((flows.working(padding=1200), len(lab.status()["warnings"]), wire))
    mended = all(working == 200 and warnings for working, warnings, _ in results)
    return mended, "; ".join("%d of 200 flows work, with %d warnings, on %s" % result for result in results)


verdict(case)
