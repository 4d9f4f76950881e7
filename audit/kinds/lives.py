"""When a call's flow was certainly live, and when it may have been."""
import collections
from dataclasses import dataclass, field

from .calls import Call
from .client import PACE_S
from .packets import ICMP, SYN, UDP, End
from .record import Record, Sent

Span = tuple[float, float]
# A flow may expire a second late, and its last packet may have waited on the way.
LATE_S = 1.3
# A packet that has waited for longer than this in all is dropped.
HELD_S = 1
# Keel may take a shorter gap for an outage, may notice it late, and may take it to end later than it did.
SHORTEST_OUTAGE_S, NOTICED_WITHIN_S, ENDS_WITHIN_S = 0.6, 0.5, 1.5


@dataclass
class Life:
    """A stretch for which a flow was certainly live."""
    call: Call
    seen_as: End
    born: float
    until: float
    first_sent: float
    packets: list[Sent] = field(default_factory=list)  # all that its ends sent it meanwhile


def prolongs(call: Call, sent: Sent) -> bool:
    return sent.role == "caller" or sent.role == "callee" and call.protocol != ICMP


def lives_of(record: Record, call: Call) -> list[Life]:
    """A flow whose ends keep sending is live whether or not their packets arrive."""
    timeout, lives = record.scenario["timeout"], []
    stops = [it for it in record.notes["stopped"] if call.kind in it["kinds"] and it["end"] - it["start"] > 1 + NOTICED_WITHIN_S]
    stops = sorted(stops + record.blind_splits, key=lambda it: it["start"])
    for sent in (it for it in record.calls[call] if it.role != "stranger" and not it.flags & SYN):
        life = lives[-1] if lives and sent.time < lives[-1].until - 0.1 else None
        if life and (sent.role == "caller" or sent.to == life.seen_as):
            life.packets.append(sent)
            if sent.role == "caller" and sent.arrivals and sent.arrivals[0][1].source != life.seen_as:
                life.until, life = sent.time, None
            elif prolongs(call, sent) and sent.arrivals and sent.arrivals[0][0] < life.until:
                life.until = sent.time + timeout
            elif prolongs(call, sent) and call.habit != "idle":
                life.until = max(life.until, sent.time + 4 * PACE_S)
        if not life and sent.role == "caller" and sent.arrivals:
            lives.append(life := Life(call, sent.arrivals[0][1].source, sent.arrivals[0][0], sent.time + timeout, sent.time))
        stop = next((it for it in stops if sent.time < it["start"]), None)
        if life and stop and sent.arrivals and prolongs(call, sent) and stop["start"] + NOTICED_WITHIN_S < life.until:
            life.until = stop["end"] + timeout
    return lives


def merged(spans: list[Span]) -> list[Span]:
    joined: list[Span] = []
    for start, end in sorted(spans):
        if joined and start <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(end, joined[-1][1])
        else:
            joined.append((start, end))
    return joined


def outages(lives: list[Life]) -> dict[str, list[Span]]:
    """For each kind, when any of its busy flows lost packets for long enough, and then came back."""
    gaps = collections.defaultdict(list)
    for life in (it for it in lives if it.call.habit != "idle"):
        for role in ("caller", "callee"):
            last, owed_since = life.born, None
            for sent in (it for it in life.packets if it.role == role):
                owed_since = owed_since or sent.time
                if not sent.arrivals:
                    continue
                # A client that sends late makes gaps too, which are no outage.
                if sent.arrivals[0][0] - max(last, owed_since - PACE_S) > SHORTEST_OUTAGE_S:
                    gaps[life.call.kind].append((last, sent.arrivals[0][0] + ENDS_WITHIN_S))
                last, owed_since = sent.time, None
    return {kind: merged(spans) for kind, spans in gaps.items()}


def may_be_live(call: Call, packets: list[Sent], timeout: float, excuses: list[Span]) -> list[Span]:
    """Any packet may have prolonged the flow though it never arrived, and each excuse may have begun its timeout again."""
    spans, until = [], 0.0
    may_callee_open = call.caller.place == "outside" and call.protocol == UDP
    for sent in packets:
        if prolongs(call, sent) and (sent.role == "caller" or sent.time < until or may_callee_open):
            until = sent.time + timeout + LATE_S
            for start, end in excuses:
                if start < until and sent.time < end:
                    until = max(until, end + timeout + LATE_S)
            spans.append((sent.time, until))
    return merged(spans)


def is_delivered(call: Call, sent: Sent) -> bool:
    return any(packet.destination == (call.callee if sent.role == "caller" else call.caller) for _, packet in sent.arrivals)


def may_have_woken(life: Life, time: float, timeout: float) -> bool:
    """No packet has passed for a whole timeout, and an end that can wake the flow has just sent one."""
    call = life.call
    packets = [it for it in life.packets if prolongs(call, it)]
    passed = max((it.time for it in packets if is_delivered(call, it) and it.arrivals[0][0] < time), default=life.first_sent)
    wakers = (it for it in packets if it.role == "caller" or call.callee.place != "outside")
    # An event's time is read before its packet's round, and cut to the millisecond.
    return passed + timeout < time and any(time - HELD_S < it.time < time + 0.002 for it in wakers)
