"""A real lab, hand-made packets of NAT44, VRFs, DS-Lite, NAT64 and IPv6 that each carry a tag, and a record of them."""

import collections
import ctypes
import gc
import heapq
import itertools
import json
import os
import random
import select
import socket
import struct
import subprocess
import threading
import time
import tomllib
import traceback

from labs.common import BIN, packed

FIN, SYN, RST, ACK = 1, 2, 4, 16
ICMP, TCP, UDP = 1, 6, 17
INSIDE, OUTSIDE = 0, 1
MARK, REALMS = b"\0\0\xc0\xde", (300, 301)
libc, now = ctypes.CDLL(None), time.time
gc.disable()  # Its pauses would be the hosts' own.

# The place is "inside", "outside", a VRF's number, or the address of a softwire's router.
End = collections.namedtuple("End", "place address port")
Heard = collections.namedtuple("Heard", "at source destination is_intact")


AFTR = packed("2001:db8:af::1")


def inline(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {inline(part)}" for key, part in value.items()) + " }"
    return f"[{', '.join(map(inline, value))}]" if isinstance(value, list) else json.dumps(value)


class Lab:
    def __init__(self, *settings, nodes=4, options=(), realms=False):
        self.name = f"{os.environ.get('LAB_NAME', 'realms')}{os.getpid()}"
        self.nodes, self.traffic, self.realms = list(range(nodes)), None, REALMS if realms else ()
        self.folder = f"/run/keel-lab/{self.name}"
        settings = ["flows.max=200000", *["wire.inside.realms=true"] * realms, *settings]
        self.options = ["--nodes", nodes, *options, *(word for it in settings for word in ("--set", it))]

    def __enter__(self):
        try:
            done = self.do("up", *self.options)
            assert done.returncode == 0, done.stderr
            if "--ipv6" in self.options:
                route = " ".join(self.run("irouter", "ip -6 route show 2001:db8:100::/40").split()[:3])
                self.run("irouter", f"ip -6 route add {route} table 99; ip -6 rule add iif overlay table 99; ip -6 route delete {route}")
            if self.realms:
                self.add_realms()
            self.traffic = Traffic(self)
        except BaseException:
            self.do("down")
            raise
        return self

    def __exit__(self, *_):
        self.traffic.close()
        self.do("down")

    def do(self, verb, *args):
        words = [f"{BIN}/keel-lab", verb, "--name", self.name, *map(str, args)]
        return subprocess.run(words, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=150)

    def keel(self, *args):
        return self.do("keel", "--", *args)

    def status(self):
        return json.loads(self.keel("status", "--json").stdout)

    def counters(self):
        total = collections.Counter()
        for node in self.status()["nodes"]:
            total.update(node.get("counters") or {})
        return total

    def apply(self, changes, *options):
        """Changes such keys of the policy in force as `flows.max`."""
        text = self.keel("policy", "show").stdout
        sections = tomllib.loads(text)
        for name, value in changes.items():
            section, key = name.split(".")
            sections.setdefault(section, {})[key] = value
        with open(f"{self.folder}/policy.toml", "w") as file:
            file.writelines(f"{name} = {inline(section)}\n" for name, section in sections.items())
        return self.keel("apply", file.name, "--yes", *options)

    def run(self, host, line, input=None):
        words = ["nsenter", f"--net=/run/netns/{self.name}-{host}", "sh", "-ec", line]
        return subprocess.run(words, input=input, stdout=subprocess.PIPE, text=True, check=True, timeout=60).stdout

    def add_realms(self):
        """As docs/features/vrfs.md says. Each has a link of its own to the inside host."""
        bird = ""
        for realm, link in zip(REALMS, ("169.254.30", "169.254.31"), strict=False):
            self.run(
                "irouter",
                f"""
                ip link add realm{realm} address $(ip -brief link show overlay | awk '{{print $3}}') up \
                    type vxlan id {realm} local 198.51.100.1 dstport 4789 nolearning
                ethtool -K realm{realm} tx off
                ip address add {link}.1/25 dev realm{realm}
                ip link add host{realm} address 02:00:00:00:00:01 up type veth peer name uplink{realm} netns {self.name}-inside
                ip neighbour add 169.254.9.2 lladdr 02:00:00:00:00:02 dev host{realm}
                ip -n {self.name}-inside link set uplink{realm} address 02:00:00:00:00:02 up
                ip route add 100.64.0.0/10 via 169.254.9.2 dev host{realm} onlink table {realm}
                ip rule add iif realm{realm} table {realm}
                ip rule add iif host{realm} table {realm}
                ip route add blackhole default metric 1000 table {realm}""",
            )
            table = f"table realm{realm};"
            bird += f"ipv4 {table}\n"
            bird += f"protocol kernel {{ kernel table {realm}; merge paths; ipv4 {{ {table} export where dest != RTD_UNREACHABLE; }}; }}\n"
            for last in (10 + node for node in self.nodes):
                hop, mac = f"{link}.{last}", f"02:6b:cb:00:71:{last:02x}"
                self.run("irouter", f"ip neighbour add {hop} lladdr {mac} dev realm{realm}")
                self.run("irouter", f"bridge fdb add {mac} dev realm{realm} dst 198.51.100.{last}")
                route = f"route 0.0.0.0/0 via 203.0.113.{last} bfd;"
                bird += f"protocol static {{ ipv4 {{ {table} import filter {{ gw = {hop}; accept; }}; }}; {route} }}\n"
        with open(f"{self.folder}/irouter.conf", "a") as file:
            file.write(f"\n{bird}")
        assert "Reconfigur" in self.run("irouter", f"birdc -s {self.folder}/irouter.socket configure")
        done = self.apply({"subscribers.realms": [{"id": realm, "prefixes": ["100.64.0.0/10"]} for realm in REALMS]})
        assert done.returncode == 0, done.stderr

    def socket(self, host, *how):
        home, there = os.open("/proc/thread-self/ns/net", 0), os.open(f"/run/netns/{self.name}-{host}", 0)
        try:
            assert libc.setns(there, 0) == 0
            return socket.socket(*how)
        finally:
            libc.setns(home, 0)
            os.close(home)
            os.close(there)


