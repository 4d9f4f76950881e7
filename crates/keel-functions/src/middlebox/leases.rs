//! The mappings that subscribers make by PCP and NAT-PMP.
//!
//! A *lease* is a [forward](super::forwards) that only its record has, and not the policy. When it ends, the record stays as one that
//! was made on demand: until its flows have ended, and its port has rested.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_packet::{Headers, Protocol};
use keel_state::{Side, Slot};

use super::Middlebox;
use super::forwards::{replace_lease, until_review};
use crate::mapping::{ForwardRecord, Lease};
use crate::pcp::{Failure, Granted, Wish};
use crate::{Flow, Forward, ForwardedPort, Layout, State};

fn record_of<L: Layout>(state: &mut State<'_, L>, forward: Forward) -> Option<(Slot, ForwardRecord<L>)> {
    let sought = ForwardRecord::<L>::between(forward.protocol, forward.inside, forward.external);
    ForwardRecord::find(state, Side::Inside, &sought).filter(|(_, it)| it.is_forward())
}

impl<L: Layout> Middlebox<L> {
    /// Whether a subscriber of this shard may have leases.
    pub(super) fn may_lease(&self, state: &State<'_, L>, subscriber: Ipv4Addr) -> bool {
        self.plan.pcp().is_some()
            && self.plan.shard_of_inside(subscriber.into()) == Some(state.shard())
            && self.plan.class_of(subscriber).translation.is_some()
    }

    /// Makes, renews or ends one. The `request` is what its subscriber's limits are shown.
    pub(super) fn lease(
        &mut self,
        state: &mut State<'_, L>,
        request: &Headers<L::End>,
        subscriber: Ipv4Addr,
        wish: Wish,
    ) -> Result<Granted, Failure> {
        let (settings, nat) = self.plan.pcp().zip(self.plan.nat.as_ref()).ok_or(Failure::NotAuthorized)?;
        let inside = SocketAddrV4::new(subscriber, wish.inside_port);
        let lifetime_s = wish.lifetime_s.min(settings.max_lifetime_s);
        let will_do = |external| {
            (!wish.insists || wish.is_met_by(external)).then_some(()).ok_or(Failure::CannotProvideExternal)
        };
        if let Some(forward @ Forward { external, .. }) =
            nat.reserved.forward_at(Side::Inside, wish.protocol, inside)
        {
            return match state.derived().port_of(&self.plan, &forward) {
                _ if lifetime_s == 0 => Err(Failure::NotAuthorized),
                ForwardedPort::Taken => Err(Failure::NoResources),
                _ => will_do(external).map(|()| Granted { external, lifetime_s }),
            };
        }
        let lease = Lease {
            nonce: wish.nonce,
            granted: state.now(),
            until: state.now().after(Duration::from_secs(lifetime_s.into())),
        };
        let known =
            state.derived().lease_at(Side::Inside, wish.protocol, inside).and_then(|it| record_of(state, it));
        if let Some((slot, record)) = known {
            let external = record.as_ipv4().external();
            if record.lease().is_some_and(|it| it.nonce != wish.nonce) {
                return Err(Failure::NotAuthorized);
            } else if lifetime_s > 0 && self.may_have(state, subscriber, external) {
                will_do(external)?;
                state.update(slot, &until_review(state, record.with_lease(Some(lease))));
                return Ok(Granted { external, lifetime_s });
            }
            replace_lease(state, slot, record, None);
            state.end_step();
        }
        if lifetime_s == 0 {
            return Ok(Granted::NOTHING);
        } else if state.derived().leases_of(subscriber).count() >= settings.mapping_limit as usize {
            return Err(Failure::OverQuota);
        }
        let metered = self.check_room(state, Side::Inside, request, subscriber.into(), None, false)?;
        let external = self.port_for(state, inside, wish)?;
        will_do(external)?;
        let forward = Forward::new(wish.protocol, external, inside);
        self.join_forward(state, forward, Side::Inside, 0)?;
        let (slot, record) = record_of(state, forward).expect("it has just been stored");
        replace_lease(state, slot, record, Some(lease));
        metered.inspect(|&it| self.rate_limiter.spend(it));
        Ok(Granted { external, lifetime_s })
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
    ) -> Result<SocketAddrV4, Failure> {
        let (subscriber, occupancy) = (*inside.ip(), state.derived());
        let (nat, translation) = self
            .plan
            .nat
            .as_ref()
            .zip(self.plan.class_of(subscriber).translation)
            .ok_or(Failure::NotAuthorized)?;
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
        Ok(suggested.map_or(drawn.map(|(external, _)| external), Ok)?)
    }

    /// Ends those of a subscriber and a protocol that NAT-PMP has made.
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
        Ok(Granted::NOTHING)
    }

    /// Ends the lease with the ends of `record`, and returns whether there was one.
    pub(super) fn revoke(&self, state: &mut State<'_, L>, record: &Flow<L>) -> bool {
        let ends = record.as_ipv4();
        let found = record_of(state, Forward::new(ends.protocol(), ends.external(), ends.inside()));
        found
            .filter(|(_, it)| it.is_lease())
            .map(|(slot, record)| replace_lease(state, slot, record, None))
            .is_some()
    }

    /// The lease that has the subscriber's end of a packet from `side`, in a shard that has any.
    pub(super) fn lease_at(
        &self,
        state: &State<'_, L>,
        side: Side,
        protocol: Protocol,
        end: SocketAddrV4,
    ) -> Option<Forward> {
        state.derived().lease_at(side, protocol, end).filter(|it| self.may_lease(state, *it.inside.ip()))
    }
}
