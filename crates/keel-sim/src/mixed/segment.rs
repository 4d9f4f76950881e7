//! The TCP segments of mixed traffic, and which of them a tracker must let through.
//!
//! Every end of every connection begins with the same sequence number, and none ever closes. So a segment means the
//! same whenever it arrives, and what a tracker knows of a live connection only grows: whose SYN it has seen.

use keel_state::Side;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Syn,
    SynAck,
    /// That begins so many bytes into the stream.
    Data(u32),
    /// Data that is this far beyond any window.
    Forged(u32),
}

#[derive(Clone, Copy, Debug)]
pub struct Segment {
    pub kind: Kind,
    /// Of both ends' SYNs.
    pub first_number: u32,
}

/// By side: whether a SYN from there has been released.
#[derive(Clone, Copy, Debug, Default)]
pub struct Handshake([bool; 2]);

impl Segment {
    pub fn sequence(&self) -> u32 {
        self.first_number.wrapping_add(match self.kind {
            Kind::Syn | Kind::SynAck => 0,
            Kind::Data(offset) | Kind::Forged(offset) => 1 + offset,
        })
    }

    pub fn acknowledgement(&self) -> Option<u32> {
        (self.kind != Kind::Syn).then(|| self.first_number.wrapping_add(1))
    }

    pub fn is_syn(&self) -> bool {
        matches!(self.kind, Kind::Syn | Kind::SynAck)
    }
}

impl Handshake {
    pub fn after(mut self, from: Side, segment: Option<Segment>) -> Self {
        self.0[from as usize] |= segment.is_some_and(|segment| segment.is_syn());
        self
    }

    /// What the end on this side would send next, unless that is data.
    pub fn next_step(self, from: Side) -> Option<Kind> {
        match (self.0[from as usize], self.0[from.opposite() as usize]) {
            (true, true) => None,
            (false, true) => Some(Kind::SynAck),
            (_, false) => Some(Kind::Syn),
        }
    }

    /// Whether a segment must pass. A repeated SYN from outside must only if its sender could open a connection.
    pub fn admits(self, from: Side, kind: Kind, may_open: bool) -> bool {
        match kind {
            Kind::Syn => may_open,
            Kind::SynAck => self.0[from.opposite() as usize],
            Kind::Data(_) => self.0 == [true; 2],
            Kind::Forged(_) => false,
        }
    }
}
