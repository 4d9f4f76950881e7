//! Faults that keep only some of a shard's packets from it (rule 9).

use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;

use crate::{ShardId, Side};

/// Why some packets may not reach their shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cut {
    /// No router on this side leads to these addresses.
    Routes(Side, Prefixes),
    /// These shards, in order, have a holder that is out of reach. No packet comes from them by [`Exit::Loop`](crate::Exit::Loop).
    Shards(Arc<[ShardId]>),
    /// Nodes that have no way to this one are in the routes, and drop whichever of its packets they are sent. Its beginning has been
    /// [told of](crate::Engine::note_partition).
    Partition,
    /// Lost peers may be doing so, or may be dead. That lets records [sleep](crate::Vitality::Asleep), and gives them no time.
    Suspected,
}

impl Cut {
    /// No router is left on this side.
    pub fn of_side(side: Side) -> Self {
        Self::Routes(
            side,
            [IpNet::V4(Default::default()), IpNet::V6(Default::default())].into_iter().collect(),
        )
    }

    /// Whether it is [that](Self::of_side), on either.
    pub fn is_of_whole_side(&self) -> bool {
        matches!(self, Self::Routes(_, lost) if matches!(lost.as_slice(), [one, other] if one.prefix_len() | other.prefix_len() == 0))
    }
}

/// A set of addresses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prefixes(Arc<[IpNet]>);

impl Prefixes {
    /// In order, IPv4 first. None overlaps another.
    pub(crate) fn as_slice(&self) -> &[IpNet] {
        &self.0
    }

    /// Whether it has this one.
    pub fn contains(&self, address: IpAddr) -> bool {
        let from_below = self.0.partition_point(|prefix| prefix.network() <= address);
        self.0[..from_below].last().is_some_and(|prefix| prefix.contains(&address))
    }
}

impl FromIterator<IpNet> for Prefixes {
    fn from_iter<I: IntoIterator<Item = IpNet>>(prefixes: I) -> Self {
        let mut disjoint = IpNet::aggregate(&prefixes.into_iter().collect());
        disjoint.sort();
        Self(disjoint.into())
    }
}
