"""Real labs that keep logs and can run side by side, collectors, and new flows.

No clock is set: a lab that needs the end of an hour has all its programs read the calendar with one constant offset, through a preloaded
library, as the audit does.
"""

import concurrent.futures
import contextlib
import datetime
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from labs.common import BIN, CALM, Refused, is_ready, iso, libc

ADMIN, SERVER = "192.0.2.1", ("198.19.0.1", 7000)
FIRST = f'log.collector="{ADMIN}:4739"', 'log.protocol="syslog-tcp"'
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static long offset;
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) { offset = atol(getenv("CALENDAR_OFFSET") ?: "0"); real = dlsym(RTLD_NEXT, "clock_gettime"); }
    int outcome = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += offset;
    return outcome;
}
"""
labs = []


def further(*events, name="siem", port=5140):
    return f'{{name="{name}", address="{ADMIN}:{port}", protocol="syslog-tcp", events={json.dumps(events)}}}'


def seconds(text):
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


class Lab:
    """With `hour_ends_in`, its calendar reaches a full hour so many seconds after it is begun."""

    def __init__(self, *settings, nodes=3, options=(), hour_ends_in=None):
        labs.append(self)
        self.name = f"disk{os.getpid() % 100000}x{labs.index(self)}"
        self.folder, self.nodes, self.hour_ends_in, self.options = (
            f"/run/keel-lab/{self.name}",
            nodes,
            hour_ends_in,
            ["--nodes", nodes, *options],
        )
        self.sockets, self.environment, self.offset, self.scratch = [], dict(os.environ), 0, tempfile.mkdtemp(prefix="disk-")
        for setting in (*CALM, "flows.max=400000", f"log.directory={self.folder}/blocks", "nat.port_rest_s=1", *settings):
            self.options += ["--set", setting]

    def __enter__(self):
        try:
            if self.hour_ends_in is not None:
                subprocess.run(
                    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{self.scratch}/calendar.so"], input=SHIM, text=True, check=True
                )
                self.offset = -int(time.time() + self.hour_ends_in) % 3600
                self.hour = int(time.time() + self.offset) // 3600 * 3600 + 3600
                self.environment.update(LD_PRELOAD=f"{self.scratch}/calendar.so", CALENDAR_OFFSET=str(self.offset))
            done = self.do("up", *self.options)
            assert done.returncode == 0, done.stderr
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for made in self.sockets:
            made.close()
        self.do("down")
        shutil.rmtree(self.scratch, ignore_errors=True)

    def now(self):
        return time.time() + self.offset

    def do(self, verb, *args):
        return subprocess.run(
            [f"{BIN}/keel-lab", verb, "--name", self.name, *map(str, args)], capture_output=True, text=True, env=self.environment
        )

    def keel(self, *args, node=0, timeout=150):
        words = ["ip", "netns", "exec", f"{self.name}-admin", f"{BIN}/keel", "--config", f"{self.folder}/n{node}.toml", *map(str, args)]
        done = subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout, env=self.environment)
        done.said = (done.stdout + done.stderr).strip()
        return done

    def must(self, *args, **where):
        done = self.keel(*args, **where)
        assert done.returncode == 0, f"keel {args}: {done.said}"
        return done.stdout

    def run(self, host, line):
        done = subprocess.run(["ip", "netns", "exec", f"{self.name}-{host}", "sh", "-ec", line], capture_output=True, text=True, timeout=60)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def status(self):
        return json.loads(self.keel("status", "--json").stdout)

    def warnings(self, word="collector"):
        return [it for it in self.status()["warnings"] if word in it]

    def pid(self, node):
        return int(re.search(r"\d+", Path(f"{self.folder}/n{node}.process").read_text())[0])

    def edit(self, node, change):
        text = change(Path(path := f"{self.folder}/n{node}.toml").read_text())
        with open(path, "w") as file:
            file.write(text)

    def settle(self, seconds=90, serving=None):
        end, calm, now = time.time() + seconds, 0, None
        while calm < 3:
            assert time.time() < end, f"the cluster does not settle: {self.keel('status').said}"
            with contextlib.suppress(ValueError):
                now = self.status()
            is_calm = now and sum(node["state"] == "serving" and node["shards_owned"] > 0 for node in now["nodes"]) == (
                serving or self.nodes
            )
            calm = calm + 1 if is_calm and not now["shards_unprotected"] + now["shards_moving"] + now["shards_stalled"] else 0
            time.sleep(0.25)

    def restart(self, node, meanwhile=lambda: None):
        self.do("stop", node).check_returncode()
        meanwhile()
        self.do("start", node).check_returncode()
        self.settle()

    def stop_all(self):
        """As in docs/operate/nodes.md, "Stopping the whole cluster"."""
        pids = [pid for pid in map(self.pid, range(self.nodes)) if is_running(pid)]
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        wait(lambda: not any(is_running(pid) for pid in pids), 120, "the nodes to stop")
        time.sleep(1)

    def start_all(self, verb="start"):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            for done in pool.map(lambda node: self.do(verb, node), range(self.nodes)):
                assert done.returncode == 0, done.stderr
        self.settle()

    def rebuild(self, change=lambda text: text, name="second"):
        """As in docs/operate/policy.md, "Rebuilding a cluster", with a new `cluster.name`."""
        texts = [change(self.must("policy", "show", node=node)) for node in range(self.nodes)]
        self.stop_all()
        time.sleep(2)
        for node, text in enumerate(texts):
            self.edit(
                node,
                lambda _, text=text: re.sub(
                    r"(?m)^\[cluster\]\n", f'[cluster]\nname = "{name}"\n', re.sub(r'(?m)^name = "keel"\n', "", text)
                ),
            )
        checked, created = self.keel("check-config", "--other-machine"), self.keel("create", "--yes")
        if checked.returncode or created.returncode:
            raise Refused(checked.said + created.said)
        self.start_all()

    def socket(self, host, address=None, kind=socket.SOCK_DGRAM):
        home, there = os.open("/proc/thread-self/ns/net", 0), os.open(f"/run/netns/{self.name}-{host}", 0)
        try:
            assert libc.setns(there, 0) == 0
            self.sockets.append(made := socket.socket(socket.AF_INET, kind))
            if kind == socket.SOCK_DGRAM:
                made.setsockopt(socket.SOL_SOCKET, 33, 32 << 20)  # SO_RCVBUFFORCE
            made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if address:
                made.bind(address)
            return made
        finally:
            libc.setns(home, 0)
            os.close(home)
            os.close(there)

    def open_flows(self, count, first=0, per_second=3000, port=5000, server=SERVER):
        """Each of so many subscribers sends a datagram. Returns the external ends of those that got out, by subscriber."""
        seen = {}
        with self.socket("inside", ("0.0.0.0", port)) as near, self.socket("outside", server) as far:

            def take(patience):
                while is_ready(far, patience):
                    data, sender = far.recvfrom(100)
                    seen[data.decode()] = sender

            for _ in range(3):
                for sent, source in enumerate(it for it in map(subscriber, range(first, first + count)) if it not in seen):
                    near.sendmsg(
                        [source.encode()], [(socket.SOL_IP, 8, struct.pack("I4s4s", 0, socket.inet_aton(source), bytes(4)))], 0, server
                    )  # IP_PKTINFO
                    if sent % 50 == 49:
                        time.sleep(50 / per_second)
                        take(0)
                take(0.2)
        assert len(seen) > 0.9 * count, f"only {len(seen)} of {count} flows opened"
        return seen

    def who(self, external, at, *options):
        done = self.keel("who", "{}:{}".format(*external), "--at", iso(at), "--json", *options)
        assert done.stdout.strip(), done.said
        return json.loads(done.stdout)


class Collector:
    """Syslog over TCP. While `bytes_per_s` is set, it reads each connection no faster."""

    def __init__(self, lab, port=4739, bytes_per_s=None):
        self.listener, self.streams, self.bytes_per_s = lab.socket("admin", (ADMIN, port), socket.SOCK_STREAM), [], bytes_per_s
        self.lab, self.live = lab, []
        self.listener.listen(64)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                self.live.append(made := self.listener.accept()[0])
                self.lab.sockets.append(made)
                self.streams.append(stream := bytearray())
                threading.Thread(target=self.read, args=(made, stream), daemon=True).start()

    def read(self, made, stream):
        with contextlib.suppress(OSError):
            while data := made.recv(self.bytes_per_s // 10 if self.bytes_per_s else 1 << 20):
                stream += data
                time.sleep(0.1 if self.bytes_per_s else 0)

    def close(self):
        for made in (self.listener, *self.live):
            with contextlib.suppress(OSError):
                made.shutdown(socket.SHUT_RDWR)
            made.close()

    def events(self, kind=None):
        found = (json.loads(it) for stream in list(self.streams) for it in re.findall(rb"\{[^{}]*\}", bytes(stream)))
        return [it for it in found if "event" in it and kind in (None, it["event"])]

    def lacks(self, seen, kind="assigned", patience=0):
        """Of what `open_flows` returned, the subscribers whose block, or with "opened" whose flow, it has not been sent."""
        end = time.time() + patience
        while True:
            have = {}
            for it in self.events(kind):
                have.setdefault((it["subscriber"], it["address"]), []).append(
                    (it.get("first_port", it.get("port")), it.get("last_port", it.get("port")))
                )
            missing = [who for who, (address, port) in seen.items() if not any(a <= port <= b for a, b in have.get((who, address), ()))]
            if not missing or time.time() >= end:
                return missing
            time.sleep(2)


def subscriber(n):
    return f"100.{64 + n // 40000}.{n // 200 % 200}.{1 + n % 200}"


def is_running(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    return False


def wait(is_done, seconds, what):
    end = time.time() + seconds
    while not is_done():
        assert time.time() < end, f"waited {seconds} s for {what}"
        time.sleep(0.2)


def verdict(case):
    """Runs `case(control)`, which returns (is_right, what was seen), in two labs side by side: as a control that must be right, and for
    real.

    Exits 0 if the bug is gone, 1 if it is present, and 2 if nothing was shown.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        pool = concurrent.futures.ThreadPoolExecutor()
        control, _, real = pool.submit(case, True), time.sleep(3), pool.submit(case, False)
        is_right, seen = control.result()
        print(f"control: {seen}", flush=True)
        assert is_right, "the control failed"
        is_right, seen = real.result()
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        for lab in labs:
            lab.__exit__()
        print(f"COULD NOT RUN: {error!r}".replace("\n", " "), flush=True)
        os._exit(2)
    print(f"{'mended' if is_right else 'PRESENT'}: {seen}", flush=True)
    sys.exit(0 if is_right else 1)
