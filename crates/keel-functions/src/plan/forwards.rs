//! Checks `nat.forwards`.
//!
//! Whether a forward's address is in its subscriber's shard depends on how the cluster's pool has grown, which no file says. So one
//! that is *misplaced* leaves a plan valid, and has no effect. No [step](crate::Policy::steps) leads to such a plan, and no cluster is founded on one.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU16;

use keel_packet::Protocol;
use keel_state::{ShardId, Side};

use super::check::error;
use super::kept_blocks::KeptBlocks;
use super::{NatPlan, Plan, SettingsError};
use crate::{AddressRange, Forward};

/// An error names no more of the addresses that would do.
const RANGES_NAMED: usize = 4;

impl Plan {
    /// Puts the policy's forwards in force, or says what is wrong with the first that is wrong in any cluster.
    pub(super) fn with_forwards(mut self) -> Result<Self, SettingsError> {
        let forwards = self.policy().nat.forwards.clone();
        let (mut by_end, mut by_block, mut by_subscriber) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (at, &forward) in forwards.iter().enumerate() {
            let Forward { external, inside, .. } = forward;
            let nat = self.check_ends_of_forward(at, forward)?;
            let clash = |key: &str, other: usize, why: &str, remedy: &str| {
                let end = if key == "inside" { inside } else { external };
                let problem = format!("is {end}, but `nat.forwards[{other}]` is {}{why}", forwards[other]);
                Err(error(&format!("nat.forwards[{at}].{key}"), problem, remedy))
            };
            let [of_inside, of_port] =
                [Side::Inside, Side::Outside].map(|side| overlap(&mut by_end, side, at, forward));
            if let Some(other) = of_port {
                return clash("external", other, "", "choose another port");
            }
            if let Some(other) = of_inside.filter(|&it| forwards[it].ports.or(forward.ports).is_some()) {
                return clash(
                    "inside",
                    other,
                    ", and a range shares its inside ports with no other forward",
                    "choose other ports",
                );
            }
            for [first, last] in blocks_of(nat, forward) {
                let block = SocketAddrV4::new(*external.ip(), first);
                let other: usize = *by_block.entry(block).or_insert(at);
                if forwards[other].inside.ip() != inside.ip() {
                    let why = format!(", and ports {first}-{last} go to one subscriber");
                    return clash("external", other, &why, "choose a port outside those");
                } else if nat.is_laid_out_for_others(Some(*inside.ip()), block) {
                    let problem = format!(
                        "is {external}, but a deterministic layout gives some of ports {first}-{last} to others"
                    );
                    return Err(error(
                        &format!("nat.forwards[{at}].external"),
                        problem,
                        "choose a port outside those",
                    ));
                }
            }
            let other: usize = *by_subscriber.entry(*inside.ip()).or_insert(at);
            if forwards[other].external.ip() != external.ip() {
                return clash(
                    "external",
                    other,
                    ", and a subscriber has one external address",
                    "use the same for both",
                );
            }
        }
        let placed = Vec::from_iter(forwards.into_iter().filter(|it| self.is_placed(it)));
        let shards = Vec::from_iter(placed.iter().map(|it| self.shard_of_subscriber(*it.inside.ip())));
        if let Some(nat) = &mut self.nat {
            nat.kept_blocks = KeptBlocks::new(nat, &placed);
            nat.reserved.forward(placed.into_iter().zip(shards));
        }
        Ok(self)
    }

    fn check_ends_of_forward(
        &self,
        at: usize,
        forward @ Forward { external, inside, .. }: Forward,
    ) -> Result<&NatPlan, SettingsError> {
        let wrong = |key: &str, problem: String, remedy: &str| {
            error(&format!("nat.forwards[{at}].{key}"), problem, remedy)
        };
        if !self.subscribers.contains(*inside.ip()) {
            return Err(wrong(
                "inside",
                format!("is {inside}, which is not in `subscribers.prefixes`"),
                "correct it, or remove the forward",
            ));
        }
        let Some((nat, translation)) = self.nat.as_ref().zip(self.class_of(*inside.ip()).translation) else {
            return Err(wrong(
                "inside",
                format!("is {inside}, which is not translated"),
                "let the outside in with a rule instead",
            ));
        };
        let (pool, address, highest) = (translation.pool, *external.ip(), external.port().max(inside.port()));
        if let (Some(ports), None) = (forward.ports, highest.checked_add(forward.further_ports())) {
            let remedy = format!("lower it to {}", u16::MAX - highest + 1);
            return Err(wrong("ports", format!("is {ports}, which goes beyond port 65535"), &remedy));
        }
        if nat.reserved.whole_address_of(*inside.ip()).is_some() {
            let problem =
                format!("is {inside}, and `nat.one_to_one` forwards all that subscriber's ports already");
            return Err(wrong("inside", problem, "remove the forward"));
        }
        if let Some(own) = self.ports_of(*inside.ip()).map(|it| it.address()).filter(|&it| it != address) {
            let problem = format!("is {external}, but a deterministic layout has {} on {own}", inside.ip());
            return Err(wrong("external", problem, "use that address"));
        }
        if !nat.offers(pool, address) || pool == super::PoolId::DEFAULT && !nat.has(address) {
            let problem = format!(
                "is {external}, but {} has the pool {:?}, which does not give that out",
                inside.ip(),
                nat.pools.name(pool)
            );
            return Err(wrong(
                "external",
                problem,
                "use the address that `keel explain` shows for a flow of that subscriber",
            ));
        }
        Ok(nat)
    }

