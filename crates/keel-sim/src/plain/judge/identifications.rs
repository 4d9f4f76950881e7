//! NAT64 counts the packets from one external address to one server, whichever node owns the shard.

use std::collections::HashMap;
use std::net::Ipv4Addr;

use super::{Judge, VersionId};
use crate::scene::Scene;
use crate::{Promise, Verdict, broken};

/// No run sends so many packets between two of those, with all the numbers that new owners skip.
const LONGEST_STEP: u16 = 8192;

#[derive(Default)]
pub struct Identifications {
    /// By era, source, destination and whether it is TCP: each that has left, with the version that its packet wrote.
    used: HashMap<(u32, [Ipv4Addr; 2], bool), Vec<Use>>,
}

type Use = (u16, VersionId);

impl Judge {
    /// For a packet to which NAT64 has given its identification.
    pub(super) fn check_identification(&mut self, id: VersionId, bytes: &[u8], scene: &Scene<'_>) -> Verdict {
        let (version, number) = (&self.versions[id], u16::from_be_bytes([bytes[4], bytes[5]]));
        let (flow, Identifications { used }) = (version.flow, &mut self.identifications);
        let used =
            used.entry((version.era, [*flow.external.ip(), *flow.remote.ip()], flow.is_tcp())).or_default();
        // The record lasts for a UDP timeout, but is not written for every packet.
        let may_have_expired = |&(_, last): &Use| {
            version.at.abs_diff(self.versions[last].at) + scene.timeline.jumped() > self.timeouts.udp / 3
        };
        if used.last().is_some_and(may_have_expired) {
            used.clear();
        }
        let is_far =
            |&(last, _): &Use| number.wrapping_sub(last).min(last.wrapping_sub(number)) > LONGEST_STEP;
        if used.last().is_some_and(is_far) || used.iter().any(|it| it.0 == number) {
            let before = Vec::from_iter(used.iter().map(|it| it.0));
            return broken(
                Promise::Uniqueness,
                format!("{flow:?} sent the identification {number} after {before:?}"),
            );
        }
        used.push((number, id));
        Ok(())
    }
}
