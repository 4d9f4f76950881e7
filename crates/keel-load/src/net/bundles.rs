//! What a lane sends to the parts on other machines, when each part is beside a node.
//!
//! A packet that is routed to another machine's node goes to that machine's part, which delivers it. A packet that
//! comes out on another machine than its sender's is checked there, and what was seen goes back to the sender. The
//! network charges for each datagram, so both travel in *bundles*: datagrams that hold as many as have gathered.
//!
//! It charges for bytes too. A packet's fields and tag say what every byte of it is, so only those are sent: 30 bytes,
//! whatever its size. The node is given the very frame that it would have had from a part on its own machine.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_io::Socket;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::Machines;
use crate::frame::{LARGEST_FRAME, Packet, Reading, Sighting, Tag};
use crate::{MILLISECOND, Nanos, Side};

pub(super) const PORT: u16 = 7397;
/// The headers of IP and UDP.
const HEADERS: usize = 28;
/// A bundle that is not full waits at least this long for more.
const SHORTEST_WAIT: Nanos = MILLISECOND;
/// With many open at once they wait longer, so that a machine sends no more than one in this time.
const GAP: Nanos = MILLISECOND / 10;

/// The first byte of an entry: a packet for the node with either kind of tag, or one that is damaged, or a sighting.
const GENUINE: u8 = 0;
const FORBIDDEN: u8 = 1;
const DAMAGED: u8 = 2;
const SIGHTING: u8 = 3;

/// Every entry. That of a damaged packet has only its side and length, and the packet's bytes follow it.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Packed {
    kind: u8,
    side: u8,
    lane: u8,
    flags: u8,
    ticket: U32,
    addresses: [U32; 2],
    ports: [U16; 2],
    sequence: U32,
    acknowledgement: U32,
    len: U16,
}

/// One of the things in a bundle.
pub(super) enum Entry<'a> {
    /// For this machine's node.
    Packet(Side, Packet, Tag),
    /// Likewise, but one that was damaged on purpose, and so cannot be made again from its fields.
    Damaged(Side, &'a [u8]),
    /// For the lane that has this number in its tags.
    Sighting(usize, Sighting),
}

/// The bundles between this part and one other.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct BundleCounts {
    /// To the other part.
    pub sent: u64,
    /// In those, with the headers of IP and UDP.
    pub bytes_sent: u64,
    /// From the other part.
    pub received: u64,
}

struct Bundle {
    to: Ipv4Addr,
    bytes: Vec<u8>,
    opened_at: Nanos,
    counts: BundleCounts,
}

/// One lane's bundles, by the part that they are for.
pub(super) struct Bundles {
    /// This machine's part.
    pub here: usize,
    socket: Socket,
    bundles: Vec<Bundle>,
    /// For one packet.
    buffer: Vec<u8>,
    most_bytes: usize,
    lanes: usize,
    /// As of the last call of `send_due`.
    now: Nanos,
    pub unsent: u64,
}

/// How long a bundle waits for more, if a machine's lanes have this many open.
pub fn bundle_wait(open: usize) -> Nanos {
    SHORTEST_WAIT.max(open as Nanos * GAP)
}

impl Bundles {
    pub fn new(machines: &Machines, here: usize, lanes: usize, socket: Socket) -> Self {
        let bundle = |&to| Bundle { to, bytes: Vec::new(), opened_at: 0, counts: BundleCounts::default() };
        let bundles = machines.addresses.iter().map(bundle).collect();
        Self {
            here,
            socket,
            bundles,
            buffer: vec![0; LARGEST_FRAME],
            most_bytes: machines.mtu - HEADERS,
            lanes,
            now: 0,
            unsent: 0,
        }
    }

