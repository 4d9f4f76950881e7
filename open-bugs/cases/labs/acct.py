"""A real lab with RADIUS, a BNG and flows."""

import hashlib
import json
import os
import shutil
import socket
import struct
import subprocess
import tempfile
import threading
import time

from labs.common import BIN, Refused, libc

SECRET, ADMIN = b"a secret", "192.0.2.1"
START, STOP, INTERIM, ON = 1, 2, 3, 7


def node_address(node):
    return f"192.0.2.{10 + node}"


class Lab:
    """Every node takes RADIUS from the operator's host."""

    def __init__(self, *settings, nodes=3, options=(), tag="", radius=True):
        self.name = f"acct{os.getpid() % 100000}{tag}"
        self.folder, self.nodes, self.settings, self.options, self.radius = f"/run/keel-lab/{self.name}", nodes, settings, options, radius

    def __enter__(self):
        self.sockets, self.children, self.scratch = [], [], tempfile.mkdtemp(prefix="acct-")
        with open(secret := f"{self.scratch}/secret", "wb") as file:
            file.write(SECRET + b"\n")
        words, settings = ["--nodes", self.nodes, *self.options], ["flows.max=200000", "log.directory=blocks"]
        if self.radius:
            settings += [f"radius.clients=[{{address='192.0.2.0/30', secret_file='{secret}'}}]", "subscribers.max_sessions=20000"]
            for node in range(self.nodes):
                words += ["--set-on", f"{node}:radius.listen={node_address(node)}:1813"]
        for setting in (*settings, *self.settings):
            words += ["--set", setting]
        try:
            if (done := self.do("up", *words)).returncode:
                raise Refused(done.stderr)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()
        for made in self.sockets:
            made.close()
        self.do("down")
        shutil.rmtree(self.scratch, ignore_errors=True)

    def do(self, verb, *args):
        return subprocess.run([f"{BIN}/keel-lab", verb, "--name", self.name, *map(str, args)], capture_output=True, text=True)

    def keel(self, *args):
        return self.do("keel", "--", *args)

    def json(self, *args):
        done = self.keel(*args, "--json")
        assert done.stdout, done.stderr
        return json.loads(done.stdout)

    def owner(self, address):
        return int(self.json("subscriber", address)["node"][1:])

    def start(self, host, *words, **more):
        self.children.append(child := subprocess.Popen(["ip", "netns", "exec", f"{self.name}-{host}", *words], **more))
        return child

    def socket(self, host, address=None, kind=socket.SOCK_DGRAM):
        home, there = os.open("/proc/thread-self/ns/net", 0), os.open(f"/run/netns/{self.name}-{host}", 0)
        try:
            assert libc.setns(there, 0) == 0
            self.sockets.append(made := socket.socket(socket.AF_INET6 if address and ":" in address[0] else socket.AF_INET, kind))
            made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM)
            made.settimeout(3)
            if address:
                made.bind(address)
            return made
        finally:
            libc.setns(home, 0)
            os.close(home)
            os.close(there)

    def radclient(self, status, account, address, node=0, session=None, nas="192.0.2.60", **more):
        """Sends one message with radclient, and fails unless it is answered. Its times are those of a prompt one, unless given."""
        pairs = {
            "Acct-Status-Type": status,
            "NAS-IP-Address": nas,
            "Acct-Delay-Time": 0,
            "Event-Timestamp": int(time.time()),
            "Acct-Session-Id": f'"{session or "of " + account}"',
            "User-Name": f'"{account}"' if account else None,
        }
        pairs["Delegated-IPv6-Prefix" if address and ":" in address else "Framed-IP-Address"] = address
        pairs.update({key.replace("_", "-"): value for key, value in more.items()})
        text = ",".join(f"{key}={value}" for key, value in pairs.items() if value is not None)
        words = ["ip", "netns", "exec", f"{self.name}-admin", "radclient", "-r", "10", "-t", "2", node_address(node), "acct", SECRET]
        subprocess.run(words, input=text + "\n", text=True, check=True, stdout=subprocess.DEVNULL, timeout=60)


def request(number, status, account, address, session=None, age=None, delay=0, stamp=None, nas="192.0.2.60"):
    """An Accounting-Request (RFC 2866)."""

    def attribute(kind, value):
        return bytes([kind, 2 + len(value)]) + value

    body = attribute(4, socket.inet_aton(nas)) + attribute(1, account.encode()) + attribute(44, (session or "of " + account).encode())
    if ":" in address:
        first, length = address.split("/")
        body += attribute(123, bytes([0, int(length)]) + socket.inet_pton(socket.AF_INET6, first))
    else:
        body += attribute(8, socket.inet_aton(address))
    for kind, value in ((40, status), (41, delay), (46, age), (55, stamp)):
        body += attribute(kind, struct.pack("!I", int(value))) if value is not None else b""
    start = struct.pack("!BBH", 4, number % 256, 20 + len(body))
    return start + hashlib.md5(start + bytes(16) + body + SECRET).digest() + body


class Bng:
    """Sends each message at once, with all three times, and again every `retry` seconds to the next of its `nodes` until it is answered."""

    def __init__(self, lab, nodes=(0,), retry=3):
        self.lab, self.nodes, self.retry = lab, nodes, retry

    def send(self, status, account, address, age=None, session=None):
        """Returns a record, which gets `answered` and `tries`. Call its `wait` for that."""
        made, record = self.lab.socket("admin", (ADMIN, 0)), {"sent": time.time(), "tries": 0}

        def work():
            while "answered" not in record and record["tries"] < 15 and made.fileno() >= 0:
                try:
                    message = request(record["tries"], status, account, address, session, age, time.time() - record["sent"], record["sent"])
                    made.sendto(message, (node_address(self.nodes[record["tries"] % len(self.nodes)]), 1813))
                    record["tries"] += 1
                    made.settimeout(self.retry)
                    made.recv(4096)
                    record["answered"] = time.time()
                except (OSError, ValueError):
                    pass
            made.close()

        thread = threading.Thread(target=work, daemon=True)
        record["wait"] = lambda: (thread.join(), record.get("answered", time.time()) - record["sent"])[1]
        thread.start()
        return record


class Flow:
    """One of UDP, which a subscriber opens."""

    def __init__(self, lab, address, port):
        self.client = lab.socket("inside", (address, port))
        self.server = lab.socket("outside", ("2001:db8:f00::5" if ":" in address else "198.19.0.1", 0))
        self.server.settimeout(0.1)
        for _ in range(50):
            self.client.sendto(b"question", self.server.getsockname())
            try:
                self.external, self.opened = self.server.recvfrom(99)[1][:2], time.time()
                return
            except TimeoutError:
                pass
        raise AssertionError(f"no flow opens from {address}")

    def is_open(self, tries=4):
        """Whether what the server sends reaches the subscriber's address. The subscriber sends nothing."""
        self.client.settimeout(0.25)
        for _ in range(tries):
            self.server.sendto(tag := os.urandom(8), self.external)
            try:
                while self.client.recv(99) != tag:
                    pass
                return True
            except TimeoutError:
                pass
        return False