def checksum(data):
    return -int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF


def in_ip(ends, protocol, body):
    if len(ends) == 32:
        return struct.pack("!IHBB", 6 << 28, len(body), protocol, 64) + ends + body
    head = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(body), 0, 0x4000, 64, protocol)
    return head + struct.pack("!H", checksum(head + ends)) + ends + body


class Traffic:
    """Plays all hosts in a thread. A *story* is a generator that yields how long to wait."""

    def __init__(self, lab):
        self.taps, self.places, self.sent, self.stalls = {}, {}, [None], []
        self.heard, self.twice, self.refused, self.resets = {}, [], {}, []
        self.heap, self.new, self.order, self.is_over, self.error = [], [], itertools.count(), False, None
        for host in ("inside", "outside"):
            lab.run(
                host,
                "nft -f -",
                "table inet quiet {\nchain c {\ntype filter hook prerouting priority -500;\n"
                "ip daddr { 100.70.0.0/15, 198.19.77.0/24 } drop\nip6 daddr { 2001:db8:170::/44, 2001:db8:f00:77::/64 } drop\n}\n}\n",
            )
        for place in ("inside", "outside", *lab.realms):
            host, suffix = "outside" if place == "outside" else "inside", place if place in REALMS else ""
            router = lab.run(f"{host[0]}router", f"ip -br link show host{suffix}").split()[2]
            tap = lab.socket(host, socket.AF_PACKET, socket.SOCK_RAW, 0)
            tap.setsockopt(263, 23, 1)  # PACKET_IGNORE_OUTGOING
            tap.setsockopt(socket.SOL_SOCKET, 33, 32 << 20)  # SO_RCVBUFFORCE
            tap.bind((f"uplink{suffix}", 3))
            tap.setblocking(False)
            self.taps[place], self.places[tap] = (tap, bytes.fromhex(router.replace(":", "")) + tap.getsockname()[4]), place
        self.thread = threading.Thread(target=self.loop, daemon=True)
        self.thread.start()

    def close(self):
        self.is_over = True
        self.thread.join()
        for tap in self.places:
            tap.close()

    def start(self, story):
        self.new.append(story)

    def finish(self, stories):
        """Plays them side by side, and returns what each returns."""
        results = {}

        def keep(at, story):
            results[at] = yield from story

        stories = [self.start(keep(at, story)) for at, story in enumerate(stories)]
        while len(results) < len(stories):
            assert self.thread.is_alive(), repr(self.error)
            time.sleep(0.02)
        return [results[at] for at in range(len(stories))]

    def loop(self):
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -10)  # Hosts have CPUs of their own.
        last = began = now()
        try:
            while not self.is_over and last < began + 900:
                is_due = self.heap and self.heap[0][0] <= now()
                for tap in select.select(list(self.places), [], [], 0 if is_due else 0.001)[0]:
                    self.read(tap)
                if now() - last > 0.05:
                    self.stalls.append((last, now()))
                last = now()
                new, self.new = self.new, []
                for story in new:
                    heapq.heappush(self.heap, (last, next(self.order), story))
                for _ in range(100):
                    if not self.heap or self.heap[0][0] > last:
                        break
                    story = heapq.heappop(self.heap)[2]
                    if (wait := next(story, None)) is not None:
                        heapq.heappush(self.heap, (now() + wait, next(self.order), story))
        except Exception as error:
            self.error = error
            traceback.print_exc()

    def read(self, tap):
        for _ in range(500):
            try:
                self.note(self.places[tap], tap.recv(10000)[14:])
            except BlockingIOError:
                return

    def note(self, place, packet):
        if packet[0] >> 4 == 6:
            protocol, ends, body = packet[6], (packet[8:24], packet[24:40]), packet[40:]
        else:
            protocol, ends, body = packet[9], (packet[12:16], packet[16:20]), packet[20 : int.from_bytes(packet[2:4], "big")]
        if protocol == 4:
            return self.note(ends[1], body)
        if protocol not in (ICMP, 58, TCP, UDP) or len(body) < 16:
            return
        at, ports = 24 if protocol == TCP else 8, struct.unpack_from("!HH", body)
        if protocol in (ICMP, 58):
            identifier = int.from_bytes(body[4:6], "big")
            ports = (identifier, 0) if body[0] in (8, 128) else (0, identifier)
            if body[0] not in (0, 8, 128, 129):
                if (at := body.rfind(MARK)) > 0:
                    self.refused[int.from_bytes(body[at + 4 : at + 8], "big")] = body[0], body[1]
                return
        source, destination = End(place, ends[0], ports[0]), End(place, ends[1], ports[1])
        if body[at : at + 4] == MARK:
            tag = int.from_bytes(body[at + 4 : at + 8], "big")
            pseudo = b"" if protocol == ICMP else ends[0] + ends[1] + struct.pack("!HH", protocol, len(body))
            self.twice += [tag] * (tag in self.heard)
            self.heard[tag] = Heard(now(), source, destination, not checksum(pseudo + body))
        elif protocol == TCP and body[13] & RST:
            self.resets.append(Heard(now(), source, destination, True))

    def send(self, protocol, source, destination, seq=0, ack=0, flags=0, size=0):
        """Returns the packet's tag. A segment has it as its timestamp. A ping from port 0 is an answer."""
        tag, ends, place = len(self.sent), source.address + destination.address, source.place
        mark, ports = MARK + tag.to_bytes(4, "big") + bytes(size), struct.pack("!HH", source.port, destination.port)
        if protocol == UDP:
            body, at = ports + struct.pack("!HH", 16 + size, 0) + mark, 6
        elif protocol == TCP:
            body, at = ports + struct.pack("!IIBBHHHI", seq % 2**32, ack % 2**32, 0x80, flags, 64000, 0, 0, 0x0101080A) + mark, 16
        else:
            protocol, kinds = (58, (129, 128)) if len(ends) == 32 else (ICMP, (0, 8))
            body, at = struct.pack("!BBHHH", kinds[source.port > 0], 0, 0, source.port or destination.port, 1) + mark, 2
        pseudo = b"" if protocol == ICMP else ends + struct.pack("!HH", protocol, len(body))
        packet = in_ip(ends, protocol, body[:at] + struct.pack("!H", checksum(pseudo + body) or 0xFFFF) + body[at + 2 :])
        if isinstance(place, bytes):
            place, packet = "inside", in_ip(place + AFTR, 4, packet)
        tap, macs = self.taps[place]
        self.sent.append(now())
        tap.send(macs + (b"\x08\0" if packet[0] == 0x45 else b"\x86\xdd") + packet)
        return tag


