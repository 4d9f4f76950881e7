"""What a lab needs for every kind of flow: realms, forwards and a collector of syslog."""
import contextlib
import re
import select
import socket
import tomllib
from pathlib import Path

from lab import COLLECTOR, Lab, enter

from .calls import REALMS, Forward
from .packets import TCP, UDP, End

FORWARDED_SUBSCRIBERS = 60


def prepare_ipv6(lab: Lab) -> None:
    """The router would carry packets between subscribers by itself, and the hosts' kernels would answer them with errors."""
    route = " ".join(lab.run("irouter", "ip -6 route show 2001:db8:100::/40").split()[:3])
    lab.run("irouter", f"ip -6 route add {route} table 99; ip -6 rule add iif overlay table 99; ip -6 route delete {route}")
    for side, hosts in (("inside", "2001:db8:100::/40"), ("outside", "2001:db8:f00::/48")):
        chain = f"type filter hook prerouting priority -500; ip6 daddr {hosts} drop;"
        lab.run(side, "nft -f -", f"table ip6 audit {{ chain c {{ {chain} }}; }}")


def add_realms(lab: Lab) -> None:
    """As docs/features/vrfs.md says. Each has a link of its own to the inside host."""
    bird = ""
    for realm, link in zip(REALMS, ("169.254.30", "169.254.31"), strict=True):
        lab.run("irouter", f"""
            ip link add realm{realm} address $(ip -brief link show overlay | awk '{{print $3}}') up \
                type vxlan id {realm} local 198.51.100.1 dstport 4789 nolearning
            ethtool -K realm{realm} tx off
            ip address add {link}.1/25 dev realm{realm}
            ip link add host{realm} address 02:00:00:00:00:01 up type veth peer name uplink{realm} netns {lab.name}-inside
            ip neighbour add 169.254.9.2 lladdr 02:00:00:00:00:02 dev host{realm}
            ip -n {lab.name}-inside link set uplink{realm} address 02:00:00:00:00:02 up
            ip route add 100.64.0.0/10 via 169.254.9.2 dev host{realm} onlink table {realm}
            ip rule add iif realm{realm} table {realm}
            ip rule add iif host{realm} table {realm}
            ip route add blackhole default metric 1000 table {realm}""")
        table = f"table realm{realm};"
        bird += f"ipv4 {table}\n"
        bird += f"protocol kernel {{ kernel table {realm}; merge paths; ipv4 {{ {table} export where dest != RTD_UNREACHABLE; }}; }}\n"
        for last in (10 + node for node in lab.nodes):
            hop, mac = f"{link}.{last}", f"02:6b:cb:00:71:{last:02x}"
            lab.run("irouter", f"ip neighbour add {hop} lladdr {mac} dev realm{realm}")
            lab.run("irouter", f"bridge fdb add {mac} dev realm{realm} dst 198.51.100.{last}")
            route = f"route 0.0.0.0/0 via 203.0.113.{last} bfd;"
            bird += f"protocol static {{ ipv4 {{ {table} import filter {{ gw = {hop}; accept; }}; }}; {route} }}\n"
    with open(f"{lab.folder}/irouter.conf", "a") as file:
        file.write(f"\n{bird}")
    assert "Reconfigur" in lab.run("irouter", f"birdc -s {lab.folder}/irouter.socket configure")
    lab.changes["subscribers.realms"] = [{"id": int(realm), "prefixes": ["100.64.0.0/10"]} for realm in REALMS]


def add_forwards(lab: Lab) -> list[Forward]:
    """Half of them are below `nat.first_port`, and the others take a block."""
    nat, forwards = tomllib.loads(Path(lab.folder, "n0.toml").read_text())["nat"], []
    for number in range(1, FORWARDED_SUBSCRIBERS + 1):
        inside = End("inside", f"100.64.0.{number}", 8443)
        address = re.search(r"198\.18\.\d+\.\d+", lab.keel("explain", "udp", f"{inside.address}:1", "198.19.0.1:1").stdout)[0]
        external = End("outside", address, 2000 + number if number % 2 else nat["first_port"] + nat["port_block"] * number // 2)
        forwards += [Forward(protocol, external, inside) for protocol in (TCP, UDP)]
    lab.changes["nat.forwards"] = [
        {"protocol": "tcp" if protocol == TCP else "udp", "external": f"{outer.address}:{outer.port}", "inside": f"{to.address}:{to.port}"}
        for protocol, outer, to in forwards
    ]
    return forwards


def collect(lab: Lab) -> None:
    """Writes each event as a line of the record's `events`, until the lab is over."""
    enter(f"{lab.name}-admin")
    unread: dict[socket.socket, bytes] = {}
    with socket.create_server(COLLECTOR) as listener, open(f"{lab.record}/events", "wb", buffering=0) as out:
        while not lab.is_over.is_set():
            for ready in select.select([listener, *unread], [], [], 0.2)[0]:
                if ready is listener:
                    unread[listener.accept()[0]] = b""
                    continue
                data = b""
                with contextlib.suppress(OSError):
                    data = ready.recv(1 << 20)
                *messages, unread[ready] = (unread[ready] + data).split(b"}")
                out.writelines(message[message.index(b"{"):] + b"}\n" for message in messages)
                if not data:
                    del unread[ready]
                    ready.close()
