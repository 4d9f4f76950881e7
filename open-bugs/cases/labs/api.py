"""A real lab with the daemons of the HTTP API, SNMP, BGP and blackholes."""

import contextlib
import http.client
import json
import os
import re
import socket
import subprocess
import time
from pathlib import Path

from labs.common import BIN, libc

NAME = f"api{os.getpid() % 1000000}"
FOLDER = f"/run/keel-lab/{NAME}"


class Lab:
    def __init__(self, *settings, nodes=3, options=()):
        self.nodes, self.options = nodes, ["--nodes", nodes, *options]
        for setting in ("flows.max=200000", *settings):
            self.options += ["--set", setting]

    def __enter__(self):
        self.sockets, self.children, self.is_over = [], [], False
        try:
            done = self.do("up", *self.options)
            assert done.returncode == 0, done.stderr
        except BaseException:
            self.do("down")
            raise
        return self

    def __exit__(self, *_):
        self.is_over = True
        for child in self.children:
            child.kill()
            child.wait()
        for made in self.sockets:
            made.close()
        self.do("down")

    def do(self, verb, *args):
        return subprocess.run([f"{BIN}/keel-lab", verb, "--name", NAME, *map(str, args)], capture_output=True, text=True)

    def words(self, *args, config="n0.toml"):
        return ["ip", "netns", "exec", f"{NAME}-admin", f"{BIN}/keel", "--config", f"{FOLDER}/{config}", *map(str, args)]

    def keel(self, *args, timeout=150, **where):
        done = subprocess.run(self.words(*args, **where), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout)
        done.said = (done.stdout + done.stderr).strip()
        return done

    def must(self, *args, **where):
        done = self.keel(*args, **where)
        assert done.returncode == 0, f"keel {args}: {done.said}"
        return done.stdout

    def spawn(self, words, log):
        with open(f"{FOLDER}/{log}.log", "a") as file:
            child = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=file, stderr=subprocess.STDOUT)
        self.children.append(child)
        return child

    def status(self, **where):
        return json.loads(self.keel("status", "--json", **where).stdout)

    def read(self, name):
        return Path(f"{FOLDER}/{name}").read_text()

    def write(self, name, text):
        with open(f"{FOLDER}/{name}.new", "w") as new:
            new.write(text)
        os.rename(f"{FOLDER}/{name}.new", f"{FOLDER}/{name}")
        return f"{FOLDER}/{name}"

    def apply(self, edit, *options):
        """Edits what `keel policy show` prints, and applies that."""
        return self.keel("apply", self.write("policy.toml", edit(self.must("policy", "show"))), "--yes", *options)

    def restart(self, node):
        self.do("stop", node).check_returncode()
        self.do("start", node).check_returncode()
        self.settle()

    def settle(self, seconds=60, serving=None, **where):
        end, calm, now = time.time() + seconds, 0, None
        while calm < 3:
            assert time.time() < end, f"the cluster does not settle: {self.keel('status', **where).said}"
            with contextlib.suppress(ValueError):
                now = self.status(**where)
            is_calm = now and sum(node["state"] == "serving" for node in now["nodes"]) == (serving or self.nodes)
            calm = calm + 1 if is_calm and not now["shards_unprotected"] + now["shards_moving"] + now["shards_stalled"] else 0
            time.sleep(0.25)

    def run(self, host, line, input=None, check=True):
        words = ["ip", "netns", "exec", f"{NAME}-{host}", "sh", "-ec", line]
        return subprocess.run(words, input=input, stdout=subprocess.PIPE, text=True, check=check, timeout=60).stdout

    def socket(self, host, address=None, kind=socket.SOCK_DGRAM, family=socket.AF_INET):
        home, there = os.open("/proc/thread-self/ns/net", 0), os.open(f"/run/netns/{NAME}-{host}", 0)
        try:
            assert libc.setns(there, 0) == 0
            self.sockets.append(made := socket.socket(family, kind))
            made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            made.settimeout(3)
            if address:
                made.bind(address)
            return made
        finally:
            libc.setns(home, 0)
            os.close(home)
            os.close(there)

    # Blackholes

    def turn_on_blackholes(self, hold_s=600):
        """As docs/features/floods.md says: a BIRD beside each node, and the section in each node's file."""
        for node in range(self.nodes):
            at = f"{FOLDER}/holes{node}"
            self.write(f"holes{node}.conf", f'router id 192.0.2.99;\nprotocol static {{\nipv4;\ninclude "{at}.route[s]";\n}}\n')
            self.spawn(["ip", "netns", "exec", f"{NAME}-n{node}", "bird", "-f", "-c", f"{at}.conf", "-s", f"{at}.socket"], f"holes{node}")
            section = f'\n[floods.blackhole]\npps = 500\nhold_s = {hold_s}\nroutes_file = "{at}.routes"\nbird_socket = "{at}.socket"\n'
            self.write(f"n{node}.toml", self.read(f"n{node}.toml") + section)
            self.restart(node)

    def blackholes(self, node=0):
        """What that node's BIRD has."""
        words = ["birdc", "-s", f"{FOLDER}/holes{node}.socket", "show route where (65535,666) ~ bgp_community"]
        return set(re.findall(r"(?m)^([\d.]+)/32", subprocess.run(words, capture_output=True, text=True).stdout))

    def flood(self, addresses, until, seconds=15):
        """Sends each address about 2,000 datagrams a second, to a closed port. Returns whether `until()` came true in time."""
        with self.socket("outside", ("198.19.0.66", 0)) as far:
            end = time.time() + seconds
            while time.time() < end:
                for _ in range(25):
                    for address in list(addresses) * 20:
                        far.sendto(b"flood", (address, 9))
                    time.sleep(0.01)
                if until():
                    return True
        return False

    # The API

    def api(self, port=8080, config="n0.toml"):
        """Starts a server, and returns a function that sends it a request with a token for all roles."""
        if not hasattr(self, "token"):
            self.token = self.must(
                "api-token", "portal", "--roles", "monitor,support,trace,provision", "--tokens", f"{FOLDER}/tokens.toml"
            ).strip()
        child = self.spawn(
            self.words("api", "--listen", f"127.0.0.1:{port}", "--tokens", f"{FOLDER}/tokens.toml", config=config), f"api{port}"
        )

        def ask(method, path, body=None, token=self.token, timeout=200):
            connection = http.client.HTTPConnection("127.0.0.1", port)
            with self.socket("admin", kind=socket.SOCK_STREAM) as connection.sock:
                connection.sock.settimeout(timeout)
                connection.sock.connect(("127.0.0.1", port))
                connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {token}"})
                response = connection.getresponse()
                return response.status, json.loads(response.read() or "null")

        wait(lambda: "Serving" in self.read(f"api{port}.log"), 10, "the API")
        ask.child = child
        return ask

    # SNMP


def comes_true(is_done, seconds):
    end = time.time() + seconds
    while not is_done():
        if time.time() > end:
            return False
        time.sleep(0.1)
    return True


def wait(is_done, seconds, what):
    assert comes_true(is_done, seconds), f"waited {seconds} s for {what}"
