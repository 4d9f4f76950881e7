"""The stories of subscribers, servers and strangers."""

import random
import time
from collections.abc import Callable

from kinds.packets import ACK, ICMP, RST, SYN, TCP, UDP

from .line import Line
from .record import INSIDE, OUTSIDE, Call, Policy
from .traffic import Story, Traffic

# These have witnesses and most of the visits, and so reach their limits.
HOMES = 16
SUBSCRIBERS = 300
# These do nothing but reconnect.
RECONNECTING = range(500, 508)
VISITS_PER_S, RECONNECTS_PER_S = 300, 60


class Client:
    def __init__(self, traffic: Traffic, policy: Policy, kinds: list[str], seed: int) -> None:
        self.traffic, self.policy, self.kinds, self.dice = traffic, policy, kinds, random.Random(seed)
        self.lines: list[Line] = []
        self.is_over = False

    def start(self) -> None:
        for kind in self.kinds:
            for subscriber in range(HOMES):
                self.traffic.start(self.witness(kind, subscriber))
                self.traffic.start(self.streams(kind, subscriber))
                self.traffic.start(self.streams(kind, subscriber + HOMES))
        self.traffic.start(self.arrivals(self.visit, VISITS_PER_S))
        self.traffic.start(self.arrivals(self.reconnect, RECONNECTS_PER_S))

    def calls(self) -> list[Call]:
        return [line.finish() for line in self.lines if line.sent]

    def line(self, role: str, protocol: int, kind: str, subscriber: int, port: int | None = None) -> Line:
        self.lines.append(line := Line(self.traffic, role, protocol, kind, subscriber, port))
        return line

    def aimed_at(self, target: Line, role: str) -> Line:
        its = target.call
        line = self.line(role, its.protocol, its.kind, its.subscriber, its.inside.port)
        line.call.target, line.external = its, target.external
        return line

    def arrivals(self, story: Callable[[], Story[None]], per_s: float) -> Story[None]:
        yield 1.5  # The witnesses get their room first.
        count, began = 0, time.time()
        while not self.is_over:
            while count < (time.time() - began) * per_s:
                self.traffic.start(story())
                count += 1
            yield 0.01

    def witness(self, kind: str, subscriber: int) -> Story[None]:
        """Sends both ways for the whole run, and so shows when its subscriber's shard did not forward."""
        line = self.line("witness", (UDP, TCP)[subscriber % 2], kind, subscriber)
        yield self.dice.random()
        if not (yield from line.open(5)):
            return
        while not self.is_over:
            for side in (INSIDE, OUTSIDE):
                line.send(side)
                yield 0.08

    def streams(self, kind: str, subscriber: int) -> Story[None]:
        """Only the server sends, whether or not that arrives. The subscriber asks for another if it has long got nothing."""
        yield self.dice.random()
        while not self.is_over:
            line = self.line("stream", UDP, kind, subscriber)
            if not (yield from line.open(3)):
                yield 1
                continue
            while not self.is_over and time.time() < line.last + 20:
                yield from line.passes(OUTSIDE, wait=0.05)
                yield 0.3

    def visit(self) -> Story[None]:
        """Opens a flow, and then idles for less or more than its timeout, is tried by others, closes or is left."""
        dice, idle_s = self.dice, self.policy.idle_s
        protocol = dice.choice([UDP, UDP, TCP, TCP, ICMP])
        subscriber = dice.randrange(HOMES) if dice.random() < 0.6 else dice.randrange(HOMES, SUBSCRIBERS)
        shares_port = self.policy.shares_ports and protocol != ICMP and dice.random() < 0.3
        line = self.line("visit", protocol, dice.choice(self.kinds), subscriber, 1000 + dice.randrange(4) if shares_port else None)
        goes_on = yield from line.open()
        while goes_on and not self.is_over:
            choice = dice.random()
            if choice < 0.15 and protocol == TCP:
                yield from line.hang_up()
                goes_on = False
            elif choice < 0.3:
                yield dice.uniform(0.1, idle_s - 0.5)
                yield from self.intrude(line)
                goes_on = False
            elif choice < 0.36 and protocol == TCP and not shares_port:
                yield dice.uniform(0.1, idle_s / 2)
                self.forge(line)
                yield 0.05
                yield from line.passes(INSIDE)
            elif choice < 0.7:
                yield dice.uniform(0.3, idle_s - 0.3)
                yield from line.passes(INSIDE if protocol == ICMP else dice.randrange(2))
            elif choice < 0.87:
                yield dice.uniform(idle_s + 1.2, 3.5 * idle_s)
                yield from line.passes(OUTSIDE)
                goes_on = False
            else:
                yield dice.uniform(idle_s, 2 * idle_s)
                goes_on = yield from line.passes(INSIDE)

    def intrude(self, target: Line) -> Story[None]:
        """Another host tries a flow's port. It is welcome only if the filtering is open."""
        if target.call.protocol != ICMP:
            line = self.aimed_at(target, "caller" if self.policy.is_full_cone and target.call.is_translated else "stranger")
            line.call_server(self.dice.randrange(150, 250), self.dice.randrange(20000, 60000))
            yield from line.passes(OUTSIDE, SYN)

    def forge(self, target: Line) -> None:
        """A reset or data in the server's name, far outside the window."""
        line = self.aimed_at(target, "forger")
        line.call.remote = target.call.remote
        line.next = [target.next[INSIDE], target.next[OUTSIDE] + self.dice.randrange(1 << 20, 1 << 31)]
        line.send(OUTSIDE, self.dice.choice([RST, ACK]), size=self.dice.choice([0, 100]))

    def reconnect(self) -> Story[None]:
        """Opens and closes a connection, as a browser does. A third go to a few servers."""
        subscriber, kinds = self.dice.choice(RECONNECTING), [it for it in self.kinds if it != "ipv6"]
        line = self.line("reconnect", TCP, kinds[subscriber % len(kinds)], subscriber)
        if self.dice.random() < 0.3:
            line.call_server(100 + self.dice.randrange(12), 443)
        if (yield from line.open()):
            yield self.dice.uniform(0, 0.1)
            yield from line.hang_up()
