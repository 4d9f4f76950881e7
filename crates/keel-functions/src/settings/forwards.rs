//! `[[nat.forwards]]`, as written.

use std::fmt;
use std::net::SocketAddrV4;
use std::num::NonZeroU16;

use keel_packet::Protocol;
use serde::{Deserialize, Deserializer, Serialize, de};

/// A static port forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forward {
    /// TCP or UDP.
    #[serde(deserialize_with = "protocol")]
    pub protocol: Protocol,
    /// Where the outside sends to.
    #[serde(deserialize_with = "end")]
    pub external: SocketAddrV4,
    /// The subscriber's own address and port.
    #[serde(deserialize_with = "end")]
    pub inside: SocketAddrV4,
    /// How many ports in a row are forwarded from those on, if it is a range.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ports: Option<NonZeroU16>,
}

impl Forward {
    /// That of one port.
    pub fn new(protocol: Protocol, external: SocketAddrV4, inside: SocketAddrV4) -> Self {
        Self { protocol, external, inside, ports: None }
    }

    /// How many it has after the first.
    pub(crate) fn further_ports(&self) -> u16 {
        self.ports.map_or(0, |it| it.get() - 1)
    }

    /// That of the one port which comes so many after its first.
    pub(crate) fn nth(&self, skipped: u16) -> Self {
        let later = |end: SocketAddrV4| SocketAddrV4::new(*end.ip(), end.port() + skipped);
        Self::new(self.protocol, later(self.external), later(self.inside))
    }
}

impl fmt::Display for Forward {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} to {}", self.protocol, self.external, self.inside)?;
        self.ports.map_or(Ok(()), |ports| write!(f, " ({ports} ports)"))
    }
}

fn protocol<'de, D: Deserializer<'de>>(from: D) -> Result<Protocol, D::Error> {
    let text = String::deserialize(from)?;
    let protocol = text.trim().parse::<Protocol>().ok().filter(|it| it.has_ports());
    protocol.ok_or_else(|| {
        de::Error::custom(format!("`{text}` cannot be forwarded; use tcp or udp, or an entry for each"))
    })
}

fn end<'de, D: Deserializer<'de>>(from: D) -> Result<SocketAddrV4, D::Error> {
    let text = String::deserialize(from)?;
    text.trim().parse::<SocketAddrV4>().ok().filter(|end| end.port() > 0).ok_or_else(|| {
        let advice = if text.contains('-') {
            "; for a range, give its first port, and their number as `ports`"
        } else {
            ""
        };
        de::Error::custom(format!(
            "`{text}` is not an IPv4 address and a port from 1 to 65535, such as `192.0.2.1:8080`{advice}"
        ))
    })
}
