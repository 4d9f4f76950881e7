//! Which flows a command means.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use keel_functions::{Flow, Narrow, Plan, Protocol, Realm, Wide};
use keel_node::function::Selection;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;

/// Which flows to list. A flow must match every part that is given.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filter {
    /// Its inside address is in this prefix.
    pub subscriber: Option<IpNet>,
    /// It has this external address, and port.
    pub external: Option<(IpAddr, Option<u16>)>,
    /// It has this remote address, and port.
    pub remote: Option<(IpAddr, Option<u16>)>,
    /// It is of this protocol.
    pub protocol: Option<Protocol>,
    /// Flows that have ended, and whose port is resting, are listed too.
    pub resting: bool,
    /// The rules would no longer let it open.
    pub forbidden: bool,
    /// The records by which forwards have their ports are listed too. It is sent as one more byte.
    #[serde(skip)]
    pub forwards: bool,
}

impl Filter {
    /// As it goes to a node.
    pub fn selection(&self) -> Selection {
        let mut filter = postcard::to_allocvec(self).expect("a filter can be encoded");
        filter.extend(self.forwards.then_some(1));
        Selection { filter, forbidden: self.forbidden, ..Selection::default() }
    }

    /// The way back, unless it makes no sense.
    pub fn of(Selection { filter, forbidden, .. }: &Selection) -> Option<Self> {
        let (filter, rest) =
            if filter.is_empty() { Default::default() } else { postcard::take_from_bytes(filter).ok()? };
        Some(Self { forbidden: *forbidden, forwards: rest == [1], ..filter })
    }

    /// Whether a flow of this `shard` is to be listed.
    pub fn admits(&self, plan: &Plan, shard: ShardId, flow: &Flow<Wide>) -> bool {
        // A port that was shared, or that was set aside, rests in a record that is no flow's.
        let is_listed = flow.is_flow() || flow.is_lease() || self.forwards && flow.is_forward();
        (if flow.is_resting() { self.resting } else { is_listed })
            && self.admits_port_of(flow)
            && self.remote.is_none_or(|remote| flow.is_flow() && is(flow.remote(), remote))
            && (!self.forbidden || (flow.is_flow() || flow.is_lease()) && plan.forbids(shard, flow))
    }

    /// Whether it admits every flow that a record [counts](Flow::counts_flows), or ever will. No forbidden one opens any more.
    pub fn takes_all_of(&self, record: &Flow<Wide>) -> bool {
        let remote = record.is_permit().then(|| (record.remote().ip(), None));
        record.counts_flows() && !self.forbidden && self.remote == remote && self.admits_port_of(record)
    }

    fn admits_port_of(&self, record: &Flow<Wide>) -> bool {
        // `::/0` covers the addresses that stand in for realms' subscribers, but does not mean them.
        let inside = record.inside().ip();
        let has_inside = |prefix: IpNet| {
            prefix.contains(&inside) && Realm::behind(prefix).is_some() == Realm::behind(inside).is_some()
        };
        self.subscriber.is_none_or(has_inside)
            && self.external.is_none_or(|external| is(record.listed_ends()[1], external))
            && self.protocol.is_none_or(|protocol| protocol == record.protocol())
    }
}

fn is(end: SocketAddr, (address, port): (IpAddr, Option<u16>)) -> bool {
    address == end.ip() && port.is_none_or(|port| port == end.port())
}

/// A record of either layout, from the bytes that the runtime passes on.
pub(crate) fn read(record: &[u8]) -> Option<Flow<Wide>> {
    Flow::read_from_bytes(record)
        .ok()
        .or_else(|| Flow::<Narrow>::read_from_bytes(record).ok().map(Flow::widened))
}
