#!/usr/bin/env python3
"""RADIUS sessions and a flood at an open port, while nodes are killed and restarted. It needs root.

Customers follow one another at each of some addresses. Their BNG dates its messages, loses some and repeats old ones.
No customer may lose a flow, and none may inherit one once a message about it has been answered. Meanwhile floods fill a
forward's room: its idle exchanges must outlast them, and a new caller must get in after each. KEEL_BIN names another folder of programs.
"""
import argparse
import collections
import hashlib
import itertools
import json
import os
import random
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

from lab import BIN, enter, is_settled

NAME, NODES, SECRET = f"accounts{os.getpid()}", 4, b"audit"
START, STOP, INTERIM = 1, 2, 3
FORWARD, HOME = ("198.18.0.0", 9), ("100.64.0.0", 9)
# Between one customer's last packet and its Stop, and again before the next begins. RADIUS counts whole seconds.
QUIET_S = 2.5
# Longer than any failover.
PATIENCE_S = 10
Address = tuple[str, int]
counts: collections.Counter[str] = collections.Counter()


def lab(verb: str, *words: object) -> str:
    command = [f"{BIN}/keel-lab", verb, "--name", NAME, *map(str, words)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=verb != "keel").stdout


def bound(host: str, address: Address) -> socket.socket:
    enter(f"{NAME}-{host}")
    (made := socket.socket(socket.AF_INET, socket.SOCK_DGRAM)).bind(address)
    made.settimeout(0.25)
    return made


def deliver(sender: socket.socket, to: Address, receiver: socket.socket, seconds: float = PATIENCE_S) -> Address | None:
    """Where it seemed to come from, if it has arrived."""
    tag, until = os.urandom(8), time.time() + seconds
    while time.time() < until:
        sender.sendto(tag, to)
        try:
            while (came := receiver.recvfrom(64))[0] != tag:
                pass
            return came[1]
        except TimeoutError:
            pass
    return None


def check(promise: str, holds: object, about: object) -> None:
    counts[promise if holds else f"BREACH of {promise}"] += 1
    if not holds:
        print(f"{time.strftime('%T')} breach of {promise}: {about}", flush=True)


class Message(NamedTuple):
    status: int
    account: str
    address: str
    at: float
    age_s: int

    def send(self, dice: random.Random) -> None:
        """Returns once some node has answered."""
        with bound("admin", ("", 0)) as client:
            client.settimeout(1)
            for number in itertools.count():
                numbers = {40: self.status, 41: int(time.time() - self.at), 46: self.age_s, 55: int(self.at)}
                values = {1: self.account.encode(), 44: self.account.encode(), 32: b"bng", 8: socket.inet_aton(self.address)}
                values |= {kind: struct.pack("!I", value) for kind, value in numbers.items()}
                body = b"".join(bytes([kind, len(value) + 2]) + value for kind, value in values.items())
                head = struct.pack("!BBH", 4, number % 256, 20 + len(body))
                try:
                    signed = head + hashlib.md5(head + bytes(16) + body + SECRET).digest() + body
                    client.sendto(signed, (f"192.0.2.{10 + dice.randrange(NODES)}", 1813))
                    if client.recv(4096)[0] == 5:
                        return
                except OSError:
                    pass


