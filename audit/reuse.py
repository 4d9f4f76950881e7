#!/usr/bin/env python3
"""Linux's own TCP on ports that are used again at once, over paths that lose, delay and copy segments. It needs root.

    client - bad path - [lab: inside, Keel, outside] - bad path - server

Each client has one port, and makes one connection after another: with Fast Open or without, ended by FIN, by RST or by both
ends' forgetting. One that has no whole answer in 30 s has hung, and its segments are printed. Linux hangs some by
itself, as --control shows, when a late copy leaves its ends with different connections. Those do not fail the run. The paths are a relay between
tun devices, since netem cannot send a copy seconds after the original. KEEL_BIN names another folder of programs.
"""
import argparse, collections, fcntl, heapq, itertools, json, multiprocessing, os, random, select, socket, struct, subprocess, sys, threading, time

sys.dont_write_bytecode = True
from lab import BIN, enter

NAME, PORT, PATIENCE_S = f"reuse{os.getpid()}", 7000, 30
NETWORKS = {"inside": "100.64.0.0/10", "outside": "198.19.0.0/16"}
TUNSETIFF, TUN_WITHOUT_HEADER, TCP_REPAIR, TCP_FASTOPEN_CONNECT, SYN = 0x400454CA, 0x1001, 19, 30, 2
# A retransmission comes every second, so that only a wrong verdict lasts for PATIENCE_S.
SYSCTLS = {"fastopen": 3, "fastopen_blackhole_timeout_sec": 0, "rto_max_ms": 1000, "syn_linear_timeouts": 100, "syn_retries": 100,
           "synack_retries": 60, "retries2": 60, "max_tw_buckets": 0, "no_metrics_save": 1}


def shell(host, line):
    subprocess.run(["ip", "netns", "exec", f"{NAME}-{host}", "sh", "-ec", line], check=True)


def lab(verb, *words):
    return subprocess.run([f"{BIN}/keel-lab", verb, "--name", NAME, *map(str, words)], stdout=subprocess.PIPE, text=True, check=True).stdout


def tun(host, setup):
    enter(f"{NAME}-{host}")
    fcntl.ioctl(device := os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), TUNSETIFF, struct.pack("16sH", b"path", TUN_WITHOUT_HEADER))
    shell(host, f"ip link set lo up; ip link set path up txqueuelen 10000; {setup}")
    return device


def lay_paths(options):
    """Returns where each device's packets go, and the two devices that face Keel."""
    ends, edges = [], []
    for side, network in NETWORKS.items():
        subprocess.run(["ip", "netns", "add", f"{NAME}-{side}-end"], check=True)
        sysctls = {**SYSCTLS, "syncookies": 2 if options.cookies else 1}
        ends.append(tun(f"{side}-end", f"ip route add local {network} dev lo; ip route add default dev path; "
                        + "; ".join(f"echo {value} > /proc/sys/net/ipv4/tcp_{key}" for key, value in sysctls.items())))
        if not options.control:
            edges.append(tun(side, f"ip route replace default via 169.254.0.1; ip route del local {network} dev lo; "
                                   f"ip route add {network} dev path; echo 1 > /proc/sys/net/ipv4/ip_forward"))
    pairs = [ends] if options.control else list(zip(ends, edges))
    return {one: other for pair in pairs for one, other in (pair, pair[::-1])}, edges