    /// `write` fills a buffer of `len` bytes. This is not inlined, so as to cost a run on one machine nothing.
    #[inline(never)]
    pub fn add_packet(&mut self, to: usize, side: Side, len: u16, write: impl FnOnce(&mut [u8])) {
        let mut buffer = std::mem::take(&mut self.buffer);
        let bytes = &mut buffer[..len.into()];
        write(bytes);
        let (packed, rest) = match Packet::read(bytes) {
            Reading::Intact(packet, Tag::Genuine { lane, ticket }) => {
                (Packed::new(GENUINE, side, &packet, lane, ticket), &[][..])
            }
            Reading::Intact(packet, Tag::Forbidden { kind, expired_ms }) => {
                (Packed::new(FORBIDDEN, side, &packet, kind, expired_ms), &[][..])
            }
            _ => (Packed::new(DAMAGED, side, &Packet { len, ..Packet::default() }, 0, 0), &*bytes),
        };
        self.add(to, &packed, rest);
        self.buffer = buffer;
    }

    pub fn add_sighting(&mut self, to: usize, lane: u8, seen: &Sighting) {
        self.add(to, &Packed::new(SIGHTING, seen.side, &seen.packet, lane, seen.ticket), &[]);
    }

    /// Sends those that have waited long enough.
    pub fn send_due(&mut self, now: Nanos) {
        self.now = now;
        let open = self.bundles.iter().filter(|bundle| !bundle.bytes.is_empty()).count();
        let wait = bundle_wait(open * self.lanes);
        for bundle in self.bundles.iter_mut().filter(|bundle| bundle.opened_at + wait <= now) {
            self.unsent += bundle.send(&self.socket);
        }
    }

    /// Counts a datagram that has come, and returns the part that sent it, unless it is from none of the machines.
    pub fn admit(&mut self, from: SocketAddrV4) -> Option<usize> {
        let part = self.bundles.iter().position(|bundle| bundle.to == *from.ip());
        part.inspect(|&part| self.bundles[part].counts.received += 1)
    }

    /// By part.
    pub fn counts(&self) -> impl Iterator<Item = BundleCounts> {
        self.bundles.iter().map(|bundle| bundle.counts)
    }

    fn add(&mut self, to: usize, packed: &Packed, rest: &[u8]) {
        let bundle = &mut self.bundles[to];
        if bundle.bytes.len() + size_of::<Packed>() + rest.len() > self.most_bytes {
            self.unsent += bundle.send(&self.socket);
        }
        if bundle.bytes.is_empty() {
            bundle.opened_at = self.now;
        }
        bundle.bytes.extend_from_slice(packed.as_bytes());
        bundle.bytes.extend_from_slice(rest);
    }
}

impl Bundle {
    /// Returns 1 if it could not be sent.
    fn send(&mut self, socket: &Socket) -> u64 {
        if self.bytes.is_empty() {
            return 0;
        }
        let sent = socket.send(SocketAddrV4::new(self.to, PORT), &self.bytes, self.bytes.len());
        self.counts.sent += 1;
        self.counts.bytes_sent += (HEADERS + self.bytes.len()) as u64;
        self.bytes.clear();
        sent.is_err().into()
    }
}

impl Packed {
    fn new(kind: u8, side: Side, packet: &Packet, lane: u8, ticket: u32) -> Self {
        Self {
            kind,
            side: side as u8,
            lane,
            flags: packet.flags,
            ticket: ticket.into(),
            addresses: [packet.source.0.into(), packet.destination.0.into()],
            ports: [packet.source.1.into(), packet.destination.1.into()],
            sequence: packet.sequence.into(),
            acknowledgement: packet.acknowledgement.into(),
            len: packet.len.into(),
        }
    }

    fn packet(&self) -> Packet {
        let [source, destination] = [0, 1].map(|end| (self.addresses[end].get(), self.ports[end].get()));
        let (sequence, acknowledgement) = (self.sequence.get(), self.acknowledgement.get());
        Packet { source, destination, flags: self.flags, sequence, acknowledgement, len: self.len.get() }
    }
}

