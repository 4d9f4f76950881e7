"""The faults and changes that matter most to tables that are full. The others are those of `faults` and `kinds.episodes`."""

import socket
import time

import faults
from changes import change_amid_faults
from faults import anyone, episode, hold, others
from kinds.episodes import stop_beacons
from lab import Lab, enter

UDP_SEGMENT, JUNK_PER_S, JUNK_AT_ONCE, JUNK_BYTES = 103, 50_000, 50, 20


def other_size(lab: Lab) -> dict[str, int]:
    return {"flows.max": int(lab.scenario["table"] * lab.dice.uniform(0.8, 1.5))}


def apply_if_it_fits(lab: Lab, settings: dict[str, int], *options: str) -> None:
    """A full table may be too full to shrink. Nothing of this is left in later changes."""
    before, lab.changes = lab.changes, lab.changes | settings
    lab.apply("--force", *options)
    lab.changes = before


@episode("full")
def split_relapses(lab: Lab) -> None:
    """A partition heals for a moment and returns, with the same sides or others."""
    side = lab.dice.sample(lab.nodes, 2)
    for _ in range(lab.dice.choice([2, 3])):
        heal = lab.part(side, others(lab, *side), lab.dice.random() < 0.8)
        hold(lab, lab.dice.choice([0.6, 2, 4]))
        heal()
        hold(lab, lab.dice.choice([0.05, 0.3, 0.8, 1.3]))
        side = side if lab.dice.random() < 0.7 else lab.dice.sample(lab.nodes, 2)


@episode("full")
def split_relapses_without_beacons(lab: Lab) -> None:
    """Both sides may then stay in the routes."""
    stop_beacons(lab)
    split_relapses(lab)


@episode("full")
def crash_as_a_new_node_fills(lab: Lab) -> None:
    """A node that has no member of etcd leaves for good, and joins as a new one."""
    node = lab.dice.choice(lab.nodes[3:])
    lab.do("stop", node)
    lab.keel("forget", f"n{node}", "--yes")
    lab.do("start", node)
    hold(lab, lab.dice.uniform(0.01, 1.5))
    faults.crash(lab, anyone(lab, [node]))
    hold(lab)


@episode("full")
def resize(lab: Lab) -> None:
    apply_if_it_fits(lab, other_size(lab))


@episode("full")
def resize_amid_faults(lab: Lab) -> None:
    before = lab.changes
    change_amid_faults(lab, other_size(lab))
    lab.changes = before


@episode("full")
def copies_change_and_back(lab: Lab) -> None:
    copies = lab.scenario["copies"]
    change_amid_faults(lab, {"cluster.copies": 5 - copies})
    lab.changes = lab.changes | {"cluster.copies": copies}
    lab.apply()


@episode("full")
def overfull(lab: Lab) -> None:
    """A trial of larger tables is undone once they have filled, and a node fails while they wait to shrink."""
    apply_if_it_fits(lab, {"flows.max": 3 * lab.scenario["table"]}, "--confirm-within", "7s")
    hold(lab, lab.dice.uniform(6, 8))
    lab.dice.choice([faults.kill, faults.long_pause, faults.isolate, faults.cut])(lab)
    lab.mend()
    lab.settle()
    lab.apply("--force")  # The file is no longer the last that was applied.


@episode("full")
def junk(lab: Lab) -> None:
    """A server floods the pool's addresses, at ports that no subscriber has."""

    def send() -> None:
        enter(f"{lab.name}-outside")
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.bind(("198.19.78.1", 0))
            sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, JUNK_BYTES)
            began, sent = time.time(), 0
            while (elapsed := time.time() - began) < 4:
                if sent > elapsed * JUNK_PER_S:
                    time.sleep(0.001)
                    continue
                sender.sendto(bytes(JUNK_BYTES * JUNK_AT_ONCE), (f"198.18.0.{lab.dice.randrange(16)}", lab.dice.randrange(1, 1024)))
                sent += JUNK_AT_ONCE

    lab.beside(send).join()
