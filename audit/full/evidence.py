"""What a record shows for certain: when all was well, when a flow was live, and which ports and room it had."""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from kinds.packets import ICMP, TCP, UDP, End

from .record import INSIDE, OUTSIDE, Call, Episode, Home, Packet, Record, Span

# A flow may expire so late, a packet may wait so long in its four queues, and a server stays in TIME-WAIT so long.
LATE_S, HELD_S, TIME_WAIT_S = 1.15, 0.8, 60


@dataclass
class Step:
    """A packet, and what was known of its flow when it was sent."""

    packet: Packet
    external: End | None
    # When the last packet was sent that surely prolonged the flow, and when the last arrived that may have.
    surely: float | None
    perhaps: float | None


@dataclass
class Use:
    """A time in which a flow surely had an external end."""

    call: Call
    first_heard: float
    last_sent: float


def steps_of(call: Call, idle_s: float) -> Iterator[Step]:
    external: End | None = None
    surely: float | None = None
    perhaps: float | None = None
    for packet in call.packets:
        yield Step(packet, external, surely, perhaps)
        heard = packet.heard
        if heard and packet.side == INSIDE:
            external = heard.source
        if heard and call.is_prolonged_by(packet.side) and (packet.side == INSIDE or heard.destination == call.inside):
            surely = packet.sent
        if heard or packet.side == INSIDE or (perhaps and packet.sent < perhaps + idle_s + LATE_S):
            perhaps = heard.at if heard else packet.sent + HELD_S


