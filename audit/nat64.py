"""UDP flows through a lab's NAT64: `nat64.py LAB FILE SEED`. It writes one line on each flow, and judges nothing.

Every server keeps sending, and so does every other subscriber. A lost flow of the first kind falls silent, and one of the second
changes its port.
"""

import contextlib
import json
import random
import signal
import socket
import struct
import sys
import threading
import time
from collections.abc import Iterator
from ipaddress import ip_address

from ipv6 import LAST_ROUNDS, TICK_S, TICKS_A_ROUND, plug

PORT, STRANGE_PORT, PREFIX, MAPPED = 7200, 7201, "2001:db8:64::", "::ffff:"
STRANGE_SERVER = "198.19.200.251"
HEADER = struct.Struct("<II?")  # the flow, the packet's number in it, and whether a stranger sent it
LENGTHS = [0, 7, 1200, 1400, 3000]  # The last is sent in fragments.


def message(flow: int, number: int, is_strange: bool) -> bytes:
    dice = random.Random(flow << 32 | number)
    return HEADER.pack(flow, number, is_strange) + dice.randbytes(dice.choice(LENGTHS))


def send(end: socket.socket, source: str, destination: tuple[str, int], flow: dict, is_strange: bool = False) -> None:
    flow["sent"] += not is_strange
    origin = socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, ip_address(source).packed + bytes(4)
    end.sendmsg([message(flow["number"], flow["sent"], is_strange)], [origin], 0, destination)


def arrivals(end: socket.socket, flows: list[dict], seen: set) -> Iterator[tuple[dict, tuple, bytes]]:
    """Counts what has come, and yields the flow, source and destination of each packet that was meant to."""
    with contextlib.suppress(BlockingIOError):
        while True:
            data, [(_, _, destination)], _, source = end.recvmsg(4000, 100, socket.MSG_DONTWAIT)
            number, _, is_strange = header = HEADER.unpack_from(data)
            flow = flows[number]
            flow["strangers_let_in" if is_strange else "arrived"] += 1
            flow["wrong"] += data != message(*header) or header in seen
            seen.add(header)
            if not is_strange:
                yield flow, source, destination[:16]


def main(lab: str, file: str, seed: str) -> None:
    inside, outside, stranger = plug(f"{lab}-inside", PORT), plug(f"{lab}-outside", PORT), plug(f"{lab}-outside", STRANGE_PORT)
    for end in inside, outside:
        end.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
    dice, ending, flows, seen, tick, ticks_left = random.Random(seed), threading.Event(), [], set(), 0, LAST_ROUNDS * TICKS_A_ROUND
    signal.signal(signal.SIGTERM, lambda *_: ending.set())
    while ticks_left:
        for flow in flows[tick % TICKS_A_ROUND :: TICKS_A_ROUND]:
            if flow["externals"]:
                address, port = flow["externals"][0].split(":")
                send(outside, MAPPED + flow["server"], (MAPPED + address, int(port)), flow)
                end, source = dice.choice([(stranger, flow["server"]), (outside, STRANGE_SERVER)])
                send(end, MAPPED + source, (MAPPED + address, int(port)), flow, is_strange=True)
                if flow["number"] % 2:
                    send(inside, flow["subscriber"], (PREFIX + flow["server"], PORT), flow)
        if not ending.is_set():
            subscriber = f"2001:db8:10{dice.randrange(4)}:{dice.getrandbits(16):x}::2:{tick:x}"
            server = f"198.19.200.{dice.randint(1, 250)}"
            counts = dict.fromkeys(["sent", "arrived", "strangers_let_in", "wrong"], 0)
            flows.append({"number": tick, "subscriber": subscriber, "server": server, "externals": [], "has_lasted": False, **counts})
            send(inside, subscriber, (PREFIX + server, PORT), flows[-1])
        time.sleep(TICK_S)
        for flow, source, destination in arrivals(outside, flows, seen):
            flow["wrong"] += destination != ip_address(MAPPED + flow["server"]).packed
            flow.setdefault("born", time.time())
            if (external := f"{source[0].removeprefix(MAPPED)}:{source[1]}") not in flow["externals"]:
                flow["externals"].append(external)
        for flow, source, destination in arrivals(inside, flows, seen):
            ends = ip_address(source[0]), source[1], ip_address(destination)
            flow["wrong"] += ends != (ip_address(PREFIX + flow["server"]), PORT, ip_address(flow["subscriber"]))
            flow.update(heard=time.time(), has_lasted=ending.is_set())
        tick, ticks_left = tick + 1, ticks_left - ending.is_set()
    with open(file, "w") as out:
        out.writelines(json.dumps(flow) + "\n" for flow in flows if flow["externals"])


if __name__ == "__main__":
    main(*sys.argv[1:])
