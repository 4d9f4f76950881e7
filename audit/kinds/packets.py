"""Builds and reads tagged packets."""
import socket
import struct
from typing import NamedTuple

ICMP, IPV4, TCP, UDP, SIX_IN_FOUR, GRE, ESP, ICMPV6 = 1, 4, 6, 17, 41, 47, 50, 58
TUNNELS = SIX_IN_FOUR, GRE, ESP
FIN, SYN, RST, ACK = 1, 2, 4, 16
AFTR, MARK = "2001:db8:af::1", b"kind-tag"
TUNNEL_HEADERS = {SIX_IN_FOUR: b"\x60" + bytes(39), GRE: b"\0\0\x08\0", ESP: b"\0\0\x10\0\0\0\0\1"}
ECHO_TYPES, TIME_EXCEEDED = {ICMP: (8, 0), ICMPV6: (128, 129)}, {ICMP: 11, ICMPV6: 3}
UNREACHABLE = {ICMP: 3, ICMPV6: 1}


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


def unpacked(address: bytes) -> str:
    return socket.inet_ntop(socket.AF_INET6 if len(address) == 16 else socket.AF_INET, address)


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


def build(packet: Packet, is_answer: bool, flags: int, padding: int, numbers: tuple[int, int] | None = None) -> bytes:
    """A TCP segment has its tag in an option. Unless it is given its `numbers` it has no data, so that none needs to be sent again."""
    tag, protocol, source, destination, _ = packet
    addresses, mark = packed(source.address) + packed(destination.address), MARK + struct.pack(">I", tag)
    payload, ports = mark + bytes(padding), struct.pack(">HH", source.port, destination.port)
    if protocol == TCP:
        is_syn = bool(flags & SYN)
        own, other = numbers or ((9000 - is_syn, 1000) if is_answer else (1000 - is_syn, 9000))
        header = struct.pack(">IIBBHIBBH", own % 2**32, other % 2**32 if flags & ACK else 0, 9 << 4, flags, 8192, 0, 253, 16, 0)
        body, at = ports + header + (payload if numbers else mark), 16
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


def unwrap(place: str, data: bytes) -> tuple[str, int, tuple[bytes, bytes], bytes]:
    """The place, protocol, addresses and body of a packet, or of the one that a softwire carries. The protocol is 0 for no packet."""
    if data[0] >> 4 == 6:
        protocol, ends, body = data[6], (data[8:24], data[24:40]), data[40:]
    elif data[0] == 0x45:
        protocol, ends, body = data[9], (data[12:16], data[16:20]), data[20:int.from_bytes(data[2:4], "big")]
    else:
        return place, 0, (b"", b""), b""
    return unwrap(unpacked(ends[1]), body) if protocol == IPV4 else (place, protocol, ends, body)


def tag_in(body: bytes) -> int:
    return int.from_bytes(body.partition(MARK)[2][:4], "big")


def read_refusal(place: str, data: bytes) -> int | None:
    """The tag of the packet that a "destination unreachable" quotes."""
    _, protocol, _, body = unwrap(place, data)
    return tag_in(body) if MARK in body and body[0] == UNREACHABLE.get(protocol) else None


def read_reset(place: str, data: bytes) -> tuple[End, End] | None:
    """The source and the destination of an RST."""
    place, protocol, ends, body = unwrap(place, data)
    if protocol != TCP or not body[13] & RST:
        return None
    ports = struct.unpack_from(">HH", body)
    return End(place, unpacked(ends[0]), ports[0]), End(place, unpacked(ends[1]), ports[1])


def read(place: str, data: bytes) -> Packet | None:
    """Nothing for a packet without a tag, or one of Keel's refusals. An error is read as an answer to what it quotes."""
    place, protocol, ends, body = unwrap(place, data)
    if MARK not in body:
        return None
    source, destination = map(unpacked, ends)
    if body[0] == TIME_EXCEEDED.get(protocol) and (quoted := read(place, body[8:])):
        is_intact = not checksum(pseudo_header(b"".join(ends), protocol, body) + body) and destination == quoted.source.address
        return quoted._replace(source=quoted.destination, destination=quoted.source, is_intact=is_intact)
    if protocol in ECHO_TYPES and body[0] not in ECHO_TYPES[protocol]:
        return None
    ports = (0, 0) if protocol in TUNNELS else struct.unpack_from(">HH", body)
    if protocol in ECHO_TYPES:
        identifier = int.from_bytes(body[4:6], "big")
        ports = (identifier, 0) if body[0] == ECHO_TYPES[protocol][0] else (0, identifier)
    is_intact = protocol in TUNNELS or not checksum(pseudo_header(b"".join(ends), protocol, body) + body)
    protocol = ICMP if protocol == ICMPV6 else protocol
    return Packet(tag_in(body), protocol, End(place, source, ports[0]), End(place, destination, ports[1]), is_intact)