def relay(options, routes, edges, traces):
    """Each client has a server address of its own, by which its segments are traced on both sides of a NAT."""
    dice, queue, order, log = random.Random(options.seed), [], itertools.count(), collections.defaultdict(lambda: collections.deque(maxlen=1500))

    def delays(packet):
        late = [dice.uniform(0, 4) for _ in range(3) if dice.random() < (options.late if packet[33] & SYN else options.late / 10)]
        prompt = [dice.uniform(0, 0.5) if dice.random() < 0.2 else 0.002] * (1 + (dice.random() < 0.02))
        return [delay for delay in prompt + late if dice.random() > options.loss]

    def note(device, verb, packet):
        if device in edges:
            sequence, acknowledged, offset, flags = struct.unpack("!IIBB", packet[24:34])
            log[next(packet[at + 3] for at in (12, 16) if packet[at:at + 2] == bytes([198, 19]))].append(
                (time.time(), verb, list(NETWORKS)[edges.index(device)], flags, sequence, acknowledged, len(packet) - 20 - offset // 4))

    while True:
        for device in select.select([*routes, traces], [], [], max(0, queue[0][0] - time.time()) if queue else 1)[0]:
            if device is traces:
                traces.send(list(log[traces.recv()]))
            elif (packet := os.read(device, 2000))[0] == 0x45 and packet[9] == socket.IPPROTO_TCP:
                note(device, "passed to", packet)
                # Without Keel between them, one relay stands for both paths.
                for delay in [one + two for one in delays(packet) for two in (delays(packet) if options.control else [0])]:
                    heapq.heappush(queue, (time.time() + delay, next(order), routes[device], packet))
        while queue and queue[0][0] <= time.time():
            _, _, device, packet = heapq.heappop(queue)
            note(device, "came from", packet)
            os.write(device, packet)


def receive(end, count):
    data = b""
    while len(data) < count:
        if not (more := end.recv(count - len(data))):
            raise ConnectionAbortedError
        data += more
    return data


def finish(end, how):
    if how == "forget":
        end.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    elif how == "reset":
        end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    end.close()


class Exchange:
    by_number, numbers = {}, itertools.count()

    def __init__(self, dice):
        self.number, self.is_over = next(self.numbers), threading.Event()
        self.request, self.answer = (dice.randbytes(dice.choice([20, 20, 4000])) for _ in range(2))
        self.is_fast, self.pause, self.ending = dice.random() < 0.5, dice.choice([0, 0, 0, 2]), dice.choice(["close", "half", "reset", "forget"])
        self.by_number[self.number] = self

    def ask(self, client, server):
        client.setsockopt(socket.IPPROTO_TCP, TCP_FASTOPEN_CONNECT, self.is_fast)
        client.connect(server)
        client.sendall(struct.pack("I", self.number) + self.request)
        if self.ending == "half":
            # Before the handshake is complete, that would abort it.
            while client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == b"\2" and time.time() < self.deadline:
                time.sleep(0.02)
            client.shutdown(socket.SHUT_WR)
        return "answered" if receive(client, len(self.answer)) == self.answer else "wrong bytes"

    @classmethod
    def serve(cls, server):
        with server:
            try:
                server.settimeout(2 * PATIENCE_S)
                if not (self := cls.by_number.get(*struct.unpack("I", receive(server, 4)))):
                    return
                receive(server, len(self.request)), time.sleep(self.pause), server.sendall(self.answer)
                # It is closed only later, since Linux soon gives up on what a closed socket has left to send.
                if self.ending == "half":
                    server.shutdown(socket.SHUT_WR)
                self.is_over.wait(2 * PATIENCE_S), finish(server, self.ending if self.ending == "forget" else "close")
            except OSError:
                pass


def converse(options, number, end_at, outcomes, report):
    dice, ends = random.Random(f"{options.seed} {number}"), [f"100.64.1.{number}", f"198.19.1.{number}"]
    own, other = ends[::-1] if options.inbound else ends
    while time.time() < end_at:
        exchange, client = Exchange(dice), socket.socket()
        exchange.deadline = time.time() + PATIENCE_S
        try:
            client.bind((own, 5000))
        except OSError:
            client.close(), time.sleep(0.02)
            continue
        try:
            client.settimeout(PATIENCE_S)
            outcome = exchange.ask(client, (other, PORT))
        except TimeoutError:
            outcome = "hung"
        except OSError:
            outcome = "reset"
        if outcome == "hung":
            return outcomes.append(report(number, exchange))
        outcomes.append(outcome)
        exchange.is_over.set(), finish(client, exchange.ending)


def is_hindered(trace):
    """Whether Keel was dropping segments when the late copies were long gone, and the ends held the same connection."""
    came, passed = ({tuple(rest) for at, verb, *rest in trace if verb == sought and since < time.time() - at < PATIENCE_S / 2}
                    for sought, since in [("came from", 1), ("passed to", 0)])
    inside, outside = ([segment for side, *segment in came if side == sought] for sought in NETWORKS)
    agree = any(abs(one[1] - other[2]) < 9000 and (abs(one[2] - other[1]) < 9000 or not one[2])
                for ones, others in [(inside, outside), (outside, inside)] for one in ones for other in others)
    return bool({it[1:] for it in came} - {it[1:] for it in passed}) and (agree or not inside or not outside)


def run(options):
    routes, edges = lay_paths(options)
    (traces, theirs), lock, outcomes = multiprocessing.Pipe(), threading.Lock(), []
    multiprocessing.get_context("fork").Process(target=relay, args=(options, routes, edges, theirs), daemon=True).start()
    clients, servers = ("outside", "inside") if options.inbound else NETWORKS
    enter(f"{NAME}-{servers}-end")
    listener = socket.create_server(("", PORT), backlog=1000)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 1000)

    def start(work, *words):
        (thread := threading.Thread(target=work, args=words, daemon=True)).start()
        return thread

    def accept():
        while True:
            start(Exchange.serve, listener.accept()[0])

    def report(number, exchange):
        with lock:
            traces.send(number)
            trace = traces.recv()
            outcome = "hung" if is_hindered(trace) else "hung by itself"
            print(f"client {number} {outcome}: fast open {exchange.is_fast}, ending {exchange.ending}")
            for at, verb, side, flags, sequence, acknowledged, length in trace:
                names = "".join(name for bit, name in enumerate("FSRPA") if flags >> bit & 1)
                print(f"  {at - exchange.deadline + PATIENCE_S:8.3f} {verb} {side:7} {names:3} {sequence:10} {acknowledged:10} +{length}")
            for host in NETWORKS:
                sys.stdout.flush(), shell(f"{host}-end", f"ss -Htan '( src 198.19.1.{number} or dst 198.19.1.{number} )'")
            return outcome

    start(accept)
    enter(f"{NAME}-{clients}-end")
    threads = [start(converse, options, number, time.time() + options.seconds, outcomes, report) for number in range(1, 1 + options.clients)]
    for fault in [] if options.control else [("kill", 1), ("restart", 1), ("kill", 2)]:
        time.sleep(options.seconds / 4), lab(*fault)
    for thread in threads:
        thread.join()
    for host in clients, servers:
        sys.stdout.flush(), shell(f"{host}-end", "nstat -as TcpExtTCPFastOpenPassive TcpExtSyncookiesRecv | tail -n+2")
    print(json.dumps(collections.Counter(outcomes)))
    return "answered" in outcomes and not {"hung", "wrong bytes"} & set(outcomes)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for flag, text in [("control", "without Keel"), ("inbound", "the clients are outside, and nothing is translated"), ("cookies", "the server always uses SYN cookies")]:
        parser.add_argument(f"--{flag}", action="store_true", help=text)
    for name, default in [("seconds", 60), ("clients", 250), ("seed", 1), ("loss", 0.07), ("late", 0.3)]:
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    settings = ["flows.max=200000", *["nat.enabled=false", 'firewall.rules=[{action="accept"}]'] * options.inbound]
    try:
        if not options.control:
            lab("up", "--nodes", 4, *(f"--set={setting}" for setting in settings))
        return run(options)
    finally:
        for side in NETWORKS:
            subprocess.run(["ip", "netns", "delete", f"{NAME}-{side}-end"])
        if not options.control:
            lab("down")


sys.exit(not main())
