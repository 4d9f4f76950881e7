"""Fragmented IPsec that one gateway sends to the subscribers of one address is still all lost once its fragments come 10 ms apart.

Promise: docs/reference/conformance.md: Keel meets RFC 4787 with "fragments in any order".

Trigger: as in field-fragments-of-a-busy-sender-are-given-up, but with no UDP checksum, as RFC 3948 has it for ESP in UDP. 100 subscribers
share an external address, and one gateway sends each 100 datagrams of 1,600 bytes a second. First fragments take 10 ms longer than the
others, and nothing is lost. In the control both take the same time.

Expected: the datagrams arrive.
Got: almost none arrives, for any of the subscribers.

Cause: `Reassembly::add` in keel-functions/src/reassembly.rs gives up a datagram that is `Integrity::Unchecked` if 64 other fragments of its
series came between two of its own, however short the time. The sender's identifications cannot have gone round in so few.
"""

import os
import socket
import struct
import time

from labs.common import is_ready, libc
from labs.disk import SERVER, Lab, verdict

HOMES, ROUNDS, SIZE = 100, 300, 1600


def fragments(number, to, data):
    """A UDP datagram with no checksum from the server, in two fragments."""
    ends = socket.inet_aton(SERVER[0]) + socket.inet_aton(to[0])
    udp = struct.pack("!HHHH", SERVER[1], to[1], 8 + len(data), 0) + data

    def header(place):
        return struct.pack("!BBHHHBBH", 0x45, 0, 0, number, place, 64, socket.IPPROTO_UDP, 0) + ends

    return header(0x2000) + udp[:1200], header(1200 // 8) + udp[1200:]


def case(control):
    with Lab("cluster.shards=6", options=["--pool", "198.18.0.0/28"]) as lab:
        time.sleep(2)
        by_address = {}
        for external in lab.open_flows(3000).values():
            by_address.setdefault(external[0], []).append(external)
        homes = max(by_address.values(), key=len)[:HOMES]
        assert len(homes) == HOMES
        near = lab.socket("inside", ("0.0.0.0", 5000))
        home = os.open("/proc/thread-self/ns/net", 0)
        assert libc.setns(os.open(f"/run/netns/{lab.name}-outside", 0), 0) == 0
        far = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        assert libc.setns(home, 0) == 0
        lab.sockets.append(far)
        datagrams = [fragments(1 + n, homes[n % HOMES], os.urandom(SIZE)) for n in range(HOMES * ROUNDS)]
        lag = 0 if control else HOMES
        began = time.time()
        arrived = 0
        for n in range(len(datagrams) + lag):
            if n < len(datagrams):
                far.sendto(datagrams[n][1], (homes[0][0], 0))
            if n >= lag:
                far.sendto(datagrams[n - lag][0], (homes[0][0], 0))
            if n % 10 == 0:
                time.sleep(max(0, began + n / (100 * HOMES) - time.time()))
                while is_ready(near, 0):
                    arrived += len(near.recv(2000)) == SIZE
        took = time.time() - began
        while is_ready(near, 1):
            arrived += len(near.recv(2000)) == SIZE
        return arrived > 0.95 * len(datagrams), f"{arrived} of {len(datagrams)} datagrams arrived, which were sent in {took:.1f} s"


verdict(case)
