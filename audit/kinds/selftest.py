"""Plants a breach for each check in a sound record."""
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path

from .calls import Call
from .judge import CHECKS, Judge, seconds
from .packets import GRE, UDP, Packet
from .record import Record, Sent

Plant = Callable[[Record], None]


def sent_by(record: Record, role: str, kind: str, protocol: int = UDP) -> Iterator[tuple[Call, Sent]]:
    calls = (call for call in record.calls if (call.kind, call.protocol) == (kind, protocol))
    return ((call, sent) for call in calls for sent in record.calls[call] if sent.role == role)


def lose(role: str, kind: str, protocol: int = UDP) -> Plant:
    def plant(record: Record) -> None:
        for _, sent in sent_by(record, role, kind, protocol):
            sent.arrivals = []
    return plant


def let_in(role: str, kind: str) -> Plant:
    def plant(record: Record) -> None:
        for call, sent in sent_by(record, role, kind):
            sent.arrivals = [(sent.time + 0.001, Packet(0, UDP, call.dialled, call.caller))]
    return plant


def alter(role: str, kind: str, protocol: int, change: Callable[[Packet], dict]) -> Plant:
    def plant(record: Record) -> None:
        for _, sent in sent_by(record, role, kind, protocol):
            sent.arrivals = [(time, packet._replace(**change(packet))) for time, packet in sent.arrivals]
    return plant


def forget_realms(name: str) -> Plant:
    def plant(record: Record) -> None:
        for event in (it for it in record.events if it["event"] == name):
            event["subscriber"] = event["subscriber"].split("%")[0]
    return plant


def open_again(record: Record) -> None:
    opened = [it for it in record.events if it["event"] == "opened"]
    record.events += [it | {"time": datetime.fromtimestamp(seconds(it["time"]) + 1, UTC).isoformat()} for it in opened]


def keep_through_a_pause(record: Record) -> None:
    let_in("callee", "ipv6")(record)
    for what in ("fault", "mend"):
        record.notes[what].append(record.notes["episode"][0] | {"name": "pause irouter"})


PLANTS: dict[str, list[Plant]] = {
    "running": [lambda record: record.logs.update(n0="panicked at"), lambda record: record.notes["episode"][0].update(has_settled=False)],
    "intact": [alter("callee", "realm", UDP, lambda it: {"destination": it.destination._replace(place="inside")}),
               alter("caller", "nat64", UDP, lambda _: {"is_intact": False})],
    "mapping": [alter("caller", "ds-lite", UDP, lambda it: {"source": it.source._replace(port=it.tag % 1000)})],
    "accepted": [lose("callee", "forward"), lose("callee", "ds-lite", GRE)],
    "opens": [lose("caller", "forward"), lose("caller", "nat44", GRE)],
    "expiry": [let_in("callee", "ipv6"), let_in("error", "ds-lite")],
    "untouched": [keep_through_a_pause],
    "strangers": [let_in("stranger", "realm")],
    "unique": [alter("caller", "nat64", UDP, lambda it: {"source": it.source._replace(port=65000)}),
               alter("caller", "realm", GRE, lambda it: {"source": it.source._replace(address="198.18.0.1")})],
    "commands": [lambda record: record.notes["verify"][0].update(differences=["shard 3"])],
    "freed": [lambda record: record.notes["quiet"][0].update(flows=[{}])],
    "flow log": [forget_realms("opened")],
    "opened once": [open_again],
    "no other": [forget_realms("opened")],
    "blocks": [forget_realms("assigned")],
    "who": [lambda record: record.notes["who"][0].update(subscriber="100.64.9.9")],
}


def run(folder: Path) -> bool:
    are_noticed = True
    for check, promise in CHECKS.items():
        for plant in PLANTS[check]:
            plant(record := Record(folder))
            found = len(Judge(record).breaches[check])
            print(f"{'noticed' if found else 'MISSED':9} {found:9,}  {promise}", flush=True)
            are_noticed &= bool(found)
    return are_noticed
