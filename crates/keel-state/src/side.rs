//! The two sides of the wire, and the ways out of a transaction.

use serde::{Deserialize, Serialize};

/// Where a packet comes from, or goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    /// Towards the subscribers.
    Inside,
    /// Towards the Internet.
    Outside,
}

impl Side {
    /// The side that a packet from this one leaves by.
    pub fn opposite(self) -> Self {
        match self {
            Self::Inside => Self::Outside,
            Self::Outside => Self::Inside,
        }
    }

    pub(crate) fn from_bit(byte: u8) -> Self {
        if byte & 1 == 0 { Self::Inside } else { Self::Outside }
    }
}

/// Where [emitted](crate::Transaction::emit) bytes go, once the transaction that made them is on two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// They are a packet that leaves by this side.
    Wire(Side),
    /// They are a packet that comes in again from this side, perhaps to another shard.
    Loop(Side),
    /// They are for the node, which gets them through [`Output::report`](crate::Output::report).
    Report,
}

impl Exit {
    #[inline]
    pub(crate) fn to_byte(self) -> u8 {
        match self {
            Self::Wire(side) => side as u8,
            Self::Loop(side) => 2 | side as u8,
            Self::Report => 4,
        }
    }

    #[inline]
    pub(crate) fn from_byte(byte: u8) -> Self {
        match byte {
            0..2 => Self::Wire(Side::from_bit(byte)),
            2..4 => Self::Loop(Side::from_bit(byte)),
            _ => Self::Report,
        }
    }
}