    fn is_placed(&self, Forward { external, inside, .. }: &Forward) -> bool {
        self.shard_of_external(*external.ip()) == Some(self.shard_of_subscriber(*inside.ip()))
    }

    /// What is wrong with the first forward that is misplaced.
    pub fn check_places_of_forwards(&self) -> Result<(), SettingsError> {
        let mut forwards = self.policy().nat.forwards.iter().enumerate();
        let Some((at, Forward { external, inside, .. })) = forwards.find(|(_, it)| !self.is_placed(it))
        else {
            return Ok(());
        };
        let ranges = AddressRange::runs(&self.addresses_for(*inside.ip()));
        let named = Vec::from_iter(ranges.iter().take(RANGES_NAMED).map(ToString::to_string)).join(", ");
        let problem = format!("is {external}, which is not in the shard of {}", inside.ip());
        Err(error(&format!("nat.forwards[{at}].external"), problem, format!("use an address in {named}")))
    }

    /// The external addresses that a subscriber can have, in order.
    pub fn addresses_for(&self, subscriber: Ipv4Addr) -> Vec<Ipv4Addr> {
        let Some((nat, translation)) = self.nat.as_ref().zip(self.class_of(subscriber).translation) else {
            return Vec::new();
        };
        let shard = self.shard_of_subscriber(subscriber);
        let founding = self.sharding.addresses_of(shard).map(|number| nat.pool.get(number));
        let mut addresses = Vec::from_iter(founding.chain(nat.added_to(shard).iter().copied()));
        addresses.retain(|&address| nat.offers(translation.pool, address));
        addresses.sort_unstable();
        addresses
    }

    /// `nat.forwards`.
    pub fn forwards(&self) -> &[Forward] {
        &self.policy().nat.forwards
    }

    /// The ranges that are in force, each after its shard. A subscriber of 1:1 NAT has one of TCP and one of UDP.
    pub fn ranges(&self) -> impl Iterator<Item = (ShardId, Forward)> {
        let whole = self
            .policy()
            .nat
            .one_to_one
            .iter()
            .flat_map(|it| it.external.addresses().zip(it.inside.addresses()));
        let whole = whole.flat_map(|addresses| {
            let [external, inside] = <[_; 2]>::from(addresses).map(|it| SocketAddrV4::new(it, 1));
            [Protocol::Tcp, Protocol::Udp].map(|protocol| Forward {
                protocol,
                external,
                inside,
                ports: Some(NonZeroU16::MAX),
            })
        });
        let listed = self.forwards().iter().copied().filter(|it| it.ports.is_some() && self.is_placed(it));
        listed.chain(whole).map(|it| (self.shard_of_subscriber(*it.inside.ip()), it))
    }

    /// Those of one port that are in force in a shard. A range takes each of its ports only when a flow needs it.
    pub fn forwards_in(&self, shard: ShardId) -> &[Forward] {
        self.nat.as_ref().map_or(&[], |nat| nat.reserved.forwards_in(shard))
    }
}

/// The ports of forwards, by side, address, protocol and first port: the last port, and the forward's place in the list.
type Taken = BTreeMap<(usize, Ipv4Addr, u8, u16), (u16, usize)>;

/// An earlier forward that has any of this one's ports on `side`. If there is none, they are noted as `taken`.
fn overlap(taken: &mut Taken, side: Side, at: usize, forward: Forward) -> Option<usize> {
    let end = if side == Side::Inside { forward.inside } else { forward.external };
    let (key, last) = (
        |port| (side as usize, *end.ip(), forward.protocol as u8, port),
        end.port() + forward.further_ports(),
    );
    let earlier =
        taken.range(key(0)..=key(last)).next_back().filter(|(_, (its_last, _))| *its_last >= end.port());
    let earlier = earlier.map(|(_, &(_, other))| other);
    taken.extend(earlier.is_none().then_some((key(end.port()), (last, at))));
    earlier
}

/// The first and the last port of each block that a forward takes.
fn blocks_of(nat: &NatPlan, forward: Forward) -> impl Iterator<Item = [u16; 2]> {
    let first = forward.external.port();
    nat.logged_blocks_around([first, first + forward.further_ports()])
}
