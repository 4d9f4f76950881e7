"""Judges a record. It believes only what the client sent and received, and asks only what is certain."""

from collections import Counter, defaultdict
from itertools import pairwise
from typing import NamedTuple

from kinds.packets import ICMP, TCP, End

from .evidence import HELD_S, LATE_S, TIME_WAIT_S, Evidence, Step, Use, steps_of
from .record import INSIDE, OUTSIDE, Call, Home, Record

CHECKS = {
    "intact": "a packet arrives once and unharmed",
    "server": "a packet reaches the server that it was sent to",
    "subscriber": "an answer reaches the subscriber that asked",
    "fresh": "no packet is late",
    "order": "a flow's packets leave in order when all is well",
    "mapping": "a live flow keeps its external address and port",
    "kept": "a live flow is never refused",
    "accepted": "a live flow's packets pass when all is well",
    "wakes": "a flow that was live at a failure wakes on its port",
    "given back": "a flow gets back the time of an outage",
    "expiry": "an expired flow lets nothing in",
    "stream": "a stream that only the far end sends on outlasts every fault",
    "rest": "a port rests before another flow gets it",
    "time-wait": "a closed connection's port is not used for a server that has it in TIME-WAIT",
    "closed": "only a connection that was closed cleanly gives up its port early",
    "forged": "a segment far outside the window stays out",
    "strangers": "strangers get nothing in",
    "callee": "with open filtering, a caller reaches the port's holder",
    "callers": "and is refused only at that subscriber's limit",
    "resets": "no live connection is reset",
    "refusals": "a new flow is refused only at a limit of its subscriber's own",
    "reuse": "a subscriber at its block_limit gets the port of a closed connection",
    "paired": "a subscriber's live flows have one address",
    "blocks": "they are in no more blocks than block_limit",
    "takeover": "a failed server's flows resume within 300 ms",
    "planned": "a planned move, a resize or a flood of junk costs no packet",
}


class Breach(NamedTuple):
    at: float
    call: Call
    detail: str