def host_of(kind, subscriber, port):
    """The `kind` is ipv4, ipv6, nat64, ds-lite or a VRF's number."""
    prefix = f"2001:db8:17{subscriber >> 8:x}:{subscriber & 255:x}00::"
    if kind in ("ipv6", "nat64"):
        return End("inside", packed(prefix + "2"), port)
    if kind == "ds-lite":
        return End(packed(prefix + "b4"), packed("192.168.1.2"), port)
    return End("inside" if kind == "ipv4" else kind, packed(f"100.70.{subscriber % 250}.{1 + subscriber // 250}"), port)


class Flow:
    numbers = itertools.count()

    def __init__(self, lab, protocol=UDP, kind="ipv4", subscriber=None, port=None, remote_port=None):
        number = next(self.numbers)
        self.traffic, self.protocol, self.kind = lab.traffic, protocol, kind
        self.subscriber = number % 48 if subscriber is None else subscriber
        server = f"2001:db8:f00:77::{2 + number % 97}" if kind == "ipv6" else f"198.19.77.{2 + number % 97}"
        self.inside = host_of(kind, self.subscriber, port or 2000 + number % 60000)
        self.remote = End("outside", packed(server), 0 if protocol == ICMP else remote_port or 5000 + number % 9973)
        self.called = self.remote._replace(address=packed("2001:db8:64::" + server)) if kind == "nat64" else self.remote
        self.next, self.external, self.last, self.packets = [random.getrandbits(32), random.getrandbits(32)], None, None, []

    def send(self, side, flags=ACK, size=0, seq=None, ack=None):
        ends = (self.inside, self.called) if side == INSIDE else (self.remote, self.external)
        seq, ack = self.next[side] if seq is None else seq, self.next[1 - side] if ack is None else ack
        tag = self.traffic.send(self.protocol, *ends, seq, ack if flags & ACK else 0, flags, size)
        self.packets.append((tag, side, flags, self.external))
        return tag

    def passes(self, side, *how, tries=1, wait=0.25, **more):
        """A story, which returns whether the packet came out on the other side."""
        for _ in range(tries):
            tag, end, pause = self.send(side, *how, **more), now() + wait, 0.005
            while tag not in self.traffic.heard and now() < end:
                yield pause
                pause = min(2 * pause, 0.08)
            if tag in self.traffic.heard:
                self.last = self.traffic.sent[tag]
                if side == INSIDE:
                    self.external = self.traffic.heard[tag].source
                return True
        return False

    def open(self, tries=1):
        """A story: a whole handshake, or a datagram and its answer."""
        if self.protocol != TCP:
            return (yield from self.passes(INSIDE, tries=tries)) and (yield from self.passes(OUTSIDE, tries=tries))
        for side, flags in ((INSIDE, SYN), (OUTSIDE, SYN | ACK), (INSIDE, ACK)):
            if not (yield from self.passes(side, flags, tries=tries)):
                return False
            self.next[side] += bool(flags & SYN)
        return True

    def close(self):
        for side, flags in ((INSIDE, FIN | ACK), (OUTSIDE, FIN | ACK), (INSIDE, ACK)):
            if not (yield from self.passes(side, flags)):
                return False
            self.next[side] += flags & FIN
        return True


def after(seconds, story):
    yield seconds
    return (yield from story)
