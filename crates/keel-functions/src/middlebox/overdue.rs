//! Flows that a fault keeps beyond their deadlines (rule 9): which those are, what they let through, and how they wake.

use std::net::IpAddr;

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Endpoint, Headers, Protocol, Transport};
use keel_state::{Cut, Side, Vitality};

use super::Middlebox;
use super::effort::{FEW, MOST, Miss};
use crate::flow::Sharer;
use crate::{DropReason, Flow, Layout, Note, Realm, State, block_log, former, listing, mapping};

impl<L: Layout> Middlebox<L> {
    /// Whether a flow is within its timeout, or a fault has made up for that.
    #[inline(always)]
    pub(super) fn is_live(&self, state: &State<'_, L>, flow: &Flow<L>) -> bool {
        !flow.is_resting() && (!state.is_past_deadline(flow) || self.vitality(state, *flow) == Vitality::Live)
    }

    /// Whether a packet from `side` may go on with a flow: it is live, or it sleeps and that is its subscriber's.
    #[inline]
    pub(super) fn is_open_to(&self, state: &State<'_, L>, flow: &Flow<L>, side: Side) -> bool {
        self.is_live(state, flow) || side == Side::Inside && self.may_wake(state, *flow)
    }

    #[cold]
    #[inline(never)]
    fn vitality(&self, state: &State<'_, L>, flow: Flow<L>) -> Vitality {
        state.vitality(self, &flow)
    }

    /// It may have ended, so it keeps no verdict: today's rules must allow it.
    #[cold]
    #[inline(never)]
    fn may_wake(&self, state: &State<'_, L>, flow: Flow<L>) -> bool {
        let least = if self.has_outdated_port(state, &flow) { Vitality::Owed } else { Vitality::Asleep };
        !flow.is_resting()
            && self.vitality(state, flow) >= least
            && !self.plan.forbids(state.shard(), &state.derived().listed(&flow))
            && self.infrastructure.check(flow.inside().address(), flow.remote().address()).is_ok()
    }

    /// Whether a flow shares a port that it would not be given today: that of a forward or a lease which has gone, or of a mapping of
    /// another kind, unless flows that are awake keep that anyway.
    pub(super) fn has_outdated_port(&self, state: &State<'_, L>, flow: &Flow<L>) -> bool {
        let listed = state.derived().listed(flow);
        if listed.listed_sharer() != Some(Sharer::Mapping) {
            return flow.shares_port() && !self.plan.keeps_port_open(state.shard(), &listed);
        }
        let filtering = self.plan.class_of(flow.subscriber()).translation.map(|it| it.filtering);
        mapping::peek(state, flow).is_some_and(|it| {
            it.flows() <= state.derived().sleeping().of(it.as_ipv4()) + u64::from(!flow.is_asleep())
                && self.plan.has_outdated_mapping(
                    &listed.marked_with_old_filtering(Some(it.filtering()) != filtering),
                )
        })
    }

    /// Whether a packet wakes a flow that is not live. The subscriber's does, unless it begins another connection. One from outside does
    /// if the flow is owed time, and the packet could open another in its place.
    #[cold]
    #[inline(never)]
    pub(super) fn is_woken_by(
        &self,
        state: &mut State<'_, L>,
        flow: Flow<L>,
        side: Side,
        headers: Headers<L::End>,
    ) -> Result<bool, DropReason> {
        let is_syn = matches!(
            headers.transport,
            Transport::Tcp(Segment { kind: Kind::Syn { .. }, acknowledgement: None, .. })
        );
        let is_sought = match side {
            Side::Inside => !is_syn,
            Side::Outside => {
                self.vitality(state, flow) == Vitality::Owed
                    && self.inside_end(state, side, &headers)? == flow.inside()
            }
        };
        let wakes = is_sought && self.may_wake(state, flow);
        if wakes {
            self.check_policy()?;
            if self.plan.class_of(flow.subscriber()).logs_flows {
                block_log::flows::check_room(state, self.plan.log.as_ref(), side)?;
            }
        }
        Ok(wakes)
    }

