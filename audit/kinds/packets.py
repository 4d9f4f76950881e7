"""Builds and reads tagged packets."""
import socket
import struct
from typing import NamedTuple

ICMP, IPV4, TCP, UDP, SIX_IN_FOUR, GRE, ESP, ICMPV6 = 1, 4, 6, 17, 41, 47, 50, 58
TUNNELS = SIX_IN_FOUR, GRE, ESP
SYN, ACK = 2, 16
AFTR, MARK = "2001:db8:af::1", b"kind-tag"
TUNNEL_HEADERS = {SIX_IN_FOUR: b"\x60" + bytes(39), GRE: b"\0\0\x08\0", ESP: b"\0\0\x10\0\0\0\0\1"}
ECHO_TYPES, TIME_EXCEEDED = {ICMP: (8, 0), ICMPV6: (128, 129)}, {ICMP: 11, ICMPV6: 3}


class End(NamedTuple):
    place: str  # "inside", "outside", a realm's id, or the address of a softwire's router
    address: str
    port: int


class Packet(NamedTuple):
    tag: int
    protocol: int
    source: End
    destination: End
    is_intact: bool = True


def packed(address: str) -> bytes:
    return socket.inet_pton(socket.AF_INET6 if ":" in address else socket.AF_INET, address)


def checksum(data: bytes) -> int:
    return -int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF


def with_checksum(data: bytes, at: int, pseudo: bytes = b"") -> bytes:
    return data[:at] + struct.pack(">H", checksum(pseudo + data) or 0xFFFF) + data[at + 2:]


def pseudo_header(addresses: bytes, protocol: int, body: bytes) -> bytes:
    return b"" if protocol == ICMP else addresses + struct.pack(">HH", protocol, len(body))


def in_ip(addresses: bytes, protocol: int, body: bytes) -> bytes:
    if len(addresses) == 32:
        return struct.pack(">IHBB", 6 << 28, len(body), protocol, 64) + addresses + body
    return with_checksum(struct.pack(">HHHHBBH", 0x4500, 20 + len(body), 0, 0x4000, 64, protocol, 0) + addresses, 10) + body


def build(packet: Packet, is_answer: bool, flags: int, padding: int) -> bytes:
    """A TCP segment has no data, and its tag in an option, so that none needs to be sent again."""
    tag, protocol, source, destination, _ = packet
    addresses, mark = packed(source.address) + packed(destination.address), MARK + struct.pack(">I", tag)
    payload, ports = mark + bytes(padding), struct.pack(">HH", source.port, destination.port)
    if protocol == TCP:
        own, other = (9000, 1000) if is_answer else (1000, 9000)
        numbers = struct.pack(">II", own - bool(flags & SYN), other if flags & ACK else 0)
        body, at = ports + numbers + struct.pack(">BBHIBBH", 9 << 4, flags, 8192, 0, 253, 16, 0) + mark, 16
    elif protocol == UDP:
        body, at = ports + struct.pack(">HH", 8 + len(payload), 0) + payload, 6
    elif protocol == ICMP:
        protocol = ICMPV6 if len(addresses) == 32 else ICMP
        body, at = struct.pack(">BBHHH", ECHO_TYPES[protocol][is_answer], 0, 0, source.port or destination.port, 1) + payload, 2
    else:
        body, at = TUNNEL_HEADERS[protocol] + payload, 0
    whole = in_ip(addresses, protocol, with_checksum(body, at, pseudo_header(addresses, protocol, body)) if at else body)
    return in_ip(packed(source.place) + packed(AFTR), IPV4, whole) if ":" in source.place else whole


def build_error(packet: Packet) -> bytes:
    """A "time exceeded" about a packet that went the other way."""
    quote = build(packet._replace(source=packet.destination, destination=packet.source), False, ACK, 8)
    addresses = packed(packet.source.address) + packed(packet.destination.address)
    protocol = ICMPV6 if len(addresses) == 32 else ICMP
    body = bytes([TIME_EXCEEDED[protocol]]) + bytes(7) + quote
    return in_ip(addresses, protocol, with_checksum(body, 2, pseudo_header(addresses, protocol, body)))


def read(place: str, data: bytes) -> Packet | None:
    """Nothing for a packet without a tag, or one of Keel's refusals. An error is read as an answer to what it quotes."""
    if data[0] >> 4 == 6:
        family, protocol, ends, body = socket.AF_INET6, data[6], (data[8:24], data[24:40]), data[40:]
    elif data[0] == 0x45:
        family, protocol, ends, body = socket.AF_INET, data[9], (data[12:16], data[16:20]), data[20:int.from_bytes(data[2:4], "big")]
    else:
        return None
    source, destination = (socket.inet_ntop(family, end) for end in ends)
    if protocol == IPV4:
        return read(destination, body)
    if MARK in body and body[0] == TIME_EXCEEDED.get(protocol) and (quoted := read(place, body[8:])):
        is_intact = not checksum(pseudo_header(b"".join(ends), protocol, body) + body) and destination == quoted.source.address
        return quoted._replace(source=quoted.destination, destination=quoted.source, is_intact=is_intact)
    if MARK not in body or protocol in ECHO_TYPES and body[0] not in ECHO_TYPES[protocol]:
        return None
    ports = (0, 0) if protocol in TUNNELS else struct.unpack_from(">HH", body)
    if protocol in ECHO_TYPES:
        identifier = int.from_bytes(body[4:6], "big")
        ports = (identifier, 0) if body[0] == ECHO_TYPES[protocol][0] else (0, identifier)
    is_intact = protocol in TUNNELS or not checksum(pseudo_header(b"".join(ends), protocol, body) + body)
    tag = int.from_bytes(body.partition(MARK)[2][:4], "big")
    protocol = ICMP if protocol == ICMPV6 else protocol
    return Packet(tag, protocol, End(place, source, ports[0]), End(place, destination, ports[1]), is_intact)
