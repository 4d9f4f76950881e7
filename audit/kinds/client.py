"""Plays both ends of every call, and strangers, and records what it sent and what arrived."""
import contextlib
import heapq
import json
import socket
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from random import Random
from typing import TextIO

from lab import enter

from .calls import REALMS, Call, Forward, invent
from .packets import ACK, SYN, TCP, UDP, End, Packet, build, build_error, read

PACE_S, CALLS_PER_S, LONGEST_RUN_S = 0.25, 80, 660
STALL_S = 0.04  # A machine that stops the client for this long may have ended the nodes' BFD.
ROUTER, ALL_PROTOCOLS = bytes([2, 0, 0, 0, 0, 1]), 3
SOL_PACKET, PACKET_STATISTICS, PACKET_IGNORE_OUTGOING, SO_RCVBUFFORCE = 263, 6, 23, 33


def tap(namespace: str, link: str) -> socket.socket:
    enter(namespace)
    made = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0)
    made.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    made.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    made.bind((link, ALL_PROTOCOLS))
    return made


class Taps:
    """The hosts' links, by place. The thread that makes them is left in one of the lab's namespaces."""

    def __init__(self, lab: str, has_realms: bool) -> None:
        self.links = {"inside": "uplink", "outside": "uplink"} | {it: f"uplink{it}" for it in REALMS if has_realms}
        self.ends = {place: tap(f"{lab}-{'outside' if place == 'outside' else 'inside'}", link) for place, link in self.links.items()}

    def send(self, source: End, data: bytes) -> None:
        place = source.place if source.place in self.links else "inside"
        self.ends[place].sendto(data, (self.links[place], 0x86DD if data[0] >> 4 == 6 else 0x0800, 0, 0, ROUTER))

    def assert_none_missed(self) -> None:
        missed = sum(int.from_bytes(end.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8)[4:], "little") for end in self.ends.values())
        assert not missed, f"the client missed {missed} packets"


class Client:
    def __init__(self, lab: str, out: TextIO, seed: int, scenario: dict) -> None:
        self.out, self.dice, self.timeout = out, Random(seed), scenario["timeout"]
        self.taps = Taps(lab, "realm" in scenario["kinds"])
        self.calls: list[Call] = []
        self.senders: list[tuple[int, str]] = []  # the call and the role, by tag
        self.arrived: set[int] = set()
        self.seen_as: dict[int, End] = {}  # how each call's callee last saw its caller

    def note(self, *facts: object) -> None:
        self.out.write(json.dumps(facts) + "\n")

    def send(self, number: int, role: str, flags: int = ACK) -> int:
        call, tag = self.calls[number], len(self.senders)
        source, destination = (call.caller, call.dialled) if role == "caller" else (call.callee, self.seen_as[number])
        if role == "stranger":
            elsewhere = source._replace(address="2001:db8:f00::bad" if ":" in source.address else "198.19.3.1")
            source = source._replace(port=9) if call.protocol in (TCP, UDP) and tag % 2 else elsewhere
        packet = Packet(tag, call.protocol, source, destination)
        data = build_error(packet) if role == "error" else build(packet, role != "caller", flags, self.dice.choice([8, 8, 600]))
        self.senders.append((number, role))
        self.note("sent", time.time(), tag, number, role, flags, destination)
        self.taps.send(source, data)
        return tag

    def receive(self) -> None:
        for place, end in self.taps.ends.items():
            with contextlib.suppress(BlockingIOError):
                while True:
                    if packet := read(place, end.recv(2048, socket.MSG_DONTWAIT)):
                        self.note("got", time.time(), *packet)
                        self.arrived.add(packet.tag)
                        number, role = self.senders[packet.tag]
                        if role == "caller":
                            self.seen_as[number] = packet.source

    def play(self, number: int) -> Iterator[float]:
        """Yields each time for which the call waits."""
        call, dice = self.calls[number], self.dice
        end = time.time() + dice.uniform(2, 10) * self.timeout
        for role, flags in [("caller", SYN), ("callee", SYN | ACK)] * (call.protocol == TCP) + [("caller", ACK)]:
            tag = None
            while tag not in self.arrived:
                if time.time() > end:
                    return
                tag = self.send(number, role, flags)
                yield 0.05
                yield 0 if tag in self.arrived else 1
        while time.time() < end:
            yield dice.uniform(0.3, 2.5) * self.timeout if call.habit == "idle" else PACE_S
            roles = {"idle": [dice.choice(["caller", "callee", "callee"])], "both": ["callee", "caller"]}.get(call.habit, [call.habit])
            if call.callee.place == "outside" and dice.random() < (0.3 if call.habit == "idle" else 0.02):
                roles = ["error", *roles, "stranger"] if dice.random() < 0.7 else ["error"]
            for role in roles:
                self.send(number, role)


def run(lab: str, file: str, seed: int, scenario: dict, forwards: list[Forward], is_over: Event) -> None:
    with open(file, "w") as out:
        client, start, due, used = Client(lab, out, seed, scenario), time.time(), [], set()
        while not is_over.is_set() and (now := time.time()) < start + LONGEST_RUN_S:
            if (number := len(client.calls)) < (now - start) * CALLS_PER_S:
                call = invent(client.dice, number, scenario["kinds"], forwards)
                if (ends := (call.protocol, call.caller, call.callee)) not in used:
                    used.add(ends)
                    client.calls.append(call)
                    client.note("call", *call)
                    heapq.heappush(due, (now, number, client.play(number)))
            while due and due[0][0] <= now:
                _, number, script = heapq.heappop(due)
                if (wait := next(script, None)) is not None:
                    heapq.heappush(due, (time.time() + wait, number, script))
            asleep = time.time()
            time.sleep(0.001)
            if time.time() > asleep + STALL_S:
                client.note("stall", asleep, time.time())
            client.receive()
        client.taps.assert_none_missed()
