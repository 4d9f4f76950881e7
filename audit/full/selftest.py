"""Shows that every check can fail. Each has a small record with one breach, and a twin of that with none."""

from collections.abc import Callable
from typing import Any

from kinds.packets import TCP, UDP, End

from .judge import CHECKS, Judge
from .record import INSIDE, OUTSIDE, Call, Episode, Heard, Packet, Policy, Record

SERVER, ELSEWHERE = (End("outside", "198.19.77.2", port) for port in (443, 80))
Plant = Callable[[Record, bool], object]


def external(port: int) -> End:
    return End("outside", "198.18.0.1", port)


def add_call(record: Record, role: str = "visit", protocol: int = UDP, subscriber: int = 0, server: End = SERVER) -> Call:
    inside = End("inside", f"100.70.{subscriber}.1", 2000 + len(record.calls))
    record.calls.append(Call(role, "nat44", subscriber, protocol, inside, server, server, []))
    return record.calls[-1]


def send(call: Call, side: int, at: float, passes: bool = True, port: int = 1024, is_refused: bool = False) -> Call:
    ends = (external(port), call.remote) if side == INSIDE else (call.remote, call.inside)
    call.packets.append(Packet(side, 0, at, external(port), Heard(at + 0.001, *ends, True) if passes else None, is_refused, False))
    return call


def opened(record: Record, protocol: int = UDP) -> Call:
    return send(add_call(record, protocol=protocol), INSIDE, 10)


def closed(record: Record, server: End = SERVER) -> Call:
    call = send(add_call(record, protocol=TCP, server=server), INSIDE, 10)
    call.closing_at = call.closed_at = 10.1
    return call


def intruded(record: Record, role: str, passes: bool) -> Call:
    target, call = opened(record), add_call(record, role)
    call.target, call.inside = target, target.inside
    return send(call, OUTSIDE, 11, passes)


def after_kill(record: Record, passes: bool) -> None:
    record.episodes.append(Episode("kill 0", 12, 13, 14, is_single=True))
    send(opened(record), INSIDE, 17, passes)


def stream(record: Record, passes: bool) -> None:
    record.episodes.append(Episode("split", 12, 20, 21))
    call = send(add_call(record, "stream"), INSIDE, 10)
    for at in range(11, 26):
        send(call, OUTSIDE, at, at <= 12 or (passes and at > 20))


def reset(record: Record, at: float) -> None:
    record.resets.append(Heard(at, SERVER, opened(record, TCP).inside, True))


def refused(record: Record, flows: int) -> None:
    for number in range(flows):
        send(add_call(record), INSIDE, 10, port=1024 + number)
    send(add_call(record), INSIDE, 11, passes=False, is_refused=True)


def reconnected(record: Record, server: End) -> None:
    closed(record)
    send(add_call(record, "reconnect", TCP, server=server), INSIDE, 11)


def not_reused(record: Record, passes: bool) -> None:
    closed(record, ELSEWHERE)
    send(add_call(record, "reconnect", TCP), INSIDE, 11, passes, is_refused=not passes)


def half_closed(record: Record, packets: int) -> None:
    call = opened(record, TCP)
    call.closing_at = 10.1
    for number in range(1, packets):
        send(call, INSIDE, 10 + number / 10)
    send(add_call(record, protocol=TCP, server=ELSEWHERE), INSIDE, 11)


def altered(call: Call, is_bad: bool, **changes: Any) -> None:
    """Its last packet arrives so."""
    if is_bad and (heard := call.packets[-1].heard):
        call.packets[-1].heard = heard._replace(**changes)


def on_two_addresses(record: Record, is_bad: bool) -> None:
    opened(record)
    altered(send(add_call(record), INSIDE, 11, port=1025), is_bad, source=End("outside", "198.18.0.2", 1025))


def overtaken(record: Record, is_bad: bool) -> None:
    call = opened(record)
    altered(call, is_bad, at=10.2)
    send(call, INSIDE, 10.1)


