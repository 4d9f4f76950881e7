//! What the network functions count, besides the packets that they drop.

use keel_state::Reason;
use strum::{IntoStaticStr, VariantArray};

/// Something that the NAT or the firewall did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Note {
    /// A flow was opened, from either side.
    FlowsOpened,
    /// A subscriber got a block of ports.
    BlocksAssigned,
    /// An ICMP error about a flow was passed on.
    IcmpErrorsForwarded,
    /// Keel made an ICMP error.
    IcmpErrorsSent,
    /// It would have, but had made too many.
    IcmpErrorsWithheld,
    /// A datagram's fragments had all come.
    DatagramsReassembled,
    /// They had not, and the rest were thrown away, to make room or because they were too old.
    DatagramsGivenUp,
    /// A fragment that had waited went into a whole datagram.
    FragmentsJoined,
    /// A fragment was a repeat, or its datagram was given up or contradicted.
    DropFragment,
    /// A packet left in fragments.
    PacketsFragmented,
    /// A packet of one of `firewall.pass_protocols` was passed on.
    PacketsUntracked,
    /// A packet was passed on, but did not prolong its flow, since scans keep as many flows alive as they may.
    RefreshesWithheld,
    /// A flow that a fault had kept beyond its timeout went on.
    FlowsWoken,
    /// Such a flow was ended, because a new one needed its room.
    SleepersGaveWay,
    /// Keel told a subscriber by an RST that its connection is gone, or that a rule rejects it.
    ResetsSent,
    /// It would have, but had made too many.
    ResetsWithheld,
    /// A subscriber that had no free port got back that of one of its closed connections.
    ClosedPortsReused,
    /// FTP's gateway let a server call a subscriber's port.
    FtpPortsOpened,
    /// It left a command as it was, since the call would not have got in, or had no room to read a connection.
    FtpPortsRefused,
    /// A request of PCP or NAT-PMP was answered with success.
    PcpRequestsGranted,
    /// One was answered with an error.
    PcpRequestsRefused,
}

impl Reason for Note {
    fn index(self) -> usize {
        self as usize
    }
}
