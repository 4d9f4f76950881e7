//! The mappings that subscribers make by PCP and NAT-PMP.
//!
//! A *lease* is a [forward](super::forwards) that only its record has, and not the policy. When it ends, the record stays as one that
//! was made on demand: until its flows have ended, and its port has rested.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_packet::{Headers, Protocol};
use keel_state::{Side, Slot};

use super::forwards::{replace_lease, until_review};
use super::placeholder::Wanted;
use super::{Middlebox, pcp_clients};
use crate::mapping::{ForwardRecord, Lease};
use crate::pcp::{Failure, Granted, Wish};
use crate::{DropReason, Flow, Forward, ForwardedPort, Layout, State};

fn record_of<L: Layout>(state: &mut State<'_, L>, forward: Forward) -> Option<(Slot, ForwardRecord<L>)> {
    let sought = ForwardRecord::<L>::between(forward.protocol, forward.inside, forward.external);
    ForwardRecord::find(state, Side::Inside, &sought).filter(|(_, it)| it.is_forward())
}

/// Gives the record of a `forward` a `lease`, or takes that away.
fn set_lease<L: Layout>(state: &mut State<'_, L>, forward: Forward, lease: Option<Lease>) {
    if let Some((slot, record)) = record_of(state, forward) {
        replace_lease(state, slot, record, lease);
    }
}

impl<L: Layout> Middlebox<L> {
    /// Makes, renews or ends one. The `request` is what its subscriber's limits are shown.
    pub(super) fn lease(
        &mut self,
        state: &mut State<'_, L>,
        request: (&Headers<L::End>, &[u8]),
        subscriber: Ipv4Addr,
        wish: Wish,
    ) -> Result<Granted, Failure> {
        let (settings, nat) = self.plan.pcp().zip(self.plan.nat.as_ref()).ok_or(Failure::NotAuthorized)?;
        let (inside, lifetime_s) =
            (SocketAddrV4::new(subscriber, wish.inside_port), wish.lifetime_s.min(settings.max_lifetime_s));
        let until = state.now().after(Duration::from_secs(lifetime_s.into()));
        let lease = Lease { nonce: wish.nonce.unwrap_or_default(), granted: state.now(), until };
        let listed = nat.reserved.forward_at(Side::Inside, wish.protocol, inside);
        let known = state.derived().lease_at(Side::Inside, wish.protocol, inside);
        if let Some((slot, record)) = known.and_then(|it| record_of(state, it)) {
            let external = record.as_ipv4().external();
            if let Some(anothers) = record.lease().filter(|it| it.nonce != lease.nonce) {
                let left_s = anothers.until.millis_since(state.now()).max(0) as u32 / 1000;
                // NAT-PMP is told of a mapping that exists, whoever has made it (RFC 6886, section 3.3). It is told only the port,
                // so that must be on the address which it is told apart.
                let is_told = wish.nonce.is_none() && self.may_have(state, subscriber, external);
                return match is_told && lifetime_s.min(left_s) > 0 {
                    true => Ok(Granted { external, lifetime_s: lifetime_s.min(left_s) }),
                    false => Err(Failure::Anothers { left_s }),
                };
            } else if lifetime_s > 0 && self.may_have(state, subscriber, external) {
                wish.check(external)?;
                state.update(slot, &until_review(state, record.with_lease(Some(lease))));
                return Ok(Granted { external, lifetime_s });
            }
        }
        if lifetime_s == 0 {
            known.inspect(|&it| set_lease(state, it, None));
            let is_operators = listed.is_some_and(|it| known.is_none_or(|own| own.external == it.external));
            return if is_operators { Err(Failure::NotAuthorized) } else { Ok(Granted::NOTHING) };
        }
        // A lease that must move stays until it has somewhere to go.
        let forward = match listed {
            Some(it) if state.derived().port_of(&self.plan, &it) == ForwardedPort::Taken => {
                Err(Failure::NoResources)
            }
            Some(it) => wish.check(it.external).map(|()| it),
            None if known.is_none()
                && state.derived().leases_of(subscriber).count() >= settings.mapping_limit as usize =>
            {
                Err(Failure::OverQuota)
            }
            None => self.take_port_for_lease(state, request, inside, wish),
        }?;
        known.inspect(|&it| set_lease(state, it, None));
        if listed.is_none() {
            set_lease(state, forward, Some(lease));
        }
        Ok(Granted { external: forward.external, lifetime_s })
    }

