//! Which packets a partial fault loses. The kernel's switch is told in the language of nftables, and the one between rings
//! asks frame by frame.

use std::fmt;
use std::ops::RangeInclusive;

use keel_load::headers::{ip_packet, udp_port};
use keel_packet::ipv4;
use serde::{Deserialize, Serialize};

const MILLION: f64 = 1e6;

/// A packet is lost if it matches every part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Condition {
    /// Only UDP datagrams to these ports.
    pub udp_ports: Option<RangeInclusive<u16>>,
    /// Only IP packets that are longer than this.
    pub above: Option<u16>,
    /// Only this share, at random.
    pub percent: f64,
}

impl Condition {
    pub const ANY_PORT: RangeInclusive<u16> = 0..=u16::MAX;

    /// Whether the packets of one train may fare differently from the train taken as a whole.
    pub fn is_per_packet(&self) -> bool {
        self.above.is_some() || self.percent < 100.0
    }

    pub fn matches(&self, frame: &[u8]) -> bool {
        let Some(packet) = ip_packet(frame) else { return false };
        self.udp_ports.as_ref().is_none_or(|ports| udp_port(frame).is_some_and(|port| ports.contains(&port)))
            && self.above.is_none_or(|bytes| ipv4::trim(packet).len() > bytes.into())
            && rand::random_bool(self.percent / 100.0)
    }
}

/// As nftables reads it.
impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(ports) = &self.udp_ports {
            write!(f, " ip protocol udp")?;
            // A later fragment has no port.
            if *ports != Self::ANY_PORT {
                write!(f, " udp dport >= {} udp dport <= {}", ports.start(), ports.end())?;
            }
        }
        if let Some(bytes) = self.above {
            write!(f, " ip length > {bytes}")?;
        }
        if self.percent < 100.0 {
            write!(f, " numgen random mod {MILLION} < {}", (self.percent / 100.0 * MILLION).ceil())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use keel_load::frame::{Packet, Tag, flag};
    use keel_packet::ethernet;

    use super::*;

    fn frame(flags: u8, port: u16, len: u16) -> Vec<u8> {
        let mut packet = vec![0; len.into()];
        Packet { destination: (0, port), flags, len, ..Packet::default() }
            .write(Tag::forbidden(keel_load::workload::HostileKind::Unsolicited), &mut packet);
        [&ethernet::header([2; 6], [4; 6], ethernet::IPV4)[..], &packet].concat()
    }

    #[test]
    fn a_frame_is_lost_only_if_it_matches_every_part() {
        let all = Condition { udp_ports: Some(7401..=7402), above: Some(100), percent: 100.0 };
        assert!(all.matches(&frame(0, 7402, 101)));
        for spared in [frame(0, 7400, 101), frame(0, 7402, 100), frame(flag::PSH, 7402, 101)] {
            assert!(!all.matches(&spared));
        }
        let (some, frame) = (Condition { percent: 10.0, ..all }, frame(0, 7401, 200));
        assert!((700..1300).contains(&(0..10_000).filter(|_| some.matches(&frame)).count()));
    }
}
