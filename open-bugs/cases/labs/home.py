"""A real lab, and subscribers' own clients in it."""

import json
import os
import select
import socket
import struct
import subprocess

from labs.common import BIN, Refused, libc

NAME = f"home{os.getpid() % 100000}"
PCP = ("192.0.0.9", 5351)
TCP, UDP = socket.SOCK_STREAM, socket.SOCK_DGRAM
# For cases whose trigger is no fault, so that few CPUs cause none.
CALM = "cluster.failure_timeout_ms=200"


class Lab:
    def __init__(self, *settings, nodes=3, options=()):
        self.options = ["--nodes", nodes, *options]
        for setting in ("flows.max=200000", *settings):
            self.options += ["--set", setting]

    def __enter__(self):
        self.sockets, self.daemons = [], []
        try:
            if (done := self.do("up", *self.options)).returncode:
                raise Refused(done.stderr)
        except BaseException:
            self.do("down")
            raise
        return self

    def __exit__(self, *_):
        for daemon in self.daemons:
            daemon.kill()
            daemon.wait()
        for made in self.sockets:
            made.close()
        self.do("down")

    def do(self, verb, *args):
        return subprocess.run([f"{BIN}/keel-lab", verb, "--name", NAME, *map(str, args)], capture_output=True, text=True)

    def keel(self, *args):
        return self.do("keel", "--", *args)

    def status(self):
        return json.loads(self.keel("status", "--json").stdout)

    def count(self, counter):
        return sum((node.get("counters") or {}).get(counter, 0) for node in self.status()["nodes"])

    def run(self, host, line, input=None, seconds=60):
        words = ["ip", "netns", "exec", f"{NAME}-{host}", "sh", "-ec", line]
        return subprocess.run(words, input=input, capture_output=True, text=True, timeout=seconds)

    def daemon(self, host, *words):
        quiet = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
        self.daemons.append(subprocess.Popen(["ip", "netns", "exec", f"{NAME}-{host}", *words], **quiet))

    def socket(self, host, address=None, kind=UDP):
        family = socket.AF_INET6 if address and ":" in address[0] else socket.AF_INET
        home, there = os.open("/proc/thread-self/ns/net", 0), os.open(f"/run/netns/{NAME}-{host}", 0)
        try:
            assert libc.setns(there, 0) == 0
            self.sockets.append(made := socket.socket(family, kind))
            for option in socket.SO_REUSEADDR, socket.SO_REUSEPORT:
                made.setsockopt(socket.SOL_SOCKET, option, 1)
            if family == socket.AF_INET6:
                made.setsockopt(socket.SOL_IP, 15, 1)  # IP_FREEBIND
            made.settimeout(3)
            if address:
                made.bind(address)
            return made
        finally:
            libc.setns(home, 0)
            os.close(home)
            os.close(there)

    def listen(self, host, address):
        (made := self.socket(host, address, TCP)).listen(128)
        return made

    def connect(self, host, source, destination, wait=3):
        """The connection, or None."""
        (made := self.socket(host, source, TCP)).settimeout(wait)
        try:
            made.connect(destination)
            return made
        except OSError:
            return made.close()

    def ask(self, client, request):
        """What the server of PCP and NAT-PMP answers."""
        with self.socket("inside", (client, 0)) as made:
            made.settimeout(0.5)
            for _ in range(20):
                made.sendto(request, PCP)
                try:
                    return made.recv(1200)
                except TimeoutError:
                    pass
        raise TimeoutError("no answer from port 5351")

    def pcp(self, client, kind, port, suggested=("0.0.0.0", 0), lifetime=7200, nonce=b"n" * 12, peer=None, options=b""):
        """MAP, or with a `peer` PEER."""

        def mapped(address):
            return bytes(10) + b"\xff\xff" + socket.inet_aton(address)

        request = struct.pack("!BBHI", 2, 2 if peer else 1, 0, lifetime) + mapped(client) + nonce
        request += struct.pack("!B3xHH", 6 if kind == TCP else 17, port, suggested[1]) + mapped(suggested[0])
        request += struct.pack("!H2x", peer[1]) + mapped(peer[0]) if peer else b""
        answer = self.ask(client, request + options)
        result, granted, epoch = struct.unpack("!3xBII", answer[:12])
        external = socket.inet_ntoa(answer[56:60]), int.from_bytes(answer[42:44], "big")
        return dict(result=result, lifetime=granted, epoch=epoch, external=external)


def received(made, wait=0.7):
    """A datagram and its sender, or None."""
    return made.recvfrom(70000) if select.select([made], [], [], wait)[0] else None
