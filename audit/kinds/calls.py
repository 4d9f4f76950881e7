"""Who calls whom. A *call* is all that two ends send each other in one protocol, over however many flows in turn."""
import ipaddress
from random import Random
from typing import NamedTuple

from .packets import ICMP, TCP, TUNNELS, UDP, End

REALMS, NAT64, IKE_PORT = ("300", "301"), "2001:db8:64::", 500
SUBSCRIBERS_OF_A_KIND, TUNNEL_SERVERS = 120, 10


class Forward(NamedTuple):
    protocol: int
    external: End
    inside: End


class Call(NamedTuple):
    kind: str
    protocol: int
    caller: End
    dialled: End  # the callee, as the caller sees it
    callee: End
    habit: str  # which ends keep sending: "caller", "callee" or "both"; or "idle"


def subscriber_of(end: End) -> str:
    """As the log names it."""
    if address := next((it for it in (end.place, end.address) if ":" in it), None):
        return str(ipaddress.ip_network((address, 56), strict=False))
    return f"{end.address}%{end.place}" if end.place in REALMS else end.address


def host(dice: Random, kind: str, port: int) -> End:
    """Realms and softwires all use the same addresses."""
    number = dice.randint(1, SUBSCRIBERS_OF_A_KIND)
    in_home = f"2001:db8:100:{number:x}00::{dice.randint(1, 2)}"
    if kind == "ds-lite":
        return End(in_home, "192.168.1.2", port)
    if kind in ("ipv6", "nat64"):
        return End("inside", in_home, port)
    return End(dice.choice(REALMS) if kind == "realm" else "inside", f"100.64.0.{number}", port)


def invent(dice: Random, number: int, kinds: list[str], forwards: list[Forward]) -> Call:
    """Few ports are used inside, so that mappings can be shared, and tunnels have few far ends, so that they meet."""
    kind, habit = dice.choice(kinds), dice.choice(["caller", "callee", "both"] + 5 * ["idle"])
    protocol = dice.choice([UDP, UDP, TCP, TCP, ICMP] + list(TUNNELS) * (kind not in ("ipv6", "nat64")))
    server = End("outside", f"2001:db8:f00::{number % 200 + 1:x}" if kind == "ipv6" else f"198.19.1.{number % 200 + 1}", 10000 + number)
    forward, is_special = dice.choice(forwards), dice.random() < 0.2
    if kind == "forward":
        return Call(kind, forward.protocol, server, forward.external, forward.inside, habit)
    caller = host(dice, kind, 0 if protocol in TUNNELS else dice.randint(5000, 5003))
    if protocol in TUNNELS:
        server = End("outside", f"198.19.2.{dice.randint(1, TUNNEL_SERVERS)}", 0)
    elif protocol == ICMP:
        server = server._replace(port=0)
    elif is_special and kind == "ipv6":
        if dice.random() < 0.5:
            return Call(kind, UDP, server, End("outside", caller.address, IKE_PORT), caller._replace(port=IKE_PORT), habit)
        neighbour = End("inside", f"2001:db8:101:{number % 200 + 1:x}00::1", IKE_PORT)
        return Call("hairpin", UDP, caller, neighbour, neighbour, habit)
    dialled = server
    if is_special and protocol in (UDP, TCP):
        kind, (protocol, dialled, server) = "hairpin", forward
    is_nat64 = ":" in caller.address and ":" not in dialled.address
    address = str(ipaddress.ip_address(NAT64 + dialled.address)) if is_nat64 else dialled.address
    return Call(kind, protocol, caller, End(caller.place, address, dialled.port), server, habit)
