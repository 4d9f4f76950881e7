"""What subscribers and their callers do with real sockets, for `run-uses`. Each use returns whether it was served."""
import contextlib
import ftplib
import random
import select
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from lab import Lab, enter

ECHO, REJECTED, PATIENCE_S = 7000, 7023, 45
PCP, PAGE = ("192.0.0.9", 5351), b"".join(b"%d\n" % line for line in range(2000))
HOSTS, RATIO, RANGE_PORTS = range(1, 128), 32, 8
USES: dict[str, tuple[str, Callable[[Lab], bool]]] = {}
CHECKS = {
    "served": "When all is well, every use is served",
    "lasts": "A connection that has carried data goes on, with the same bytes",
    "who": "`keel who` names the subscriber",
    "layout": "A new flow has a port that a layout in force gives its subscriber",
    "one to one": "1:1 NAT changes the address to its pair, and no port",
    "range": "A range of forwarded ports leads to the same place in the subscriber's range",
    "reject": "A rejected connection never opens",
    "ftp": "A control connection goes on, and each active transfer on it brings the whole file",
    "tftp": "A transfer of TFTP brings the whole file",
    "lease": "A mapping of PCP that was granted keeps its port, and leads to its subscriber",
}


def policy(ports: int, is_wrong: bool) -> dict:
    """The wrong one is for the selftest. It breaks what the uses expect."""
    layout = {"inside": "100.64.0.0/25", "external": "198.18.8.0/30", "ports": ports, "first_port": 512 if is_wrong else 1024}
    members = {"name": "fixed", "prefixes": ["100.64.0.0/25"], "pool": "fixed"}
    pairs = [{"external": f"198.18.9.{host ^ is_wrong}", "inside": f"100.64.1.{host}"} for host in range(4)]
    forward = {"protocol": "tcp", "external": "198.18.8.0:300", "inside": f"100.64.0.1:{ECHO + is_wrong}", "ports": RANGE_PORTS}
    return {
        "nat.pools": [{"name": "fixed", "addresses": ["198.18.8.0/30"]}, {"name": "static", "addresses": ["198.18.9.0/30"]}],
        "subscribers.classes": [members | {"block_limit": 0, "deterministic": [layout]}],
        "nat.gateways": ["ftp", "tftp"],
        "pcp.address": PCP[0],
        "pcp.max_lifetime_s": 1 if is_wrong else 600,
        "nat.one_to_one": pairs,
        "nat.forwards": [forward],
        "firewall.rules": [{"action": "reject", "destination_ports": str(REJECTED + is_wrong)}],
    }


def use(side: str) -> Callable:
    def register(play: Callable[[Lab], bool]) -> Callable[[Lab], bool]:
        USES[play.__name__] = side, play
        return play
    return register


def check(lab: Lab, name: str, holds: bool, **facts: object) -> None:
    lab.note("check", time.time(), name=name, holds=bool(holds), facts=facts)


def serve_echoes(lab: Lab, side: str) -> None:
    """Tells each caller both ends as they are here, and then echoes."""
    enter(f"{lab.name}-{side}")
    listeners = [socket.create_server(("", port), backlog=200) for port in (*range(ECHO, ECHO + RANGE_PORTS + 1), REJECTED)]
    callers: set[socket.socket] = set()
    while not lab.is_over.is_set():
        for ready in select.select([*listeners, *callers], [], [], 0.2)[0]:
            with contextlib.suppress(OSError):
                if ready in listeners:
                    caller, far = ready.accept()
                    caller.sendall("{} {} {} {}\n".format(*far, *caller.getsockname()).encode())
                    callers.add(caller)
                    continue
                callers.remove(ready)
                if data := ready.recv(4096):
                    ready.sendall(data)
                    callers.add(ready)


def serve_files(lab: Lab, is_wrong: bool) -> None:
    (root := Path(lab.record, "served")).mkdir()
    (root / "page").write_bytes(PAGE[is_wrong:])
    settings = f"listen=YES anonymous_enable=YES seccomp_sandbox=NO anon_root={root} secure_chroot_dir={root}"
    (config := Path(lab.record, "vsftpd.conf")).write_text("\n".join(settings.split()))
    for words in (["vsftpd", config], ["in.tftpd", "--foreground", "--ipv4", "--secure", root]):
        lab.spawn("nsenter", f"--net=/run/netns/{lab.name}-outside", *words)


@contextlib.contextmanager
def call(lab: Lab, source: str, to: tuple[str, int], patience_s: int = 3) -> Iterator[tuple[int, tuple[str, int], tuple[str, int]]]:
    """Yields the caller's port, and the caller and the callee as the callee sees them. The connection must then last a while."""
    with socket.create_connection(to, patience_s, (source, 0)) as connection, connection.makefile("rb") as stream:
        words = stream.readline().decode().split()
        if not words:
            raise ConnectionAbortedError
        yield connection.getsockname()[1], (words[0], int(words[1])), (words[2], int(words[3]))
        connection.settimeout(PATIENCE_S)
        for _ in range(random.randrange(20)):
            data = random.randbytes(1000)
            try:
                connection.sendall(data)
                echo = stream.read(len(data))
            except OSError as error:
                echo = repr(error)
            check(lab, "lasts", echo == data, source=source, to=to, got=repr(echo[:40]))
            if echo != data:
                break
            time.sleep(random.uniform(0, 0.2))


