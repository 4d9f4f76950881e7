//! The simplest NAT and firewall that could judge the hosts' traffic. It shares nothing with the real ones.

use std::net::SocketAddrV4;

use keel_state::Side;

use crate::Nanos;
use crate::plain::packet::{Kind, PAYLOAD, Packet};
use crate::setup::{BLOCKED_PORT, Timeouts};

/// The hosts' own segments are far closer together than this, and the attacker's far further.
const WINDOW: u32 = 200_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Pass,
    Drop,
    Either,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Udp,
    SynSent,
    SynAnswered,
    /// The hosts close only one way, which leaves a connection established (RFC 5382, section 5).
    Established,
    /// Data within the window was let in before the handshake's last step, as happens when a held-up handshake
    /// opens a connection again. A tracker may take it for open or not, but forged segments must still be dropped.
    Confused,
}

#[derive(Clone, Copy, Debug)]
pub struct Flow {
    pub inside: SocketAddrV4,
    pub external: SocketAddrV4,
    pub remote: SocketAddrV4,
    pub packets: u64,
    pub bytes: u64,
    phase: Phase,
    /// By side.
    first_sequence: [u32; 2],
    /// By side: how many sequence numbers it has been seen to use.
    used: [u32; 2],
}

/// For a packet that has no flow.
pub fn due_without_flow(from: Side, packet: &Packet) -> Due {
    let opens = from == Side::Inside && matches!(packet.kind, Kind::Syn | Kind::Datagram);
    if opens && packet.destination.port() != BLOCKED_PORT { Due::Pass } else { Due::Drop }
}

impl Flow {
    pub fn open(packet: &Packet, external: SocketAddrV4) -> Self {
        let phase = if packet.is_tcp() { Phase::SynSent } else { Phase::Udp };
        Self {
            inside: packet.source,
            external,
            remote: packet.destination,
            packets: 1,
            bytes: packet.len(),
            phase,
            first_sequence: [packet.sequence, 0],
            used: [1, 1],
        }
    }

    pub fn is_tcp(&self) -> bool {
        self.phase != Phase::Udp
    }

    pub fn is_confused(&self) -> bool {
        self.phase == Phase::Confused
    }

    /// Whether the sequence numbers of an open connection have passed zero.
    pub fn has_wrapped(&self) -> bool {
        self.phase == Phase::Established && self.first_sequence[0].checked_add(self.used[0]).is_none()
    }

    /// Whether `other` has seen data that this has not.
    pub fn is_behind(&self, other: &Self) -> bool {
        self.used[0] < other.used[0] || self.used[1] < other.used[1]
    }

    /// The packet as it must come out, if it belongs to this flow.
    pub fn translate(&self, from: Side, packet: &Packet) -> Option<Packet> {
        let ends = (packet.source, packet.destination, packet.is_tcp());
        match from {
            Side::Inside => (ends == (self.inside, self.remote, self.is_tcp()))
                .then_some(Packet { source: self.external, ..*packet }),
            Side::Outside => (ends == (self.remote, self.external, self.is_tcp()))
                .then_some(Packet { destination: self.inside, ..*packet }),
        }
    }

    pub fn due(&self, from: Side, packet: &Packet) -> Due {
        match (self.phase, packet.kind) {
            (Phase::Udp, _)
            | (Phase::SynSent | Phase::SynAnswered, Kind::Syn | Kind::SynAck)
            | (Phase::SynAnswered, Kind::Ack) => Due::Pass,
            (Phase::SynSent, _) => Due::Drop,
            _ if self.offset(from, packet.sequence) >= WINDOW => Due::Drop,
            (Phase::SynAnswered | Phase::Confused, _) => Due::Either,
            (_, Kind::Syn) => Due::Pass,
            // It acknowledges what was never seen. A handshake that was held up has opened the flow again, or the
            // owner has been replaced, and the ends are further on than it knows.
            _ if self.offset(from.opposite(), packet.acknowledgement)
                > self.used[from.opposite() as usize] =>
            {
                Due::Drop
            }
            _ => Due::Pass,
        }
    }

    pub fn after(mut self, from: Side, packet: &Packet) -> Self {
        self.packets += 1;
        self.bytes += packet.len();
        if matches!(packet.kind, Kind::Data | Kind::Fin) {
            let end = self.offset(from, packet.sequence).wrapping_add(PAYLOAD.len() as u32);
            self.used[from as usize] = end.max(self.used[from as usize]);
        }
        self.phase = match (self.phase, packet.kind) {
            _ if self.due(from, packet) == Due::Either => Phase::Confused,
            (Phase::SynSent, Kind::SynAck) => {
                self.first_sequence[1] = packet.sequence;
                Phase::SynAnswered
            }
            (Phase::SynAnswered, Kind::Ack) => Phase::Established,
            (phase, _) => phase,
        };
        self
    }

    fn offset(&self, side: Side, number: u32) -> u32 {
        number.wrapping_sub(self.first_sequence[side as usize])
    }

    /// The least and the most that it may be idle for.
    pub fn timeout(&self, timeouts: &Timeouts) -> (Nanos, Nanos) {
        match self.phase {
            Phase::Udp => (timeouts.udp, timeouts.udp),
            Phase::Established => (timeouts.tcp, timeouts.tcp),
            Phase::Confused => (timeouts.transitory, timeouts.tcp),
            _ => (timeouts.transitory, timeouts.transitory),
        }
    }
}