    /// Counts a flow that has just woken, and logs it as one that opens, since it may have been taken to have ended.
    #[cold]
    #[inline(never)]
    pub(super) fn note_woken(&mut self, state: &mut State<'_, L>, flow: Flow<L>) {
        self.notes.count(Note::FlowsWoken);
        self.log_flow(state, &flow.asleep(false));
    }

    /// Whether a record that is due may sleep. None may stand in the way of what an operator has changed.
    pub(super) fn lets_sleep(&self, record: &Flow<L>) -> bool {
        let external = record.as_ipv4().external();
        let is_in_the_way = |nat: &crate::plan::NatPlan| {
            !self.plan.lists_forward(record.as_ipv4())
                && (nat.is_retired(*external.ip()) || nat.is_kept_from(record.subscriber().ipv4(), external))
        };
        match record.is_flow() {
            true => {
                self.plan.has_subscriber_of(record)
                    && !self.plan.nat.as_ref().is_some_and(|nat| record.is_translated() && is_in_the_way(nat))
            }
            false => !record.is_waiting_syn(),
        }
    }

    /// Whether any of the flows that a mapping or a permit counts is neither asleep nor waiting for its turn to expire.
    #[inline(never)]
    pub(crate) fn has_live_flow(&self, state: &mut State<'_, L>, counter: &mapping::SharedPort<L>) -> bool {
        let ends = counter.as_ipv4();
        if counter.flows() <= state.derived().sleeping().of(ends) {
            return false;
        }
        let (port, called) = (listing::of_port(ends), *ends.remote().ip());
        let is_its_own = |flow: &Flow| {
            flow.shares_port()
                && listing::of_port(flow) == port
                && (called.is_unspecified() || called == *flow.remote().ip())
        };
        let is_proof = |state: &State<'_, L>, _, flow: &Flow<L>| {
            let is_live = |slot| state.peek(slot).is_some_and(|it| self.is_live(state, it));
            is_its_own(flow.as_ipv4())
                && (self.is_live(state, flow) || former::slots(state, flow).any(is_live))
        };
        // While expiry keeps up, the count is proof enough. If it does not, and the worker has no time to look, the caller can try again.
        let is_behind = state.is_expiry_behind();
        let closed = ends.is(Protocol::Tcp).then(|| listing::of_closed(counter.subscriber()));
        [port].into_iter().chain(closed).any(|list| {
            let reach = if is_behind && self.effort.has_any(state.worker_time()) { MOST } else { FEW };
            self.find_listed(state, list, reach, is_proof)
                .map_or_else(|miss| miss == Miss::OutOfReach && !is_behind, |_| true)
        })
    }

    /// Whether a cut may keep either end's packets from a flow.
    pub(super) fn crosses(&self, flow: &Flow<L>, cut: &Cut) -> bool {
        let remote = flow.remote().address();
        let is_hairpin = self.plan.is_hairpinned(remote);
        // Without NAT, packets between subscribers leave, and an outside router sends them back.
        let is_routed_back = !is_hairpin && self.plan.is_subscriber(remote);
        let inside = match flow.realm() {
            Some(Realm::Softwire(tunnel)) => IpAddr::V6(tunnel),
            _ => Realm::unqualified(flow.inside()).address(),
        };
        let other_shard = || match remote {
            IpAddr::V4(remote) => self.plan.steer(Side::Outside, remote).ok(),
            IpAddr::V6(remote) => self.plan.shard_of_ipv6(remote),
        };
        match cut {
            // Only the other shard knows where the other end of a hairpin is.
            Cut::Routes(Side::Inside, lost) => {
                is_hairpin || lost.contains(inside) || is_routed_back && lost.contains(remote)
            }
            Cut::Routes(Side::Outside, lost) => {
                !is_hairpin && lost.contains(remote) || is_routed_back && lost.contains(inside)
            }
            Cut::Shards(stopped) => {
                (is_hairpin || is_routed_back)
                    && other_shard().is_some_and(|it| stopped.binary_search(&it).is_ok())
            }
            Cut::Partition | Cut::Suspected => true,
        }
    }
}
