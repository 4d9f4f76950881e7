//! Whether the policy lets a flow exist. A first packet, `--rejudge` and `keel apply` all ask here, so that they cannot disagree.

use std::net::IpAddr;

use keel_packet::{Endpoint, Protocol, ip};
use keel_state::{ShardId, Side};

use super::Plan;
use crate::flow::Sharer;
use crate::{DropReason, Flow, Gateway, Layout, Realm};

impl Plan {
    /// Whether a packet from `side` may open a flow, given its source and destination. One from outside has an `inviter` if a mapping,
    /// a forward or an invitation lets it in to that end. `on_hit` is as in [`judge`](Self::judge).
    #[inline(always)]
    pub(crate) fn admits<E: Endpoint>(
        &self,
        side: Side,
        protocol: Protocol,
        ends: [E; 2],
        inviter: Option<E>,
        on_hit: impl Fn(usize) + Copy,
    ) -> Result<(), DropReason> {
        let opening = self.opening(side, protocol, ends, inviter);
        let (inside, remote) = (opening.inside(), if side == Side::Inside { ends[1] } else { ends[0] });
        if side == Side::Outside
            && inviter.is_none()
            && self.translation_between(protocol, inside, remote).is_some()
        {
            return Err(self.reason_for_no_flow(inside.address()));
        }
        self.check_subscriber(side, inside, remote)?;
        self.judge(opening, on_hit)
    }

    /// Whether a flow could not open now as it is. It must be as its `shard` [lists](crate::Occupancy::listed) it. Of a flow with
    /// several TCP connections, this judges the one that has the record. A lease is forbidden if its subscriber may have none.
    pub fn forbids<L: Layout>(&self, shard: ShardId, flow: &Flow<L>) -> bool {
        if self.has_elsewhere(flow.subscriber(), shard) {
            return true;
        } else if flow.is_lease() {
            return !self.may_lease(shard, *flow.as_ipv4().inside().ip());
        }
        let (side, protocol) = (flow.client(), flow.protocol());
        let (ends, inviter) = match side {
            Side::Inside => ([flow.inside(), flow.remote()], None),
            Side::Outside => {
                ([flow.remote(), flow.external()], self.keeps_port_open(shard, flow).then(|| flow.inside()))
            }
        };
        !self.has_subscriber_of(flow)
            || flow.nat64().is_some_and(|session| !self.offers_nat64_by(session.prefix))
            || self.check_far_end(side, flow.inside(), flow.remote().address()).is_err()
            || match flow.is_invitation() {
                true => !self.lets_server_call(flow.remote(), [flow.inside(), flow.external()]),
                false => self.admits(side, protocol, ends, inviter, |_| {}).is_err(),
            }
    }

    /// Whether the policy still has what could let a caller in on the port of a listed `flow`.
    pub(crate) fn keeps_port_open<L: Layout>(&self, shard: ShardId, flow: &Flow<L>) -> bool {
        match flow.listed_sharer() {
            Some(Sharer::Mapping) => true,
            Some(Sharer::Lease) if self.may_lease(shard, *flow.as_ipv4().inside().ip()) => true,
            Some(Sharer::Forward | Sharer::Lease) => self.lists_forward(flow.as_ipv4()),
            // Only FTP's invitations give a caller a port of its own.
            None => flow.holds_port() && self.has_gateway(flow.subscriber(), Gateway::Ftp),
        }
    }

    /// Whether a record's external end is forwarded to its inside one.
    pub(crate) fn lists_forward(&self, record: &Flow) -> bool {
        let nat = self.nat.as_ref();
        nat.and_then(|nat| nat.reserved.forward_at(Side::Outside, record.protocol(), record.external()))
            .is_some_and(|it| it.inside == record.inside())
    }

    /// Whether a record counts against the subscriber that has its inside end now, and so is not of another `subscriber_length`.
    #[inline(always)]
    pub(crate) fn has_subscriber_of<L: Layout>(&self, record: &Flow<L>) -> bool {
        record.subscriber_name() == self.subscriber_name_at(record.inside())
    }

    /// Whether an `inside` end is a subscriber's, and has a way to the family of `remote`.
    #[inline(always)]
    fn check_subscriber<E: Endpoint>(&self, side: Side, inside: E, remote: E) -> Result<(), DropReason> {
        let realm = Realm::of(inside);
        let could_send = match realm.zip(Realm::unqualified(inside).ipv4()) {
            Some((Realm::Softwire(_), end)) => self.ds_lite.as_ref().is_some_and(|it| it.allows(*end.ip())),
            _ => true,
        };
        if !could_send || !self.is_subscriber(inside.address()) {
            return Err(if side == Side::Inside { DropReason::NotASubscriber } else { DropReason::NoFlow });
        }
        // A prefix as wide as 0.0.0.0/0 has such addresses.
        if !ip::is_routable(Realm::unqualified(inside).address()) {
            return Err(DropReason::NotUnicast);
        }
        let needs_translation = inside.ipv4().is_none() && remote.ipv4().is_some();
        if needs_translation
            && (realm.is_none() && !self.has_nat64()
                || self.class_of(self.subscriber_at(inside)).translation.is_none())
        {
            return Err(DropReason::Untranslatable);
        }
        Ok(())
    }

    /// Whether packets can still find the flows of everybody whom `other` serves. If not, those end
    /// even without `--rejudge`. A class does not matter here, since a flow keeps its translation.
    pub fn has_subscribers_of(&self, other: &Self) -> bool {
        other.subscribers.ranges().all(|theirs| self.subscribers.covers(theirs))
            && self.ipv6.iter().zip(&other.ipv6).all(|(ours, theirs)| ours.has_subscribers_of(theirs))
            && self.realms.covers(&other.realms)
            && self.nat64.carries_on(&other.nat64)
            && other
                .ds_lite
                .iter()
                .all(|theirs| self.ds_lite.as_ref().is_some_and(|ours| ours.covers(theirs)))
    }

    /// Whether `side` may open a flow between a subscriber's `local` end and a `remote` address. A live flow keeps its far end, even
    /// for a new connection on its ports.
    #[inline(always)]
    pub(crate) fn check_far_end(
        &self,
        side: Side,
        local: impl Endpoint,
        remote: IpAddr,
    ) -> Result<(), DropReason> {
        if self.is_stranger(remote) {
            Ok(())
        } else {
            self.check_nearby_remote(side, Realm::of(local), remote)
        }
    }

    #[cold]
    #[inline(never)]
    fn check_nearby_remote(
        &self,
        side: Side,
        realm: Option<Realm>,
        remote: IpAddr,
    ) -> Result<(), DropReason> {
        let is_barred = match self.is_only_in_realms(remote) {
            true => side == Side::Outside || matches!(realm, Some(Realm::Numbered(_))),
            false => !self.is_public(remote),
        };
        match side {
            _ if !is_barred => Ok(()),
            Side::Inside => Err(DropReason::BetweenSubscribers),
            Side::Outside => Err(DropReason::SpoofedSource),
        }
    }
}
