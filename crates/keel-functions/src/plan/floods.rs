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
        // So a flood at every address cannot crowd all subscribers onto a few.
        match 2 * alike().filter(|it| *it == address || avoided.contains(it)).count() <= alike().count() {
            true => Ok(()),
            false => Err("its shard would be left with under half of its addresses in that pool"),
        }
    }

    /// The same version of the plan, in which no ports are given out on these addresses. Unlike those of `nat.exclude` they
    /// are not retired, and so can never be released.
    pub fn avoiding(&self, addresses: &[Ipv4Addr]) -> Result<Self, SettingsError> {
        let mut policy = self.policy().clone();
        let given_out = Vec::from_iter(addresses.iter().copied().filter(|&it| self.gives_out(it)));
        policy.nat.exclude.extend(AddressRange::runs(&given_out));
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