/// Takes the next entry from a bundle that arrived `at` that time. A packet counts as delivered only then, so that its
/// latency is measured on one clock.
pub(super) fn next_entry<'a>(bundle: &mut &'a [u8], at: Nanos) -> Option<Entry<'a>> {
    let packed;
    (packed, *bundle) = Packed::ref_from_prefix(bundle).ok()?;
    let (packet, lane, ticket) = (packed.packet(), packed.lane, packed.ticket.get());
    let side = if packed.side == Side::Inside as u8 { Side::Inside } else { Side::Outside };
    match packed.kind {
        SIGHTING => {
            Some(Entry::Sighting(lane.into(), Sighting { packet, ticket, side, at, ..Sighting::default() }))
        }
        _ if !packet.can_be_written() => None,
        GENUINE => Some(Entry::Packet(side, packet, Tag::Genuine { lane, ticket })),
        FORBIDDEN => Some(Entry::Packet(side, packet, Tag::Forbidden { kind: lane, expired_ms: ticket })),
        _ => bundle.split_off(..usize::from(packet.len)).map(|bytes| Entry::Damaged(side, bytes)),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::frame::{self, flag};
    use crate::workload::HostileKind;

    #[test]
    fn every_kind_of_packet_comes_out_of_a_bundle_as_it_went_in() {
        let machines =
            Machines { addresses: vec![Ipv4Addr::LOCALHOST], mtu: 1500, hellos: (Duration::ZERO, 0) };
        let socket = Socket::bind(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0), 1 << 16).unwrap();
        let mut bundles = Bundles::new(&machines, 1, 1, socket);
        let datagram =
            Packet { source: (1, 2), destination: (3, 4), len: frame::SMALLEST, ..Packet::default() };
        let segment = |flags, len| Packet { flags, len, sequence: 5, acknowledgement: 6, ..datagram };
        let (data, genuine) =
            (segment(flag::ACK | flag::PSH, frame::SMALLEST), Tag::Genuine { lane: 7, ticket: 8 });
        let written = |packet: Packet, tag, damage: Option<u32>| {
            let mut bytes = vec![0; packet.len.into()];
            packet.write(tag, &mut bytes);
            damage.into_iter().for_each(|way| frame::damage(&mut bytes, way));
            bytes
        };
        let mut sent = vec![
            written(datagram, genuine, None),
            written(Packet { len: 8000, ..data }, genuine, None),
            written(segment(flag::ACK, frame::BARE_LEN), genuine, None),
            written(
                segment(flag::SYN | flag::FIN, frame::SYN_LEN),
                Tag::Forbidden { kind: 2, expired_ms: 7 },
                None,
            ),
        ];
        sent.extend((0..3).map(|way| written(data, Tag::forbidden(HostileKind::Malformed), Some(way))));
        for bytes in &sent {
            bundles.add_packet(0, Side::Outside, bytes.len() as u16, |buffer| buffer.copy_from_slice(bytes));
        }
        bundles.add_sighting(
            0,
            9,
            &Sighting { packet: data, ticket: 10, side: Side::Inside, ..Sighting::default() },
        );

        let mut rest = &bundles.bundles[0].bytes[..];
        for bytes in sent {
            match next_entry(&mut rest, 0) {
                Some(Entry::Packet(Side::Outside, packet, tag)) => {
                    assert_eq!(written(packet, tag, None), bytes)
                }
                Some(Entry::Damaged(Side::Outside, damaged)) => assert_eq!(damaged, bytes),
                _ => panic!("{bytes:?} did not come out"),
            }
        }
        let Some(Entry::Sighting(9, seen)) = next_entry(&mut rest, 11) else {
            panic!("the sighting did not come out")
        };
        assert_eq!(
            (seen.packet, seen.ticket, seen.side, seen.at, rest.len()),
            (data, 10, Side::Inside, 11, 0)
        );
    }
}
