"""One flow, as its two hosts see it."""

import itertools
import random
import time

from kinds.calls import NAT64
from kinds.packets import ACK, FIN, ICMP, SYN, TCP, End

from .record import INSIDE, OUTSIDE, Call, Packet
from .traffic import Story, Traffic

NUMBERS = itertools.count()


def host_of(kind: str, subscriber: int, port: int) -> End:
    """The `kind` is nat44, ipv6, nat64, ds-lite or a realm's id."""
    prefix = f"2001:db8:17{subscriber >> 8:x}:{(subscriber & 255) << 8 | 1:x}::"
    if kind in ("ipv6", "nat64"):
        return End("inside", f"{prefix}2", port)
    if kind == "ds-lite":
        return End(f"{prefix}b4", "192.168.1.2", port)
    return End("inside" if kind == "nat44" else kind, f"100.70.{subscriber % 250}.{1 + subscriber // 250}", port)


def server_of(kind: str, host: int, port: int) -> tuple[End, End]:
    """As it is, and as the subscriber sees it."""
    server = End("outside", f"2001:db8:f00:77::{host:x}" if kind == "ipv6" else f"198.19.77.{host}", port)
    return server, server._replace(address=f"{NAT64}c613:4d{host:02x}") if kind == "nat64" else server


class Line:
    def __init__(self, traffic: Traffic, role: str, protocol: int, kind: str, subscriber: int, port: int | None = None) -> None:
        number, self.traffic = next(NUMBERS), traffic
        inside = host_of(kind, subscriber, port or 2000 + number % 60000)
        server = server_of(kind, 2 + number % 97, 0 if protocol == ICMP else 5000 + number % 9973)
        self.call = Call(role, kind, subscriber, protocol, inside, *server, packets=[])
        # The next sequence number of each side.
        self.next = [random.getrandbits(32), random.getrandbits(32)]
        self.external: End | None = None
        # When the last packet that passed was sent.
        self.last = 0.0
        self.sent: list[tuple[int, int, int, End | None]] = []

    def call_server(self, host: int, port: int) -> None:
        self.call.remote, self.call.called = server_of(self.call.kind, host, port)

    def send(self, side: int, flags: int = ACK, size: int = 0) -> int:
        call = self.call
        source, destination = (call.inside, call.called) if side == INSIDE else (call.remote, self.external)
        assert destination, "nothing has come out yet"
        tag = self.traffic.send(call.protocol, source, destination, flags, (self.next[side], self.next[1 - side]), size)
        self.sent.append((tag, side, flags, self.external))
        return tag

    def passes(self, side: int, flags: int = ACK, tries: int = 1, wait: float = 0.25) -> Story[bool]:
        """Whether a packet comes out on the other side."""
        for _ in range(tries):
            tag, end, pause = self.send(side, flags), time.time() + wait, 0.005
            while tag not in self.traffic.heard and time.time() < end:
                yield pause
                pause = min(2 * pause, 0.08)
            if heard := self.traffic.heard.get(tag):
                self.last = self.traffic.sent[tag]
                self.external = heard.source if side == INSIDE else self.external
                return True
        return False

    def exchange(self, steps: list[tuple[int, int]], tries: int) -> Story[bool]:
        for side, flags in steps:
            if not (yield from self.passes(side, flags, tries)):
                return False
            self.next[side] += bool(flags & (SYN | FIN))
        return True

    def open(self, tries: int = 1) -> Story[bool]:
        """A whole handshake, or a datagram and its answer."""
        handshake = [(INSIDE, SYN), (OUTSIDE, SYN | ACK), (INSIDE, ACK)]
        return self.exchange(handshake if self.call.protocol == TCP else [(INSIDE, ACK), (OUTSIDE, ACK)], tries)

    def hang_up(self) -> Story[None]:
        """The server closes first, and so is the one in TIME-WAIT."""
        self.call.closing_at = time.time()
        if (yield from self.exchange([(OUTSIDE, FIN | ACK), (INSIDE, FIN | ACK), (OUTSIDE, ACK)], tries=3)):
            self.call.closed_at = time.time()

    def finish(self) -> Call:
        """Adds what became of each packet."""
        traffic = self.traffic
        self.call.packets = [
            Packet(side, flags, traffic.sent[tag], external, traffic.heard.get(tag), tag in traffic.refused, tag in traffic.doubled)
            for tag, side, flags, external in self.sent
        ]
        return self.call
