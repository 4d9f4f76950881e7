"""A node's interface is deleted and made again, as when its driver is reloaded. The node should come back into the routes by itself.

Its sockets stay bound to the interface that has gone. In the control the interface only goes down and up.
"""
import json
import time

from lab import NAME, Flows, Lab, verdict


def is_in_the_routes(lab: Lab) -> bool:
    return "203.0.113.10 " in lab.run("irouter", "ip route")


def comes_to_be(lab: Lab, wanted: bool) -> bool:
    end = time.time() + 10
    while is_in_the_routes(lab) != wanted and time.time() < end:
        time.sleep(0.1)
    return is_in_the_routes(lab) == wanted


def case(control: bool) -> tuple[bool, str]:
    with Lab(3, options=["--wire", "xdp"]) as lab:
        flows, link = Flows(lab, 30), json.loads(lab.run("n0", "ip -json link show inside"))[0]
        bridge = json.loads(lab.run("switch", "ip -json link show inside0"))[0]["master"]
        assert flows.working() == 30 and comes_to_be(lab, True)
        lab.run("n0", "ip link set inside down" if control else "ip link delete inside")
        assert comes_to_be(lab, False)
        if not control:
            shape = f"mtu {link['mtu']} numtxqueues 4 numrxqueues 4"
            peer = f"name inside {shape} address {link['address']} netns {NAME}-n0"
            lab.run("switch", f"ip link add inside0 up master {bridge} {shape} type veth peer {peer}")
        lab.run("n0", "ip link set inside up")
        is_back = comes_to_be(lab, True)
        return is_back, f"the node is {'back in' if is_back else 'still out of'} the routes, and {flows.working()} of 30 flows work"


if __name__ == "__main__":
    verdict(case)
