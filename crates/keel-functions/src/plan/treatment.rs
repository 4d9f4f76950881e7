//! What a subscriber's class makes of its packets and flows.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use keel_packet::{Endpoint, Protocol};
use keel_state::{ShardId, Side};

use super::timeouts::IdleTimeouts;
use super::{ClassPlan, NatPlan, Plan, Translation};
use crate::firewall::Opening;
use crate::flow::Sharer;
use crate::{DropReason, Flow, Gateway, Layout, SubscriberId};

impl Plan {
    #[inline(always)]
    pub(crate) fn class_of(&self, subscriber: impl Into<SubscriberId>) -> &ClassPlan {
        self.classes.of(subscriber.into())
    }

    #[inline(always)]
    pub(crate) fn timeouts_of(&self, flow: &Flow<impl Layout>) -> &IdleTimeouts {
        if self.classes.timeouts_differ { self.timeouts_of_class(flow.subscriber()) } else { &self.timeouts }
    }

    #[inline(never)]
    fn timeouts_of_class(&self, subscriber: SubscriberId) -> &IdleTimeouts {
        &self.class_of(subscriber).timeouts
    }

    /// The shard of the subscriber that has this address, if any has.
    pub fn shard_of_inside(&self, address: IpAddr) -> Option<ShardId> {
        match address {
            _ if !self.is_subscriber(address) => None,
            IpAddr::V4(address) => Some(self.shard_of_subscriber(address)),
            IpAddr::V6(_) => {
                let subscriber = self.subscriber_name_at(SocketAddr::new(address, 0));
                Some(self.sharding.of_prefix(subscriber.id(), subscriber.length()))
            }
        }
    }

    /// `cluster.shards`.
    pub fn shards(&self) -> u16 {
        self.sharding.shards() as u16
    }

    /// Whether a [listed](crate::Middlebox::listed) flow shares a mapping that its subscriber would not be given now. New flows
    /// join that all the same, for as long as it has any.
    pub fn has_outdated_mapping(&self, flow: &Flow<impl Layout>) -> bool {
        let (subscriber, external) = (flow.subscriber(), flow.as_ipv4().external());
        let would_give = |(nat, translation): (&NatPlan, Translation)| {
            (translation.shares_ports()
                || flow.is(Protocol::Udp) && self.has_gateway(subscriber, Gateway::Tftp))
                && !flow.is_marked_with_old_filtering()
                && nat.pools.of(*external.ip()) == translation.pool
                && nat.reserved.address_of(subscriber).is_none_or(|it| it == *external.ip())
                && !nat.is_kept_from(subscriber.ipv4(), external)
        };
        flow.listed_sharer() == Some(Sharer::Mapping)
            && !self.lists_forward(flow.as_ipv4())
            && !self.nat.as_ref().zip(self.class_of(subscriber).translation).is_some_and(would_give)
    }

    /// Whether any class has a log of its flows.
    #[inline(always)]
    pub fn logs_flows(&self) -> bool {
        self.classes.log_flows
    }

    /// Those of all classes.
    pub(super) fn translations(&self) -> impl Iterator<Item = Translation> {
        self.classes.iter().filter_map(|class| class.translation)
    }

    /// Whether an address is that of a NAT's subscriber whose class is not translated.
    #[inline]
    pub(crate) fn is_untranslated(&self, address: Ipv4Addr) -> bool {
        self.classes.has_untranslated && self.class_of(address).translation.is_none()
    }

    /// Whether the Internet knows some subscribers by this address. Other subscribers then reach it by a hairpin.
    #[inline]
    pub(crate) fn is_public(&self, address: IpAddr) -> bool {
        match address {
            IpAddr::V4(address) => self.is_in_pool(address) || self.is_untranslated(address),
            IpAddr::V6(_) => self.is_subscriber(address),
        }
    }

    /// Whether the rules let a flow open: first those of its subscriber's class, and then `firewall.rules`. `on_hit` is given the
    /// deciding rule's place in [`Policy::rules`](crate::Policy::rules).
    #[inline(always)]
    pub(crate) fn judge(
        &self,
        opening: Opening<impl Endpoint>,
        on_hit: impl Fn(usize) + Copy,
    ) -> Result<(), DropReason> {
        let Some(firewall) = &self.firewall else { return Ok(()) };
        let own = self.class_of(self.subscriber_at(opening.inside())).rules.as_ref();
        let opening = opening.without_stand_in();
        match own.and_then(|rules| rules.decide(opening, on_hit)) {
            Some(verdict) => verdict,
            None => firewall.judge(opening, on_hit),
        }
    }

    /// The place of the rule that decides, after the name of its class unless it is one of `firewall.rules`.
    pub(crate) fn first_match(&self, opening: Opening<impl Endpoint>) -> Option<(Option<&str>, usize)> {
        let class = self.class_of(self.subscriber_at(opening.inside()));
        let opening = opening.without_stand_in();
        match class.rules.as_ref().and_then(|rules| rules.first_match(opening)) {
            Some(at) => Some((Some(&class.name), at)),
            None => Some((None, self.firewall.as_ref()?.first_match(opening)?)),
        }
    }

    /// Whether a packet of one of `firewall.pass_protocols` may go from the first address to the second.
    pub(crate) fn judge_untracked(
        &self,
        side: Side,
        protocol: u8,
        addresses: [IpAddr; 2],
    ) -> Result<(), DropReason> {
        let subscriber = SubscriberId::range_of(addresses[usize::from(side == Side::Outside)].into());
        let own = self.class_of(*subscriber.start()).rules.as_deref();
        own.into_iter()
            .chain(&self.firewall)
            .find_map(|it| it.decide_untracked(side, protocol, addresses))
            .unwrap_or(Ok(()))
    }
}