def refused_amid_a_fault(record: Record, is_bad: bool) -> None:
    record.episodes.append(Episode("split", 11, 12, 13))
    send(opened(record), INSIDE, 11.5, passes=False, is_refused=is_bad)


def after_outage(record: Record, passes: bool) -> None:
    record.episodes.append(Episode("split", 12, 17, 18))
    witness = add_call(record, "witness")
    for step in range(100, 220):
        send(witness, INSIDE, step / 10, not 120 < step < 170, port=1025)
    send(opened(record), OUTSIDE, 20, passes)


def called(record: Record, passes: bool, reaches_other: bool = False) -> None:
    call = intruded(record, "caller", passes)
    altered(call, reaches_other, destination=call.inside._replace(port=9))


def taken_over(record: Record, seconds: float, is_planned: bool = False) -> None:
    record.episodes.append(Episode("kill 0", 12, 13, 14, is_single=not is_planned, is_planned=is_planned))
    call = add_call(record, "witness")
    for step in range(100, 140):
        send(call, INSIDE, step / 10, not 12 < step / 10 < 12 + seconds)


PLANTS: dict[str, Plant] = {
    "mapping": lambda record, is_bad: send(opened(record), INSIDE, 11, port=1024 + is_bad),
    "accepted": lambda record, is_bad: send(opened(record), OUTSIDE, 15, not is_bad),
    "expiry": lambda record, is_bad: send(opened(record), OUTSIDE, 18, is_bad),
    "wakes": lambda record, is_bad: after_kill(record, not is_bad),
    "stream": lambda record, is_bad: stream(record, not is_bad),
    "rest": lambda record, is_bad: (opened(record), send(add_call(record, subscriber=1), INSIDE, 17 if is_bad else 19)),
    "takeover": lambda record, is_bad: taken_over(record, 0.6 if is_bad else 0.2),
    "strangers": lambda record, is_bad: intruded(record, "stranger", is_bad),
    "forged": lambda record, is_bad: intruded(record, "forger", is_bad),
    "refusals": lambda record, is_bad: refused(record, 7 if is_bad else 8),
    "blocks": lambda record, is_bad: (opened(record), send(add_call(record), INSIDE, 11, port=1040 if is_bad else 1025)),
    "resets": lambda record, is_bad: reset(record, 12 if is_bad else 18),
    "reuse": lambda record, is_bad: not_reused(record, not is_bad),
    "time-wait": lambda record, is_bad: reconnected(record, SERVER if is_bad else ELSEWHERE),
    "closed": lambda record, is_bad: half_closed(record, 4 if is_bad else 6),
    "intact": lambda record, is_bad: altered(opened(record), is_bad, is_intact=False),
    "server": lambda record, is_bad: altered(opened(record), is_bad, destination=ELSEWHERE),
    "subscriber": lambda record, is_bad: altered(send(opened(record), OUTSIDE, 11), is_bad, destination=End("300", "100.70.0.1", 2000)),
    "fresh": lambda record, is_bad: altered(opened(record), is_bad, at=11),
    "order": overtaken,
    "kept": refused_amid_a_fault,
    "given back": lambda record, is_bad: after_outage(record, not is_bad),
    "callee": lambda record, is_bad: called(record, True, is_bad),
    "callers": lambda record, is_bad: called(record, not is_bad),
    "paired": on_two_addresses,
    "planned": lambda record, is_bad: taken_over(record, 0.15 * is_bad, is_planned=True),
}


def broken_by(plant: Plant, is_bad: bool) -> list[str]:
    plant(record := Record(Policy(block_limit=1), began=0), is_bad)
    return list(Judge(record).breaches)


def run() -> bool:
    are_noticed = True
    for check, promise in CHECKS.items():
        sound, planted = (broken_by(PLANTS[check], is_bad) for is_bad in (False, True))
        print(f"{'WRONG' if sound else 'noticed' if check in planted else 'MISSED':9} {promise}")
        are_noticed &= not sound and check in planted
    return are_noticed
