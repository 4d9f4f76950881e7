"""A real lab, hand-made packets from subscribers of every kind, and changes of policy."""

import json
import os
import socket
import subprocess

from labs.common import BIN, Refused, libc

FREEBIND = {socket.AF_INET: (socket.SOL_IP, 15), socket.AF_INET6: (socket.IPPROTO_IPV6, 78)}


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{json.dumps(key)} = {toml(it)}" for key, it in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(toml, value)) + "]"
    return json.dumps(value)


class Lab:
    def __init__(self, *settings, options=(), nodes=3):
        self.name, self.nodes = f"fixed{os.getpid()}", nodes
        self.folder, self.sockets = f"/run/keel-lab/{self.name}", []
        self.options = ["--nodes", nodes, *options, *(word for it in ("flows.max=200000", *settings) for word in ("--set", it))]

    def __enter__(self):
        try:
            if (done := self.do("up", *self.options)).returncode:
                raise Refused(done.stderr)
        except BaseException:
            self.do("down")
            raise
        return self

    def __exit__(self, *_):
        for made in self.sockets:
            made.close()
        self.do("down")

    def do(self, verb, *args):
        words = [f"{BIN}/keel-lab", verb, "--name", self.name, *map(str, args)]
        return subprocess.run(words, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=150)

    def keel(self, *args):
        return self.do("keel", "--", *args)

    def json(self, *args):
        return json.loads(self.keel(*args, "--json").stdout)

    def run(self, host, line, input=None):
        words = ["ip", "netns", "exec", f"{self.name}-{host}", "sh", "-ec", line]
        return subprocess.run(words, input=input, stdout=subprocess.PIPE, text=True, check=True, timeout=60).stdout

    def socket(self, host, address=None, kind=socket.SOCK_DGRAM, family=None, protocol=0):
        family = family or (socket.AF_INET6 if ":" in address[0] else socket.AF_INET)
        home, there = os.open("/proc/thread-self/ns/net", 0), os.open(f"/run/netns/{self.name}-{host}", 0)
        try:
            assert libc.setns(there, 0) == 0
            self.sockets.append(made := socket.socket(family, kind, protocol))
            made.settimeout(2)
            if family != socket.AF_PACKET:
                made.setsockopt(*FREEBIND[family], 1)
                made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if address:
                made.bind(address)
            return made
        finally:
            libc.setns(home, 0)
            os.close(home)
            os.close(there)
