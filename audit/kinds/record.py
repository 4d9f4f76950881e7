"""Reads a record."""
import collections
import gc
import json
import re
from dataclasses import dataclass, field
from pathlib import Path

from .calls import Call
from .packets import End, Packet


@dataclass(slots=True)
class Sent:
    time: float
    role: str
    flags: int
    to: End
    arrivals: list[tuple[float, Packet]] = field(default_factory=list)


def lines(file: Path) -> list:
    return [json.loads(line) for line in file.read_text().splitlines()]


def blind_splits(notes: dict[str, list[dict]]) -> list[dict]:
    """The partitions that neither heartbeats, etcd nor beacons crossed. By the second promise, each is a known fault of every flow."""
    def lasting(name: str) -> list[dict]:
        faults, mends = ([it for it in notes[what] if re.fullmatch(name, it["name"])] for what in ("fault", "mend"))
        return [{"start": fault["end"], "end": mend["start"]} for fault, mend in zip(faults, mends, strict=True)]
    blind = lasting("no beacons")
    return [it for it in lasting(r"part \[.*\] ") if any(during["start"] < it["start"] < during["end"] for during in blind)]


class Record:
    def __init__(self, folder: Path) -> None:
        gc.disable()  # It would walk millions of packets again and again.
        self.notes: dict[str, list[dict]] = collections.defaultdict(list)
        for note in lines(folder / "journal"):
            self.notes[note["what"]].append(note)
        self.scenario = self.notes["run"][0]["scenario"]
        self.blind_splits = blind_splits(self.notes)
        self.events = [it for it in lines(folder / "events") if "event" in it]
        self.logs = {file.name: file.read_text(errors="replace") for file in folder.glob("n?.log")}
        self.calls: dict[Call, list[Sent]] = {}
        self.stalls: list[tuple[float, float]] = []
        by_number, by_tag = [], {}
        for what, *facts in lines(folder / "calls"):
            if what == "call":
                kind, protocol, *ends, habit = facts
                by_number.append(self.calls.setdefault(Call(kind, protocol, *map(End._make, ends), habit), []))
            elif what == "stall":
                self.stalls.append(tuple(facts))
            elif what == "sent":
                time, tag, number, role, flags, to = facts
                by_tag[tag] = Sent(time, role, flags, End(*to))
                by_number[number].append(by_tag[tag])
            else:
                time, tag, protocol, source, destination, is_intact = facts
                by_tag[tag].arrivals.append((time, Packet(tag, protocol, End(*source), End(*destination), is_intact)))
