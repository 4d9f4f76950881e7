//! Which other nodes may keep the second copy of an event, and in what order they are asked.

use std::net::Ipv4Addr;

use keel_cluster::Registration;
use keel_state::NodeId;
use twox_hash::XxHash3_64;

/// The cluster's nodes, as one of them sees it.
#[derive(Clone)]
pub(crate) struct Contacts {
    pub me: Registration,
    /// The others that are in contact.
    pub present: Vec<Registration>,
    /// The rest, but for those that the operator has declared gone.
    pub absent: Vec<Registration>,
}

/// What can fail as a whole.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Domain<'a> {
    Zone(&'a str),
    /// Of a node that names no zone.
    Server(Ipv4Addr),
}

fn domain(node: &Registration) -> Domain<'_> {
    node.zone.as_deref().map_or(Domain::Server(*node.address.ip()), Domain::Zone)
}

impl Contacts {
    /// Whether the disks of these two are enough for an event: they are in two zones if two are in contact, and on two
    /// servers unless the whole cluster is on one.
    pub fn are_apart(&self, one: &Registration, other: &Registration) -> bool {
        self.are_on_two_servers(one, other)
            && (domain(one) != domain(other) || !self.has_other_domain(&self.present))
    }

    /// The same, whatever their zones. That has to do while no disk of another zone works.
    pub fn are_on_two_servers(&self, one: &Registration, other: &Registration) -> bool {
        let is_one_server = || self.others().all(|node| node.address.ip() == self.me.address.ip());
        one.member.node != other.member.node && (one.address.ip() != other.address.ip() || is_one_server())
    }

    /// Whether there are other zones, and none of them is in contact. To wait for one would stop all new subscribers
    /// because a zone has failed, so events are confirmed within this one, and copied later.
    pub fn are_other_zones_away(&self) -> bool {
        self.me.zone.is_some() && self.has_other_domain(&self.absent) && !self.has_other_domain(&self.present)
    }

    pub fn others(&self) -> impl Iterator<Item = &Registration> {
        self.present.iter().chain(&self.absent)
    }

    /// Those in contact, best first. After its partner each node has an order of its own, so that the nodes which find
    /// one disk full do not all move on to the same one.
    pub fn ranked(&self) -> Vec<&Registration> {
        let (me, partner) = (&self.me, self.partner());
        let mut peers: Vec<_> = self.present.iter().collect();
        peers.sort_by_cached_key(|peer| {
            let lot = XxHash3_64::oneshot_with_seed(me.member.node.0.into(), peer.name.as_bytes());
            (Some(peer.member.node) != partner, domain(peer) == domain(me), lot)
        });
        peers
    }

    /// The nodes stand in a ring, zone by zone, and each takes the one that is as many places on as the largest zone
    /// has nodes. So each keeps just one other's events, unless one zone has more than half of them.
    fn partner(&self) -> Option<NodeId> {
        let mut ring: Vec<_> = self.present.iter().chain([&self.me]).collect();
        ring.sort_by_key(|node| (domain(node), node.member.node));
        let largest = ring.chunk_by(|one, next| domain(one) == domain(next)).map(<[_]>::len).max()?;
        let first = ring.iter().position(|node| domain(node) == domain(&self.me))?;
        ring.rotate_left(first);
        let (near, far) = ring.split_at(ring.partition_point(|node| domain(node) == domain(&self.me)));
        let place = near.iter().position(|node| node.member == self.me.member)?;
        let partner = match far.len() {
            0 => near[(place + 1) % near.len()],
            len => far[(place + largest - near.len()) % len],
        };
        Some(partner.member.node)
    }

    fn has_other_domain(&self, nodes: &[Registration]) -> bool {
        nodes.iter().any(|node| domain(node) != domain(&self.me))
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use super::*;
    use crate::block_log::fixtures::{contacts, registration};

    /// A letter for each node's zone, or a dot.
    fn nodes(zones: &str) -> Vec<Registration> {
        let node = |(id, zone)| registration(id, zone, SocketAddrV4::new([192, 0, 2, id].into(), 7400));
        (0..).zip(zones.chars()).map(node).collect()
    }

    #[test]
    fn second_copies_are_spread_evenly_however_the_nodes_were_numbered() {
        let racks = ["a", "b", "c"].map(|zone| zone.repeat(16)).concat();
        for (zones, most) in [
            ("aaaabbbb", 1),
            ("abababab", 1),
            ("aabbbcc", 1),
            (&racks, 1),
            ("....", 1),
            ("aaaa", 1),
            ("aaaaaabb", 3),
        ] {
            let (nodes, mut kept) = (nodes(zones), vec![0; zones.len()]);
            for me in 0..nodes.len() {
                let contacts = contacts(&nodes, me, &[]);
                let partner = contacts.ranked()[0];
                assert!(contacts.are_apart(&contacts.me, partner), "{zones}");
                kept[usize::from(partner.member.node.0)] += 1;
            }
            assert_eq!(kept.iter().max(), Some(&most), "{zones}");
        }
    }

    #[test]
    fn two_nodes_of_one_server_are_not_apart_even_while_the_others_are_away() {
        let mut nodes = nodes("...");
        nodes[1].address = SocketAddrV4::new(*nodes[0].address.ip(), 7500);
        assert!(!contacts(&nodes, 0, &[2]).are_apart(&nodes[0], &nodes[1]));
        assert!(contacts(&nodes[..2], 0, &[]).are_apart(&nodes[0], &nodes[1]));
    }
}