class Judge(Evidence):
    def __init__(self, record: Record) -> None:
        super().__init__(record)
        self.checked: Counter[str] = Counter()
        self.excused: Counter[str] = Counter()
        self.breaches: dict[str, list[Breach]] = defaultdict(list)
        for call in self.flows:
            for step in steps_of(call, self.policy.idle_s):
                self.check_delivery(call, step)
                self.check_survival(call, step)
                self.check_expiry(call, step)
            self.check_order(call)
        self.check_streams()
        self.check_ports()
        self.check_visitors()
        self.check_resets()
        self.check_refusals()
        self.check_limits()
        self.check_takeovers()

    def expect(self, check: str, holds: object, call: Call, at: float, detail: str = "", is_excused: bool = False) -> None:
        if is_excused and not holds:
            self.excused[check] += 1
            return
        self.checked[check] += 1
        if not holds:
            self.breaches[check].append(Breach(at, call, detail))

    def check_delivery(self, call: Call, step: Step) -> None:
        packet, heard = step.packet, step.packet.heard
        if not heard:
            return
        self.expect("intact", heard.is_intact and not packet.is_doubled, call, packet.sent)
        if packet.side == INSIDE:
            self.expect("server", heard.destination == call.remote, call, packet.sent, str(heard))
        elif not self.policy.is_full_cone and call.protocol != ICMP or step.surely and heard.at < step.surely + self.timeout_of(call):
            is_right = heard.destination == call.inside and heard.source[1:] == call.called[1:]
            self.expect("subscriber", is_right, call, packet.sent, str(heard))
        is_fresh = heard.at < packet.sent + HELD_S
        is_excused = not is_fresh and self.may_have_stood_still(packet.sent, heard.at)
        self.expect("fresh", is_fresh, call, packet.sent, f"{heard.at - packet.sent:.2f} s", is_excused)

    def check_order(self, call: Call) -> None:
        for side in (INSIDE, OUTSIDE):
            arrivals = ((it.sent, it.heard.at) for it in call.packets if it.side == side and it.heard)
            for (first_sent, first_heard), (sent, heard) in pairwise(arrivals):
                is_in_order = first_heard <= heard
                self.expect("order", is_in_order, call, sent, is_excused=not is_in_order and not self.is_calm(first_sent, sent))

    def check_survival(self, call: Call, step: Step) -> None:
        packet, heard, surely, timeout = step.packet, step.packet.heard, step.surely, self.timeout_of(call)
        if not surely or (call.closing_at and packet.sent >= call.closing_at):
            return
        idle = f"idle for {packet.sent - surely:.2f} s"
        if (heard.at if heard else packet.sent + 0.25) < surely + timeout - 0.05:
            if heard and packet.side == INSIDE:
                self.expect("mapping", heard.source == step.external, call, packet.sent, idle)
            self.expect("kept", not packet.is_refused, call, packet.sent, idle)
            self.expect("accepted", heard, call, packet.sent, idle, not heard and not self.is_calm(packet.sent, packet.sent))
            return
        if not self.policy.is_roomy or not self.is_calm(packet.sent, packet.sent) or self.may_be_at_limit(call, surely, packet.sent):
            return
        if packet.side == INSIDE:
            faults = (it for it in self.record.episodes if it.is_single and it.mended - it.began > 0.6)
            if any(surely < it.began < surely + timeout - 0.4 and packet.sent < it.began + timeout - 0.2 for it in faults):
                self.expect("wakes", heard and heard.source == step.external, call, packet.sent, idle)
        elif call.protocol != ICMP and packet.external == step.external:
            is_due = packet.sent < self.least_deadline(call, surely, packet.sent) - 0.3
            if is_due:
                self.expect("given back", heard, call, packet.sent, idle)

    def check_expiry(self, call: Call, step: Step) -> None:
        packet = step.packet
        if packet.side == INSIDE or not step.perhaps or packet.sent < step.perhaps + self.policy.idle_s + LATE_S:
            return
        if packet.sent <= self.latest_deadline(call, step.perhaps) or self.policy.is_full_cone and not self.is_alone(call):
            self.excused["expiry"] += 1
        else:
            is_in = packet.heard and packet.heard.destination == call.inside
            self.expect("expiry", not is_in, call, packet.sent, f"idle for {packet.sent - step.perhaps:.2f} s")

    def check_streams(self) -> None:
        """A stream must outlast every episode. In a full table it may give its room away."""
        for call in filter(lambda it: it.role == "stream" and self.policy.is_roomy, self.flows):
            last = max((it.sent for it in call.packets if it.heard), default=None)
            for episode in self.record.episodes:
                if last and call.packets[0].sent < episode.began - 1 and last > episode.began - 1:
                    is_shut = sum(it.sent > last and self.is_calm(it.sent, it.sent) for it in call.packets) > 2
                    holds = not is_shut or last > episode.settled or self.may_be_at_limit(call, last, episode.settled)
                    self.expect("stream", holds, call, last + 0.1)

    def check_ports(self) -> None:
        for uses in self.uses().values():
            uses.sort(key=lambda it: it.first_heard)
            for at, use in enumerate(uses):
                for place, earlier in enumerate(uses[:at]):
                    if earlier.call is not use.call and not (self.policy.shares_ports and earlier.call.inside == use.call.inside):
                        self.check_succession(earlier, use, uses[place + 1 : at])

    def check_succession(self, earlier: Use, later: Use, between: list[Use]) -> None:
        old, new, gap = earlier.call, later.call, later.first_heard - earlier.last_sent
        timeout = self.policy.transitory_s if old.closed_at else self.timeout_of(old)
        detail = f"{gap:.2f} s after {old}, with {len(between)} between"
        if not old.closing_at or old.home != new.home:
            self.expect("rest", gap > timeout + self.policy.rest_s - 0.02, new, later.first_heard, detail)
        elif gap < self.policy.transitory_s and old.closed_at:
            self.checked["reuse"] += 1
            if self.is_remembered(old, between[0].first_heard if between else None):
                self.expect("time-wait", old.remote != new.remote or gap > TIME_WAIT_S, new, later.first_heard, detail)
        elif gap < self.timeout_of(old):
            self.expect("closed", len(old.packets) >= 6, new, later.first_heard, detail)

    def check_visitors(self) -> None:
        for call, target in ((it, it.target) for it in self.record.calls if it.target):
            packet = call.packets[0]
            if call.role == "forger":
                self.expect("forged", not packet.heard, call, packet.sent)
                continue
            if call.role == "stranger":
                self.expect("strangers", not packet.heard, call, packet.sent)
                continue
            is_live = any(it.heard and 0 < packet.sent - it.sent < self.timeout_of(target) - 0.3 for it in target.packets)
            if is_live and packet.heard:
                self.expect("callee", packet.heard.destination == target.inside, call, packet.sent)
            elif is_live and self.policy.is_roomy and self.is_calm(packet.sent, packet.sent):
                self.expect("callers", self.may_be_at_limit(call, packet.sent, packet.sent, 2), call, packet.sent)

    def check_resets(self) -> None:
        by_ends = {(it.inside, it.called[1:]): it for it in self.flows if it.protocol == TCP}
        for reset in self.record.resets:
            call = by_ends.get((reset.destination, reset.source[1:]))
            if call and not call.closing_at:
                is_live = any(it.heard and reset.at - self.timeout_of(call) + 0.05 < it.sent < reset.at for it in call.packets)
                self.expect("resets", not is_live, call, reset.at)

    def check_refusals(self) -> None:
        if not self.policy.is_roomy:
            return
        for call in self.flows:
            first = call.packets[0]
            if first.is_refused and call.role == "reconnect" and self.policy.flow_limit > 1000:
                self.check_reuse(call)
            elif first.heard or first.is_refused or self.is_calm(first.sent, first.sent):
                self.expect("refusals", first.heard or self.may_be_at_limit(call, first.sent, first.sent), call, first.sent)
            else:
                self.excused["refusals"] += 1

    def check_reuse(self, call: Call) -> None:
        """A subscriber that is refused must have had no port with nothing but a cleanly closed connection on it."""
        at = call.packets[0].sent
        latest: dict[End, Call | None] = {}
        servers: dict[End, set[End]] = defaultdict(set)
        for other in self.by_home[call.home, TCP]:
            first = other.packets[0]
            if first.sent < at + 0.1 and other is not call and not first.is_refused:
                if not first.heard and self.may_hold(other, at, at):
                    latest[other.inside] = None
                elif first.heard:
                    latest[first.heard.source] = other
                    servers[first.heard.source].add(other.remote)
        usable = [
            port
            for port, it in latest.items()
            if it and it.closed_at and at - self.policy.transitory_s + 1 < it.closed_at < at - 0.1 and call.remote not in servers[port]
        ]
        unknown = sum(it is None for it in latest.values())
        self.expect("reuse", len(usable) <= unknown, call, at, f"{len(usable)} ports would do")

    def check_limits(self) -> None:
        by_home: dict[Home, list[tuple[Use, End]]] = defaultdict(list)
        for (_, external), uses in self.uses().items():
            for use in uses:
                by_home[use.call.home].append((use, external))
        for own in by_home.values():
            for use, _ in own:
                at = use.first_heard
                live = [end for it, end in own if it.first_heard <= at < it.last_sent + self.timeout_of(it.call) - 0.05]
                self.expect("paired", len({it.address for it in live}) <= 1, use.call, at)
                if self.policy.block_limit:
                    blocks = {it.port // self.policy.port_block for it in live}
                    self.expect("blocks", len(blocks) <= self.policy.block_limit, use.call, at, f"{len(blocks)} blocks")

    def check_takeovers(self) -> None:
        for episode in self.record.episodes:
            for call, (began, ended) in self.outages_in(episode):
                if episode.is_single:
                    self.expect("takeover", ended - began <= 0.3, call, began, f"{ended - began:.2f} s")
                elif episode.is_planned:
                    self.expect("planned", ended < began, call, began, f"{ended - began:.2f} s")
