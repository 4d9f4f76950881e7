"""A table cannot shrink yet. A later change that needs it to grow in another dimension should still come into force.

`subscribers.max` is raised on trial, subscribers use the room, and the nodes undo the change. Then a /20 is added to the pool.
A table has one target for all its dimensions, and `keel apply` waits for every resize. In the control the trial is confirmed.
"""

import json
import socket
import struct
import time

from lab import IP_PKTINFO, SERVER, Lab, subscriber, verdict


def case(control):
    with Lab(3, ["subscribers.max=300", "cluster.shards=4"]) as lab:
        server, host = lab.socket("outside", SERVER), lab.socket("inside", ("0.0.0.0", 5000))
        lab.apply("\nmax = 300\n", "\nmax = 5000\n", "--confirm-within", "8s").check_returncode()
        for number in range(1000):
            source = struct.pack("I4s4s", 0, socket.inet_aton(subscriber(number)), bytes(4))
            host.sendmsg([b"x"], [(socket.SOL_IP, IP_PKTINFO, source)], 0, SERVER)
            server.recv(9)
        if control:
            lab.do("keel", "--", "policy", "confirm").check_returncode()
        while json.loads(lab.do("keel", "--", "policy", "show", "--json").stdout)["version"] < 3:
            time.sleep(0.2)
        done = lab.apply("\npool = [", '\npool = ["198.18.16.0/20", ')
        return done.returncode == 0, f"`keel apply` exits with {done.returncode}: {done.stderr.strip()}"


if __name__ == "__main__":
    verdict(case)