def server() -> str:
    return f"198.19.200.{random.randint(1, 250)}"


def saw(lab: Lab, subscriber: str, external: tuple[str, int]) -> None:
    lab.note("saw", time.time(), subscriber=subscriber, external="{}:{}".format(*external))


@use("inside")
def laid_out(lab: Lab) -> bool:
    host, layouts = random.choice(HOSTS), set(lab.layouts)
    with call(lab, subscriber := f"100.64.0.{host}", (server(), ECHO)) as (_, (address, port), _):
        is_in_range = any((port - 1024) // ports == host % RATIO for ports in layouts | lab.layouts)
        check(lab, "layout", address == f"198.18.8.{host // RATIO}" and is_in_range, host=host, external=(address, port))
        saw(lab, subscriber, (address, port))
    return True


@use("inside")
def paired_out(lab: Lab) -> bool:
    host = random.randrange(4)
    with call(lab, subscriber := f"100.64.1.{host}", (server(), ECHO)) as (port, external, _):
        check(lab, "one to one", external == (f"198.18.9.{host}", port), host=host, port=port, external=external)
        saw(lab, subscriber, external)
    return True


@use("outside")
def paired_in(lab: Lab) -> bool:
    host, port = random.randrange(4), ECHO + random.randrange(RANGE_PORTS)
    with call(lab, server(), (f"198.18.9.{host}", port)) as (_, _, callee):
        check(lab, "one to one", callee == (f"100.64.1.{host}", port), host=host, port=port, callee=callee)
    return True


@use("outside")
def forwarded(lab: Lab) -> bool:
    place = random.randrange(RANGE_PORTS)
    with call(lab, server(), external := ("198.18.8.0", 300 + place)) as (_, _, callee):
        check(lab, "range", callee == ("100.64.0.1", ECHO + place), place=place, callee=callee)
        saw(lab, "100.64.0.1", external)
    return True


@use("inside")
def rejected(lab: Lab) -> bool:
    with socket.socket() as connection:
        connection.bind((f"100.64.2.{random.choice(HOSTS)}", 0))
        connection.settimeout(3)
        try:
            connection.connect((server(), REJECTED))
        except ConnectionRefusedError:
            check(lab, "reject", True)
            return True
    check(lab, "reject", False)
    return False


@use("inside")
def active_ftp(lab: Lab) -> bool:
    subscriber = f"100.64.3.{random.choice(HOSTS)}"
    with contextlib.closing(ftplib.FTP(server(), timeout=PATIENCE_S, source_address=(subscriber, 0))) as ftp:
        try:
            ftp.login()
            for _ in range(random.randrange(1, 10)):
                with socket.create_server((subscriber, 0)) as listener:
                    listener.settimeout(PATIENCE_S)
                    random.choice([ftp.sendport, ftp.sendeprt])(*listener.getsockname())
                    ftp.voidcmd("TYPE I")
                    ftp.sendcmd("RETR page")
                    with listener.accept()[0] as data, data.makefile("rb") as stream:
                        data.settimeout(PATIENCE_S)
                        check(lab, "ftp", stream.read() == PAGE, subscriber=subscriber)
                ftp.voidresp()
                time.sleep(random.uniform(0, 0.3))
        except ftplib.all_errors as error:
            check(lab, "ftp", False, subscriber=subscriber, error=repr(error))
    return True


@use("inside")
def tftp(lab: Lab) -> bool:
    words = ["curl", "--silent", "--max-time", "20", "--interface", f"100.64.3.{random.choice(HOSTS)}", f"tftp://{server()}/page"]
    if is_done := (done := subprocess.run(words, capture_output=True, check=False)).returncode == 0:
        check(lab, "tftp", done.stdout == PAGE, words=words)
    return is_done


def map_port(client: socket.socket, port: int, lifetime_s: int) -> tuple[str, int] | None:
    """Asks until it is answered. `None` if it is refused."""
    own, nonce = bytes(10) + b"\xff\xff" + socket.inet_aton(client.getsockname()[0]), port.to_bytes(12, "big")
    for _ in range(PATIENCE_S * 4):
        client.sendto(struct.pack("!BBxxI16s12sBxxxHH16x", 2, 1, lifetime_s, own, nonce, socket.IPPROTO_TCP, port, 0), PCP)
        if select.select([client], [], [], 0.25)[0]:
            result, external_port, address = struct.unpack("!3xB38xH12x4s", client.recv(100))
            return None if result else (socket.inet_ntoa(address), external_port)
    raise TimeoutError


@use("outside")
def leased(lab: Lab) -> bool:
    subscriber, port = f"100.64.{random.randrange(4, 200)}.{random.choice(HOSTS)}", ECHO + random.randrange(RANGE_PORTS)

    def ask() -> tuple[str, int] | None:
        enter(f"{lab.name}-inside")
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            enter(f"{lab.name}-outside")
            client.bind((subscriber, 0))
            return map_port(client, port, 120)
    if not (external := ask()):
        return False
    saw(lab, subscriber, external)
    time.sleep(random.uniform(0, 2.5))
    try:
        with call(lab, server(), external, 10) as (_, _, callee):
            found = callee, ask()
            check(lab, "lease", found == ((subscriber, port), external), external=external, found=found)
    except OSError as error:
        check(lab, "lease", False, external=external, error=repr(error))
    return True
