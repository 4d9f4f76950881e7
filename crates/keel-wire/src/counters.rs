//! What a node counts at its sockets. The state layer and the network functions count for themselves.

use keel_seal::Rejected;
use keel_state::Reason;
use strum::{IntoStaticStr, VariantArray};

/// Something that happened on the wire or between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Counter {
    /// An IPv4 packet came from a router.
    PacketsIn,
    /// A packet came in its buffer from another worker of this node.
    PacketsHandedIn,
    /// A packet came to a worker other than its shard's, and was passed to that one.
    PacketsPassedBetweenWorkers,
    /// A packet went to a router.
    PacketsOut,
    /// Bytes of the packets that were queued for routers, from their IP headers on.
    BytesOut,
    /// A packet was copied into a ring, since it was no longer in the buffer where it had arrived.
    PacketsCopied,
    /// A frame came from an address that is not a router of its network.
    DropUnknownRouter,
    /// A frame was cut short, was for another Ethernet address, or carried neither IP nor ARP.
    DropBadFrame,
    /// A frame was ARP, or was for the node's own address, but was not a router's ARP, neighbour discovery or BFD for this node.
    FramesIgnored,
    /// A frame carried IPv6, and its network has no `ipv6_address`.
    DropIpv6,
    /// No router is known for the packet's destination.
    DropNoRoute,
    /// The packet was released in time, but the node stalled before it could be sent (rule 10).
    DropStaleAtWire,
    /// The packet has been counted as sent, but the card had not taken it from the ring when it went stale (rule 10).
    DropStaleInRing,
    /// The packet, its headers or its verdict was in a datagram for another node, which could not be sent, or not in time.
    DropUnsentToPeer,
    /// The packet could not be sent, usually because the socket's buffer was full.
    DropSendFailed,
    /// The queue to another worker of this node was full, or the node stalled before the packet was put in it.
    DropWorkerBehind,
    /// A frame came to the wrong thread, which could not pass it on, or had passed on too many.
    DropMisdirected,
    /// A worker found a ring full, so whoever fills it has probably dropped frames.
    RingOverflows,
    /// Bytes of batches and acknowledgements sent, with the padding and all the headers of their datagrams.
    LogBytes,
    /// Bytes of handed-off packets sent, with the headers of the datagrams that held nothing else.
    HandOffBytes,
    /// Bytes of heartbeats sent, with all their headers.
    HeartbeatBytes,
    /// Bytes of the workers' probes sent, with all their headers.
    ProbeBytes,
    /// A worker under pressure left a send to its I/O thread.
    SendsOffloaded,
    /// A message was for a node that has since restarted or gone, or its datagram could not be sent, or not in time.
    MessagesUnsent,
    /// A datagram was in another version of the format.
    MessagesWrongFormat,
    /// A datagram was from or for a run of a node that is not the current one.
    MessagesFromStranger,
    /// A datagram failed authentication.
    MessagesForged,
    /// A genuine datagram came a second time.
    MessagesReplayed,
    /// A genuine heartbeat could not be decoded.
    MessagesMalformed,
}

impl Reason for Counter {
    fn index(self) -> usize {
        self as usize
    }
}

impl From<Rejected> for Counter {
    fn from(rejected: Rejected) -> Self {
        match rejected {
            Rejected::Format => Self::MessagesWrongFormat,
            Rejected::Stranger => Self::MessagesFromStranger,
            Rejected::Forged => Self::MessagesForged,
            Rejected::Replayed => Self::MessagesReplayed,
        }
    }
}