def serve_customers(number: int, options: argparse.Namespace, until: float) -> None:
    dice, address, sent, former = random.Random(f"{options.seed} {number}"), f"100.64.1.{number}", [], []
    far = bound("outside", (f"198.19.1.{number}", 70))

    def serve(customer: int) -> None:
        account, began = f"c{number}-{customer}", time.time()
        # Nothing can be known of a customer of whom no message comes.
        lost = dice.choice([[], [], [START], [STOP], [START, STOP], [START, INTERIM]] if customer else [[]])

        def report(status: int) -> bool:
            sent.append(Message(status, account, address, time.time(), int(time.time() - began)))
            if status not in lost:
                sent[-1].send(dice)
            return status not in lost

        def expect_nothing_inherited(is_heard: bool) -> None:
            while is_heard and former:
                its_account, home, external = former.pop()
                check("nothing inherited", not deliver(far, external, home, 0.5), f"{account} has the flow of {its_account}; lost {lost}")
                home.close()

        expect_nothing_inherited(report(START))
        home = bound("inside", (address, 5000 + customer))
        external = deliver(home, far.getsockname(), far)
        time.sleep(QUIET_S)
        expect_nothing_inherited(report(INTERIM))
        for old in dice.choices(sent, k=3):
            old.send(dice)
        check("no flow lost", external and deliver(far, external, home), f"{account}; lost {lost}")
        time.sleep(QUIET_S)
        former.extend([(account, home, external)] if external else [])
        expect_nothing_inherited(report(STOP))
        time.sleep(QUIET_S)

    for customer in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
        serve(customer)


def flood_a_forward(until: float) -> None:
    home, regulars = bound("inside", HOME), [bound("outside", ("198.19.2.1", port)) for port in range(100, 220)]
    for regular in regulars:
        assert deliver(regular, FORWARD, home) and deliver(home, regular.getsockname(), regular)
    for turn in itertools.takewhile(lambda _: time.time() < until, itertools.count(2)):
        for port in range(1024, 5024):
            with bound("outside", (f"198.19.3.{turn}", port)) as forger:
                forger.sendto(b"flood", FORWARD)
            time.sleep(0.0005)
        with bound("outside", (f"198.19.2.{turn}", 70)) as caller:
            check("callers return", deliver(caller, FORWARD, home, 3 * PATIENCE_S), f"after flood {turn}")
    listed = lab("keel", "--", "flows", "--remote", "198.19.2.1", "--limit", 1000)
    check("idle exchanges stay", listed.count("198.19.2.1:") == len(regulars), listed)


def guarded(work: Callable[..., None], *words: object) -> threading.Thread:
    def run() -> None:
        try:
            work(*words)
        except Exception as error:
            check("the check itself", False, repr(error))

    (thread := threading.Thread(target=run, daemon=True)).start()
    return thread


def settle() -> None:
    for _ in range(120):
        if (status := lab("keel", "--", "status", "--json")) and is_settled(json.loads(status)):
            return
        time.sleep(0.5)
    check("the cluster settles", False, status)


def run(options: argparse.Namespace) -> bool:
    until, dice = time.time() + options.seconds, random.Random(options.seed)
    threads = [guarded(serve_customers, number, options, until) for number in range(1, 1 + options.addresses)]
    threads.append(guarded(flood_a_forward, until))
    while time.time() < until - PATIENCE_S:
        for verb, node in itertools.product(["kill", "restart"], [dice.randrange(NODES)]):
            time.sleep(dice.uniform(1, 4))
            lab(verb, node)
        settle()
        counts["restarts"] += 1
    for thread in threads:
        thread.join(10 * PATIENCE_S)
        check("every message is answered", not thread.is_alive(), thread.name)
    print(json.dumps(counts, indent=1, sort_keys=True))
    return not any(name.startswith("BREACH") for name in counts)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in [("seconds", 90), ("addresses", 40), ("seed", 1), ("wire", "vxlan")]:
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    with tempfile.NamedTemporaryFile() as secret:
        secret.write(SECRET), secret.flush()
        forward = "{{protocol='udp', external='{}:{}', inside='{}:{}'}}".format(*FORWARD, *HOME)
        settings = ["flows.max=200000", "log.directory=blocks", "subscribers.max_sessions=1000", "subscribers.flow_limit=400",
                    f"nat.forwards=[{forward}]",
                    "timeouts.udp_s=3600", f"radius.clients=[{{address='192.0.2.1', secret_file='{secret.name}'}}]"]
        listens = [f"--set-on={node}:radius.listen=192.0.2.{10 + node}:1813" for node in range(NODES)]
        try:
            lab("up", "--nodes", NODES, "--wire", options.wire, *listens, *(f"--set={setting}" for setting in settings))
            return run(options)
        finally:
            lab("down")


sys.exit(not main())
