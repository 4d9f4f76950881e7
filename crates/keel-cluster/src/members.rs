//! The nodes that have registered with the cluster.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use keel_state::{Member, NodeId};
use serde::{Deserialize, Serialize};

/// What a node says about itself when it starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The node, and this run of it.
    pub member: Member,
    /// What people call it.
    pub name: String,
    /// Where it takes heartbeats and commands. Its workers' ports follow.
    pub address: SocketAddrV4,
    /// How many workers it has.
    pub workers: usize,
    /// An operator has declared that this run is over and will not be back (rule 11).
    pub gone: bool,
}

/// The newest registration of each node.
#[derive(Clone, Debug, Default)]
pub struct Members(BTreeMap<NodeId, Registration>);

impl Members {
    /// Takes in a registration, and returns whether it was news. They may come in any order.
    pub fn learn(&mut self, new: &Registration) -> bool {
        let order = |registration: &Registration| (registration.member.incarnation, registration.gone);
        let news = self.0.get(&new.member.node).is_none_or(|old| order(old) < order(new));
        if news {
            self.0.insert(new.member.node, new.clone());
        }
        news
    }

    /// Every node that is not gone, in order of id.
    pub fn iter(&self) -> impl Iterator<Item = &Registration> {
        self.0.values().filter(|registration| !registration.gone)
    }

    /// Whether this run of a node is known to be over. Unlike a suspicion, that is never wrong.
    pub fn has_ended(&self, member: Member) -> bool {
        self.0.get(&member.node).is_some_and(|newest| {
            newest.member.incarnation > member.incarnation || (newest.member == member && newest.gone)
        })
    }

    /// A node's name, or its number if it has not registered.
    pub fn name(&self, node: NodeId) -> String {
        self.0.get(&node).map_or_else(|| format!("#{node}"), |registration| registration.name.clone())
    }
}