    /// Stores the record of a new one. Closed connections and sleepers give way to it as to a flow.
    fn take_port_for_lease(
        &mut self,
        state: &mut State<'_, L>,
        request: (&Headers<L::End>, &[u8]),
        inside: SocketAddrV4,
        wish: Wish,
    ) -> Result<Forward, Failure> {
        let headers =
            &Wanted::<L>::new(request, wish.protocol, wish.inside_port, request.0.destination).headers;
        let allowed = self.clear_way(state, Side::Inside, wish.protocol, headers.source, None)?;
        let take = |this: &mut Self, state: &mut State<'_, L>| {
            let metered =
                this.check_room(state, Side::Inside, request.0, (*inside.ip()).into(), None, false)?;
            let forward = Forward::new(wish.protocol, this.port_for(state, inside, wish)?, inside);
            if wish.check(forward.external).is_ok() {
                this.join_forward(state, forward, Side::Inside, 0)?;
                metered.inspect(|&it| this.rate_limiter.spend(it));
            }
            Ok(forward)
        };
        let forward = take(self, state)
            .or_else(|reason| self.in_freed_room(state, (Side::Inside, headers), allowed, reason, take))?;
        wish.check(forward.external).map(|()| forward)
    }

    /// Whether a subscriber could be given an `external` end today, were it free.
    fn may_have(&mut self, state: &State<'_, L>, subscriber: Ipv4Addr, external: SocketAddrV4) -> bool {
        self.plan.nat.as_ref().zip(self.plan.class_of(subscriber).translation).is_some_and(
            |(nat, translation)| {
                crate::nat::address_for(
                    nat,
                    translation.pool,
                    state.shard(),
                    state.derived(),
                    subscriber.into(),
                ) == Some(*external.ip())
                    && nat.block_around(external.port()).is_some()
                    && !nat.is_kept_from(Some(subscriber), external)
            },
        )
    }

    /// The port that a `wish` suggests, if that is free and takes no block that the subscriber would not be given anyway. Otherwise any.
    fn port_for(
        &mut self,
        state: &State<'_, L>,
        inside: SocketAddrV4,
        wish: Wish,
    ) -> Result<SocketAddrV4, DropReason> {
        let (subscriber, occupancy) = (*inside.ip(), state.derived());
        let (nat, translation) = self
            .plan
            .nat
            .as_ref()
            .zip(self.plan.class_of(subscriber).translation)
            .ok_or(DropReason::Untranslatable)?;
        let drawn =
            self.chooser.choose(nat, translation, state.shard(), occupancy, subscriber.into(), wish.protocol);
        let address =
            crate::nat::address_for(nat, translation.pool, state.shard(), occupancy, subscriber.into());
        let suggested =
            address.map(|it| SocketAddrV4::new(it, wish.suggested.port())).filter(|&it| wish.is_met_by(it));
        let takes_block = match nat.reserved.ports_of(subscriber.into()) {
            Some(own) => own.part_around(nat.logged_block_around(wish.suggested.port())).is_some(),
            None => drawn.is_ok_and(|(_, is_new_block)| is_new_block),
        };
        let suggested = suggested.filter(|&it| {
            self.may_have(state, subscriber, it)
                && (takes_block || !occupancy.is_block_free(it))
                && occupancy.port_of(&self.plan, &Forward::new(wish.protocol, it, inside))
                    != ForwardedPort::Taken
        });
        suggested.map_or(drawn.map(|(external, _)| external), Ok)
    }

    /// Ends those of a subscriber and a protocol that NAT-PMP has made. It fails if any other mapping or forward is left.
    pub(super) fn end_leases(
        &self,
        state: &mut State<'_, L>,
        subscriber: Ipv4Addr,
        protocol: Protocol,
    ) -> Result<Granted, Failure> {
        for forward in
            Vec::from_iter(state.derived().leases_of(subscriber).filter(|it| it.protocol == protocol))
        {
            if let Some((slot, record)) = record_of(state, forward)
                && record.lease().is_some_and(|it| it.nonce == [0; 12])
            {
                replace_lease(state, slot, record, None);
            }
            state.end_step();
        }
        let is_any_left = state.derived().leases_of(subscriber).any(|it| it.protocol == protocol)
            || self.plan.nat.as_ref().is_some_and(|nat| nat.reserved.forwards_to(subscriber, protocol));
        if is_any_left { Err(Failure::NotAuthorized) } else { Ok(Granted::NOTHING) }
    }

    /// Takes away the lease with the ends of `record`, and returns whether there was one.
    pub(super) fn revoke(&self, state: &mut State<'_, L>, record: &Flow<L>) -> bool {
        let ends = record.as_ipv4();
        let found = record_of(state, Forward::new(ends.protocol(), ends.external(), ends.inside()));
        let Some((slot, record)) = found.filter(|(_, it)| it.is_lease()) else { return false };
        replace_lease(state, slot, record, None);
        pcp_clients::forget(state, *ends.inside().ip());
        true
    }

    /// The lease that has the subscriber's end of a packet from `side`, in a shard that has any.
    pub(super) fn lease_at(
        &self,
        state: &State<'_, L>,
        side: Side,
        protocol: Protocol,
        end: SocketAddrV4,
    ) -> Option<Forward> {
        state
            .derived()
            .lease_at(side, protocol, end)
            .filter(|it| self.plan.may_lease(state.shard(), *it.inside.ip()))
    }
}
