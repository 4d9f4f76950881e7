//! Which addresses can be done without while they are flooded, and which flows a flood may have left behind.

use std::net::Ipv4Addr;
use std::time::Duration;

use keel_packet::Protocol;
use keel_state::{ShardTime, Side};

use super::{Plan, SettingsError};
use crate::{AddressRange, Flow, Layout};

/// How much speaks for a real caller behind a flow from outside: more packets, and having been there for longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Credence(u64, Duration);

impl Plan {
    /// Whether an address's subscribers can be moved off it, while some others are `avoided` already. If not, says why.
    pub fn check_may_avoid(&self, address: Ipv4Addr, avoided: &[Ipv4Addr]) -> Result<(), &'static str> {
        if self.is_unused(address) {
            return Ok(());
        }
        // So a flood at every address cannot crowd all subscribers onto a few.
        match self.left_without(address, avoided)? {
            [left, all] if 2 * left >= all => Ok(()),
            _ => Err("its shard would be left with under half of its addresses in that pool"),
        }
    }

    /// Whether an address is routed to the cluster with its pool, though nobody is put on it.
    pub(crate) fn is_unused(&self, address: Ipv4Addr) -> bool {
        self.nat.as_ref().is_some_and(|nat| nat.unused.contains(address))
    }

    /// Those of some addresses that are being avoided which this version cannot do without, each with the reason.
    pub fn needed_among(&self, addresses: &[Ipv4Addr]) -> Vec<(Ipv4Addr, &'static str)> {
        let (mut avoided, mut needed) = (Vec::new(), Vec::new());
        for &address in addresses.iter().filter(|&&it| self.gives_out(it)) {
            match self.left_without(address, &avoided) {
                Ok([0, _]) => needed.push((address, "its shard has no other address left in that pool")),
                Ok(_) => avoided.push(address),
                Err(why) => needed.push((address, why)),
            }
        }
        needed
    }

    /// How many addresses its shard would have left in its pool, and how many it has; or what ties subscribers to it.
    fn left_without(&self, address: Ipv4Addr, avoided: &[Ipv4Addr]) -> Result<[usize; 2], &'static str> {
        let given_out =
            self.nat.as_ref().zip(self.shard_of_external(address)).filter(|_| self.gives_out(address));
        let (nat, shard) = given_out.ok_or("it is not an address that a pool gives out")?;
        if self.forwards().iter().any(|it| *it.external.ip() == address) {
            return Err("it has port forwards");
        } else if nat.reserved.holder_of_whole(address).is_some() {
            return Err("it is one subscriber's by 1:1 NAT");
        } else if nat.reserved.layouts().overlapping(address, [0, u16::MAX]).is_some() {
            return Err("a deterministic layout has subscribers on it");
        }
        let ranges = self.addresses_of(shard);
        let alike = || {
            ranges
                .iter()
                .flat_map(AddressRange::addresses)
                .filter(|&it| nat.offers(nat.pools.of(address), it))
        };
        Ok([alike().filter(|it| *it != address && !avoided.contains(it)).count(), alike().count()])
    }

    /// The same version of the plan, in which no ports are given out on these addresses, but for those that it
    /// [needs](Self::needed_among). Unlike those of `nat.exclude` they are not retired.
    pub fn avoiding(&self, addresses: &[Ipv4Addr]) -> Result<Self, SettingsError> {
        let (mut policy, needed) = (self.policy().clone(), self.needed_among(addresses));
        let is_spare =
            |address: &Ipv4Addr| self.gives_out(*address) && needed.iter().all(|it| it.0 != *address);
        policy
            .nat
            .exclude
            .extend(AddressRange::runs(&Vec::from_iter(addresses.iter().copied().filter(is_spare))));
        self.with_policy(&policy)
    }

    /// `None` unless the record is a flow from outside that never became an exchange, and has been silent for this long: a TCP
    /// connection whose handshake never ended, or another flow that its subscriber has never answered.
    pub fn credence_of<L: Layout>(
        &self,
        now: ShardTime,
        flow: &Flow<L>,
        silence: Duration,
    ) -> Option<Credence> {
        if !flow.is_flow() || flow.is_resting() || flow.is_asleep() || flow.opener() != Side::Outside {
            return None;
        }
        let is_exchange = match flow.protocol() {
            // A server answers a forged SYN just as readily.
            Protocol::Tcp => flow.tcp.has_opened() || flow.has_former(),
            _ => flow.is_answered(),
        };
        let silent_for = Duration::from_millis(self.idle_ms(now, flow).max(0) as u64);
        (!is_exchange && silent_for >= silence).then(|| Credence(flow.packets(), silent_for))
    }
}