class Evidence:
    def __init__(self, record: Record) -> None:
        self.record, self.policy = record, record.policy
        self.flows = [it for it in record.calls if not it.target]
        self.by_end: dict[tuple[int, End], list[Call]] = defaultdict(list)
        self.by_home: dict[tuple[Home, int], list[Call]] = defaultdict(list)
        for call in record.calls:
            self.by_end[call.protocol, call.inside].append(call)
            self.by_home[call.home, call.protocol].append(call)
        # A late packet for a port that another flow has by now can be a caller to that.
        self.called_by_chance = {
            (call.protocol, it.heard.destination)
            for call in self.flows
            for it in call.packets
            if it.side == OUTSIDE and it.heard and it.heard.destination != call.inside
        }
        self.outages = {(it.kind, it.subscriber): self.outages_of(it) for it in self.flows if it.role == "witness"}
        self.all_losses = sorted(began for spans in self.outages.values() for began, _ in spans)

    @staticmethod
    def outages_of(witness: Call) -> list[Span]:
        """From a packet that was lost or late to the last such one, with no two in a row between them that were prompt."""
        spans: list[Span] = []
        for packet in witness.packets:
            if not packet.heard or packet.heard.at > packet.sent + 0.2:
                began = spans.pop()[0] if spans and packet.sent < spans[-1][1] + 0.21 else packet.sent
                spans.append((began, packet.sent))
        return spans

    def episode_at(self, at: float) -> Episode | None:
        return next((it for it in reversed(self.record.episodes) if it.began - 0.3 <= at), None)

    def is_calm(self, began: float, ended: float) -> bool:
        """Whether no fault was in force or being made up for, and no witness lost a packet."""
        has_fault = any(it.began - 0.3 <= ended and began <= it.mended + 0.8 for it in self.record.episodes if not it.is_planned)
        has_stall = any(since <= ended + 0.3 and began - 0.3 <= until for since, until in self.record.stalls)
        losses = bisect.bisect(self.all_losses, ended + 0.5) - bisect.bisect(self.all_losses, began - 0.5)
        return not has_fault and not has_stall and losses < 3

    def may_have_stood_still(self, began: float, ended: float) -> bool:
        """Whether a node or the client may have."""
        pauses = [(it.began, it.settled) for it in self.record.episodes if "pause" in it.name or "freeze" in it.name]
        return any(since <= ended and began <= until for since, until in pauses + self.record.stalls)

    def timeout_of(self, call: Call) -> float:
        """The shortest that the flow may have."""
        return min(self.policy.idle_s, self.policy.transitory_s) if call.protocol == TCP else self.policy.idle_s

    def is_alone(self, call: Call) -> bool:
        return len(self.by_end[call.protocol, call.inside]) == 1 and (call.protocol, call.inside) not in self.called_by_chance

    def least_deadline(self, call: Call, since: float, until: float) -> float:
        """By the outages that its subscriber's witness has seen in that time, and that were long enough to be known."""
        timeout = self.timeout_of(call)
        deadline = since + timeout
        for began, ended in self.outages.get((call.kind, call.subscriber), []):
            episode = self.episode_at(began)
            if since < began < deadline - 0.3 and began + 1.4 < ended < until and episode and not episode.is_single:
                is_first = began < episode.began + 0.4 and self.is_calm(since - 1, episode.began - 0.6)
                deadline = ended + timeout - 0.4 if is_first else min(deadline + ended - began - 0.4, ended + timeout - 0.4)
        return deadline

    def latest_deadline(self, call: Call, since: float) -> float:
        """If every episode that may have a known fault has started its timeout again."""
        timeout = max(self.policy.idle_s, self.policy.transitory_s if call.closing_at else 0)
        deadline, spans = since + timeout, self.outages.get((call.kind, call.subscriber))
        for episode in self.record.episodes:
            losses = self.all_losses if spans is None else [began for began, ended in spans if ended > began + 0.4]
            is_brief = (episode.is_single or episode.is_planned) and not any(episode.began < it < episode.settled for it in losses)
            if not is_brief and episode.began - 0.7 < deadline and since < episode.settled:
                last_loss = max((it for it in self.all_losses if it < episode.settled), default=0)
                deadline = max(deadline, max(episode.mended + 1, last_loss + 0.5) + timeout)
        return deadline + LATE_S

    def uses(self) -> dict[tuple[int, End], list[Use]]:
        uses: dict[tuple[int, End], list[Use]] = defaultdict(list)
        for call in filter(lambda it: it.is_translated, self.flows):
            use: Use | None = None
            external: End | None = None
            for packet, heard in ((it, it.heard) for it in call.packets if it.heard):
                is_new = not use or heard.source != external or packet.sent > use.last_sent + self.policy.idle_s
                if packet.side == INSIDE and is_new:
                    use, external = Use(call, heard.at, packet.sent), heard.source
                    uses[call.protocol, external].append(use)
                elif use and call.is_prolonged_by(packet.side) and packet.sent < use.last_sent + self.policy.idle_s:
                    use.last_sent = packet.sent
        return uses

    def is_remembered(self, closed: Call, taken_at: float | None) -> bool:
        """Whether a server must be known after its port was taken. A subscriber has four such records for each of its ports."""
        if not taken_at:
            return True
        closings = sum(taken_at - TIME_WAIT_S - 2 < (it.closing_at or 0) < taken_at for it in self.by_home[closed.home, TCP])
        return closings < 4 * self.policy.port_block * (self.policy.block_limit or 1)

    def may_hold(self, call: Call, began: float, ended: float) -> bool:
        """Whether a flow may have had a record that does not give way, at some time in a span."""
        sent = [it.sent for it in call.packets if it.sent <= ended + 0.05 and not it.is_refused]
        if not sent:
            return False
        timeout = max(self.policy.idle_s, self.policy.transitory_s if call.protocol == TCP else 0)
        until = sent[-1] + timeout
        for episode in self.record.episodes:
            if not episode.is_planned and episode.began - 1 < until and sent[-1] < episode.settled:
                until = max(until, episode.settled + timeout)
        return began < until + LATE_S + self.policy.rest_s + 0.5

    def may_be_at_limit(self, call: Call, began: float, ended: float, part: int = 1) -> bool:
        """Whether the flow's subscriber may have reached such a part of a limit of its own."""

        def held(protocol: int) -> list[Call]:
            return [it for it in self.by_home[call.home, protocol] if it is not call and self.may_hold(it, began, ended)]

        flows = sum(len(held(protocol)) for protocol in (ICMP, TCP, UDP))
        ports = sum(it.is_translated for it in held(call.protocol)) if part == 1 else flows
        most_ports = (self.policy.block_limit or 1000) * self.policy.port_block
        return flows >= self.policy.flow_limit // part or (call.is_translated and ports >= most_ports // part)

    def outages_in(self, episode: Episode) -> Iterator[tuple[Call, Span]]:
        for call in filter(lambda it: it.role == "witness", self.flows):
            spans = [it for it in self.outages[call.kind, call.subscriber] if episode.began - 0.2 < it[0] < episode.settled]
            yield call, max(spans, key=lambda it: it[1] - it[0], default=(episode.began, episode.began - 0.001))
