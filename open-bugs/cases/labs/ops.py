"""A real lab and flows through it, for cases about the operator's tools."""

import contextlib
import json
import os
import socket
import subprocess
import time
from pathlib import Path

from labs.common import BIN, is_ready, libc

OLD = os.path.abspath(os.environ.get("KEEL_OLD", "target/release/last-release"))
NAME = f"ops{os.getpid() % 1000000}"
FOLDER = f"/run/keel-lab/{NAME}"
SERVER, PCP = ("198.19.0.1", 7000), "192.0.0.9"


class Lab:
    def __init__(self, *settings, nodes=3, options=(), programs=BIN):
        self.nodes, self.programs, self.options = nodes, programs, ["--nodes", nodes, *options]
        for setting in ("flows.max=200000", *settings):
            self.options += ["--set", setting]

    def __enter__(self):
        self.sockets, self.children = [], []
        try:
            done = self.do("up", *self.options)
            assert done.returncode == 0, done.stderr
        except BaseException:
            self.do("down")
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()
        for made in self.sockets:
            made.close()
        self.do("down")

    def do(self, verb, *args):
        return subprocess.run([f"{self.programs}/keel-lab", verb, "--name", NAME, *map(str, args)], capture_output=True, text=True)

    def words(self, *args, programs=BIN, node=0, host="admin"):
        return ["ip", "netns", "exec", f"{NAME}-{host}", f"{programs}/keel", "--config", f"{FOLDER}/n{node}.toml", *map(str, args)]

    def keel(self, *args, timeout=150, **where):
        done = subprocess.run(self.words(*args, **where), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout)
        done.said = (done.stdout + done.stderr).strip()
        return done

    def must(self, *args, **where):
        done = self.keel(*args, **where)
        assert done.returncode == 0, f"keel {args}: {done.said}"
        return done.stdout

    def status(self, **where):
        return json.loads(self.keel("status", "--json", **where).stdout)

    def count(self, counter):
        return sum((node.get("counters") or {}).get(counter, 0) for node in self.status()["nodes"])

    def file(self, node):
        return Path(f"{FOLDER}/n{node}.toml").read_text()

    def write(self, name, text):
        with open(f"{FOLDER}/{name}.new", "w") as new:
            new.write(text)
        os.rename(f"{FOLDER}/{name}.new", f"{FOLDER}/{name}")
        return f"{FOLDER}/{name}"

    def apply(self, edit, *options, **where):
        """Edits what `keel policy show` prints, and applies that."""
        return self.keel("apply", self.write("policy.toml", edit(self.must("policy", "show", **where))), "--yes", *options, **where)

    def settle(self, seconds=60, serving=None, **where):
        end, calm, now = time.time() + seconds, 0, None
        while calm < 3:
            assert time.time() < end, f"the cluster does not settle: {self.keel('status', **where).said}"
            with contextlib.suppress(ValueError):
                now = self.status(**where)
            is_calm = now and sum(node["state"] == "serving" and node["shards_owned"] > 0 for node in now["nodes"]) == (
                serving or self.nodes
            )
            calm = calm + 1 if is_calm and not now["shards_unprotected"] + now["shards_moving"] + now["shards_stalled"] else 0
            time.sleep(0.25)

    def run(self, host, line, input=None):
        words = ["ip", "netns", "exec", f"{NAME}-{host}", "sh", "-ec", line]
        return subprocess.run(words, input=input, stdout=subprocess.PIPE, text=True, check=True, timeout=60).stdout

    def socket(self, host, address=None, kind=socket.SOCK_DGRAM, family=socket.AF_INET):
        home, there = os.open("/proc/thread-self/ns/net", 0), os.open(f"/run/netns/{NAME}-{host}", 0)
        try:
            assert libc.setns(there, 0) == 0
            self.sockets.append(made := socket.socket(family, kind))
            if kind == socket.SOCK_DGRAM:
                made.setsockopt(socket.SOL_SOCKET, 33, 4 << 20)  # SO_RCVBUFFORCE
            made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            made.settimeout(3)
            if address:
                made.bind(address)
            return made
        finally:
            libc.setns(home, 0)
            os.close(home)
            os.close(there)

    def mappings(self, sources, server=SERVER, tries=3):
        """Sends a datagram from each inside address and port, and returns the external ends of those that got out."""
        far, tag, seen = self.socket("outside", server), os.urandom(4), {}
        for _ in range(tries):
            for n, source in enumerate(sources):
                if source not in seen:
                    with self.socket("inside", source) as near:
                        near.sendto(tag + n.to_bytes(4, "big"), server)
                    time.sleep(0.0003)
            while len(seen) < len(sources) and is_ready(far, 0.4):
                data, sender = far.recvfrom(100)
                if data[:4] == tag:
                    seen[sources[int.from_bytes(data[4:], "big")]] = sender
        far.close()
        return seen


def wait(is_done, seconds, what):
    end = time.time() + seconds
    while not is_done():
        assert time.time() < end, f"waited {seconds} s for {what}"
        time.sleep(0.1)


def subscribers(count, first=0, port=5000):
    return [(f"100.64.{n // 200}.{1 + n % 200}", port) for n in range(first, first + count)]
