//! The messages of PCP (RFC 6887) and of NAT-PMP (RFC 6886), which share a port. Nothing here has any state.

mod nat_pmp;
mod version_2;

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_packet::Protocol;

/// Where a server takes requests.
pub(crate) const PORT: u16 = 5351;

/// What shows that a request is from the client that made a mapping.
pub(crate) type Nonce = [u8; 12];

/// What a sound request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Request {
    /// Only the epoch.
    Announce,
    /// The subscriber's external address.
    Address,
    /// To make, renew or end a mapping.
    Map(Wish),
    /// To end all of a protocol that have no nonce.
    UnmapAll(Protocol),
    /// To open or prolong the flow to this remote end.
    Peer(Wish, SocketAddrV4),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Wish {
    pub protocol: Protocol,
    pub inside_port: u16,
    /// Zero in either part stands for any.
    pub suggested: SocketAddrV4,
    /// Whether no other external end will do.
    pub insists: bool,
    pub lifetime_s: u32,
    /// NAT-PMP has none, and its mappings have zeros.
    pub nonce: Option<Nonce>,
}

impl Wish {
    /// Whether it has suggested nothing but `external`.
    pub fn is_met_by(&self, external: SocketAddrV4) -> bool {
        [Ipv4Addr::UNSPECIFIED, *external.ip()].contains(self.suggested.ip())
            && [0, external.port()].contains(&self.suggested.port())
    }

    /// Whether `external` will do.
    pub fn check(&self, external: SocketAddrV4) -> Result<(), Failure> {
        (!self.insists || self.is_met_by(external)).then_some(()).ok_or(Failure::CannotProvideExternal)
    }
}

/// What a request has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Granted {
    pub external: SocketAddrV4,
    pub lifetime_s: u32,
}

impl Granted {
    /// For one that has ended a mapping, or asked for none.
    pub const NOTHING: Self = Self { external: SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0), lifetime_s: 0 };
}

/// Why one is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    UnsupportedVersion,
    NotAuthorized,
    /// The mapping is another client's, and lasts for so long.
    Anothers {
        left_s: u32,
    },
    MalformedRequest,
    UnsupportedOpcode,
    UnsupportedOption,
    MalformedOption,
    NoResources,
    UnsupportedProtocol,
    OverQuota,
    CannotProvideExternal,
    AddressMismatch,
}

/// A datagram that calls for an answer.
#[derive(Clone, Copy)]
pub(crate) struct Message<'a>(&'a [u8]);

impl<'a> Message<'a> {
    /// `None` for one that must be dropped in silence: it is too short, or is an answer itself.
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        let &[version, opcode] = bytes.first_chunk()?;
        let is_cut = version == version_2::VERSION && bytes.len() < version_2::HEADER_LEN;
        (opcode & 0x80 == 0 && !is_cut).then_some(Self(bytes))
    }

    /// What it asks for, given the address that it came from.
    pub fn request(self, client: Ipv4Addr) -> Result<Request, Failure> {
        if self.0[0] == nat_pmp::VERSION { nat_pmp::read(self.0) } else { version_2::read(self.0, client) }
    }

    /// The answer of a server whose state began `epoch_s` ago.
    pub fn answer(self, outcome: Result<Granted, Failure>, epoch_s: u32) -> Vec<u8> {
        if self.0[0] == nat_pmp::VERSION {
            nat_pmp::answer(self.0, outcome, epoch_s)
        } else {
            version_2::answer(self.0, outcome, epoch_s)
        }
    }
}
