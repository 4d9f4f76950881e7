"""Episodes in which nodes fail while load moves their shards, or while they ration new flows."""

import itertools
import json
import re
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import faults
from faults import anyone, crash, episode, hold, moment, stall
from lab import Lab, enter

SINK = "198.19.250.1"  # The outside router discards what is sent there.
ORDER = re.compile(r"its worker is hot.* shard=(\d+) node=\"?n(\d+)")


def pour(lab: Lab, name: str, sources: Iterator[tuple[str, int]], rate: int) -> Callable[[], None]:
    """Sends so many empty datagrams a second, each from the next of the sources."""
    is_over = threading.Event()

    def send() -> None:
        enter(f"{lab.name}-inside")
        with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as raw:
            start = time.time()
            for sent, (address, port) in enumerate(sources):
                if is_over.is_set() or lab.is_over.is_set():
                    return
                ends = socket.inet_aton(address) + socket.inet_aton(SINK)
                raw.sendto(struct.pack("!BxH4xBB2x8sHHH2x", 0x45, 28, 64, socket.IPPROTO_UDP, ends, port, 9, 8), (SINK, 0))
                if time.time() < start + sent / rate:
                    time.sleep(0.005)

    return lab.inflict(name, lambda: lab.beside(send), is_over.set)


def orders(lab: Lab) -> set[tuple[int, int, int, int]]:
    """Each move that a node has logged: where in its log, the node, the shard, and the node that is to get it."""
    logs = {node: Path(f"{lab.folder}/n{node}.log").read_text(errors="replace") for node in lab.nodes}
    return {(found.start(), node, int(found[1]), int(found[2])) for node, log in logs.items() for found in ORDER.finditer(log)}


def start_moves(lab: Lab) -> list[int]:
    """Heats some or all of a node's shards. As soon as one is to move, returns two of the nodes that have a part in that."""
    shards, node = lab.wait_for(bool)["map"], anyone(lab)
    rows = json.loads(lab.keel("flows", "--json", "--subscriber", "100.64.0.0/22").stdout)["flows"]
    subscribers = {row["shard"]: row["inside"].split(":")[0] for row in rows}
    owned = [shard["shard"] for shard in shards if shard["owner"] == f"n{node}" and shard["shard"] in subscribers]
    half = len(shards) // 2
    heated = lab.dice.choice([owned, [shard for shard in owned if shard // half == owned[0] // half]])
    before, start = orders(lab), time.time()
    pour(lab, f"heat {node} {heated}", itertools.cycle((subscribers[shard], 999) for shard in heated), 8000 if heated is owned else 5000)
    while not (new := orders(lab) - before) and time.time() < start + 10:
        time.sleep(0.002)
    lab.note("moves", start, orders=sorted(new))
    if not new:
        return faults.partners(lab)[:2]
    _, giver, shard, taker = lab.dice.choice(sorted(new))
    involved = {giver, taker, *(int(name[1:]) for name in (shards[shard]["owner"], *shards[shard]["backups"]))}
    return lab.dice.sample(sorted(involved), 2)


@episode("heat", 0.3)
def shards_move_by_load(lab: Lab) -> None:
    start_moves(lab), lab.meddle(), hold(lab, 2)


@episode("heat")
def crash_amid_moves_by_load(lab: Lab) -> None:
    node, _ = start_moves(lab)
    lab.meddle(), moment(lab), crash(lab, node), hold(lab, 1)


@episode("heat")
def stall_and_crash_amid_moves_by_load(lab: Lab) -> None:
    one, other = start_moves(lab)
    wake = stall(lab, one)
    lab.meddle(), moment(lab), crash(lab, other), moment(lab), wake(), hold(lab, 1)


@episode("heat")
def frozen_worker_amid_moves_by_load(lab: Lab) -> None:
    """A table may then be on its way from one thread to another."""
    one, other = start_moves(lab)
    wake = lab.freeze(one, "worker")
    moment(lab), crash(lab, other), moment(lab), wake(), hold(lab, 1)


@episode("admission")
def fault_while_new_flows_are_rationed(lab: Lab) -> None:
    first = lab.dice.randrange(1024, 60000)
    newcomers = ((f"100.93.{at // 250 % 8}.{1 + at % 250}", first + at // 2000) for at in range(60_000))
    lab.squeeze(), lab.flood(), hold(lab, 1), pour(lab, "new flows", newcomers, 15_000), hold(lab, 1)
    lab.dice.choice([faults.stall_then_crash, faults.crash_then_stall, faults.kill, faults.long_pause])(lab)
