//! What the state layer counts.

use strum::{EnumMessage, IntoStaticStr, VariantArray};

use crate::Reason;

/// Something that happened to a packet or a message. A network function counts its own drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumMessage, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    /// A packet passed the gate, or its headers did.
    PacketsReleased,
    /// A packet passed the gate, and came in again.
    PacketsLooped,
    /// A packet was sent on towards its shard's owner.
    PacketsHandedOff,
    /// A packet, or its headers, came from another worker: of this node, or of another.
    PacketsHandedIn,
    /// A packet that had passed the gate of a peer without routers went to this node's wire.
    PacketsSentForPeers,
    /// A packet stayed here, and only its headers were handed off.
    PacketsParked,
    /// A parked packet got no verdict in time. Usually the owner has dropped it, and counted the reason.
    PacketsUnanswered,
    /// The headers of a parked packet passed the gate, or their verdict was passed on to the worker that has the packet.
    VerdictsSent,
    /// A verdict came, for this worker or for another of its node.
    VerdictsReceived,
    /// A verdict came after its packet had been given up. The packet is counted as [`DropStale`](Self::DropStale).
    VerdictsUnmatched,
    /// A packet was handed off whole, because as many of its shard's were parked as may be.
    ParkingFull,
    /// The function made a packet, such as a fragment or an ICMP error, or a report for the node.
    Emitted,
    /// Such a report passed the gate.
    ReportsReleased,
    /// The function took a packet, and emitted others in its place.
    PacketsReplaced,
    /// The function took a packet, and emitted none. It may keep a fragment, or read the answer to a probe of its own.
    PacketsConsumed,
    /// The map names no owner for the packet's shard.
    DropNoOwner,
    /// The packet went from node to node without finding its owner.
    DropTooManyHops,
    /// The packet came to a worker that is overloaded, or was handed off and waited too long in a worker's queue (rule 10).
    DropShed,
    /// The packet belongs to no live flow, and a worker that it would load is overloaded.
    DropOverloaded,
    /// The worker is overloaded though it refuses new flows, and the packet's subscriber has had more than its share.
    DropOverShare,
    /// The packet waited too long in the wire's queue before it was read (rule 10). In overload that is a few milliseconds.
    DropQueuedInStall,
    /// The shard lost its state, and its ports are resting (rule 11).
    DropShardResting,
    /// The shard holds as many packets as it may.
    DropGateFull,
    /// The shard's backups are too far behind.
    DropLogFull,
    /// The log that is retained for kept copies has reached its bound, and the shard is not protected yet (rule 13).
    DropRetainedLogFull,
    /// Too many packets wait for a change of owner to finish.
    DropWaitingFull,
    /// The packet waited too long (rule 10).
    DropStale,
    /// The packet was held when its owner was replaced, or lost the backup that it waited for.
    DropUnacknowledged,
    /// The packet's transaction was refused.
    DropRefused,
    /// A parked packet's headers came without a ticket. That is a bug.
    DropNoTicket,
    /// A transaction contradicted its shard's other records, or was too large for a batch, and so changed nothing. That is a bug.
    TransactionsRefused,
    /// A batch was added to a log.
    BatchesSealed,
    /// A batch was sent again.
    BatchesResent,
    /// A batch arrived before an earlier one, which will be asked for again.
    BatchesOutOfOrder,
    /// A new owner fetched a batch from a copy that had got further (rule 14).
    BatchesCaughtUp,
    /// A batch that was never committed was taken back, because the new owner's log went on without it (rule 7).
    BatchesUndone,
    /// A complete copy was thrown away, because nobody had the log that would bring it up to date (rule 7).
    CopiesDiscarded,
    /// A copy went on in a table of another size (rule 19).
    TablesResized,
    /// A shard stopped for a handover that did not come in time, and went on serving.
    HandoversOverdue,
    /// A record went to a new backup in the background copy.
    RecordsCopied,
    /// A record reached its deadline.
    RecordsExpired,
    /// A record got back the time of a fault (rule 9).
    RecordsCredited,
    /// A shard forwards again after a second or more in which it could not. Its flows get a whole timeout from now (rule 9).
    ShardOutages,
    /// A backup compared the whole table of one shard with its owner's.
    VerifyPasses,
    /// A backup found some slots to differ from its owner's. They are counted again in every pass.
    VerifyDifferences,
    /// A message of the log was passed on for two nodes whose direct path is bad.
    MessagesRelayed,
    /// A message belongs to another epoch, or its sender has no such role in this one (rule 2).
    MessagesFenced,
    /// A message could not be decoded, or makes no sense.
    MessagesMalformed,
}

impl Reason for Event {
    fn index(self) -> usize {
        self as usize
    }
}
