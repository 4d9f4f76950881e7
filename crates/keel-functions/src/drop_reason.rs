//! Why a packet was dropped. Each reason has its own counter.

use keel_packet::Refusal;
use keel_state::Reason;
use strum::{EnumMessage, IntoStaticStr, VariantArray};

/// Why a packet was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumMessage, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
// As wide as a shard's number, so that the result of steering stays in two registers.
#[repr(u16)]
pub enum DropReason {
    /// It ends inside a header.
    MalformedTruncated,
    /// It is not IPv4, nor IPv6 in a cluster that has `[ipv6]`.
    MalformedVersion,
    /// A length in a header disagrees with the packet.
    MalformedLength,
    /// The IP header's checksum is wrong.
    MalformedIpChecksum,
    /// An IP option overruns the header.
    MalformedIpOptions,
    /// Its IPv6 extension headers are too many, too long or out of order.
    MalformedExtensionHeaders,
    /// No TCP sends this combination of flags.
    MalformedTcpFlags,
    /// The TCP checksum is wrong.
    MalformedTcpChecksum,
    /// It names its own route.
    SourceRoute,
    /// It is a fragment that overlaps or contradicts the others of its datagram, which are dropped with it.
    BadFragment,
    /// It is an ICMP error that is damaged, quotes too little or the wrong packet, or is about another subscriber's flow.
    BadIcmpError,
    /// It is not TCP, UDP, an ICMP echo or an ICMP error, nor GRE, ESP or 6in4 over IPv4.
    UnsupportedProtocol,
    /// It may pass no more routers.
    TtlExpired,
    /// It is longer than the path's MTU, and may not be fragmented.
    TooBig,
    /// Its inside end is in no subscriber prefix.
    NotASubscriber,
    /// It came from outside, for an address that is not in the pool.
    NotInPool,
    /// One of its ends is not a host that a router may forward to.
    NotUnicast,
    /// It came from outside, yet claims a subscriber's or the pool's address, or one of a NAT64 prefix.
    SpoofedSource,
    /// It came from inside, for a subscriber's inside address.
    BetweenSubscribers,
    /// It needs NAT64, but its class is not translated, its prefix may not stand for its IPv4 address, or it is an ICMP error that the other family lacks.
    Untranslatable,
    /// It is to or from the address of a node, of one of their routers, or of etcd.
    Infrastructure,
    /// It belongs to no flow, and cannot open one.
    NoFlow,
    /// The firewall's rules do not let it open a flow.
    Rule,
    /// It does not fit its TCP connection.
    OutOfWindow,
    /// Its subscriber has as many live flows, or blocks of ports, as it may.
    Quota,
    /// Its subscriber has as many closed TCP connections as it may, until they expire.
    ClosedQuota,
    /// Its subscriber opens flows faster than it may.
    RateLimit,
    /// Flows that were opened from outside have as much of its shard as they may.
    InboundShare,
    /// Its subscriber's external address, or its range there, has no port for it, or keeps its last ones for subscribers that have fewer.
    PoolFull,
    /// Its subscriber's external address already has a tunnel of that protocol to that far end, has just had one, or is that far end.
    TunnelTaken,
    /// Its shard has no room for another flow, or keeps the last of it for subscribers that have fewer.
    TableFull,
    /// Its shard has no room for another subscriber.
    SubscribersFull,
    /// It needs a new block of ports, or its class logs each flow, and the log is too far behind to record that.
    BacklogFull,
    /// It would open a flow, and its node has yet to get the policy that `keel apply` last stored.
    OldPolicy,
    /// A rule rejects the flow that it would open.
    Rejected,
    /// It is for `pcp.address`, and is no request of PCP or NAT-PMP over IPv4 that can be answered.
    NoPcpRequest,
}

impl DropReason {
    /// The name of its counter.
    pub(crate) fn counter(self) -> String {
        format!("drop_{}", <&str>::from(self))
    }
}

impl Reason for DropReason {
    #[inline]
    fn index(self) -> usize {
        self as usize
    }
}

impl From<Refusal> for DropReason {
    #[inline]
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Truncated => Self::MalformedTruncated,
            Refusal::Version => Self::MalformedVersion,
            Refusal::Length => Self::MalformedLength,
            Refusal::IpChecksum => Self::MalformedIpChecksum,
            Refusal::IpOptions => Self::MalformedIpOptions,
            Refusal::ExtensionHeaders => Self::MalformedExtensionHeaders,
            Refusal::TcpFlags => Self::MalformedTcpFlags,
            Refusal::SourceRoute => Self::SourceRoute,
            Refusal::Fragment => Self::BadFragment,
            Refusal::IcmpError => Self::BadIcmpError,
            Refusal::Protocol => Self::UnsupportedProtocol,
        }
    }
}
