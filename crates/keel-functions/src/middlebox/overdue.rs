//! Flows that a fault keeps beyond their deadlines (rule 9): which those are, what they let through, and when their room is needed.

use std::net::IpAddr;

use keel_packet::{Endpoint, Headers};
use keel_state::{Cut, Derived, ShardTime, Side, Slot, Vitality};

use super::Middlebox;
use crate::{DropReason, Flow, Layout, Occupancy, Realm, State, former, mapping};

/// How long after its deadline a flow may still pass a packet (rule 9).
const LATEST_MS: i32 = 1000;

impl<L: Layout> Middlebox<L> {
    /// Whether a packet from `side` may go on with a flow. Only its subscriber takes up one that is dormant or suspended.
    #[inline(always)]
    pub(super) fn is_live(&self, state: &State<'_, L>, flow: &Flow<L>, side: Side) -> bool {
        let least = if side == Side::Inside { Vitality::Dormant } else { Vitality::Live };
        !flow.is_resting() && (!state.is_past_deadline(flow) || self.vitality(state, *flow) >= least)
    }

    #[cold]
    #[inline(never)]
    fn vitality(&self, state: &State<'_, L>, flow: Flow<L>) -> Vitality {
        state.vitality(self, &flow)
    }

    /// Whether a packet from outside goes on with a suspended flow. It does if it could open one in its place, since that flow may be live.
    #[cold]
    #[inline(never)]
    pub(super) fn is_called_again(
        &self,
        state: &mut State<'_, L>,
        flow: Flow<L>,
        headers: Headers<L::End>,
    ) -> Result<bool, DropReason> {
        Ok(self.vitality(state, flow) == Vitality::Suspended
            && self.inside_end(state, Side::Outside, &headers)? == flow.inside())
    }

    /// Whether any of the flows that a mapping or a permit counts is neither dormant, suspended nor waiting for its turn to expire.
    #[inline(never)]
    pub(crate) fn has_live_flow(&self, state: &mut State<'_, L>, counter: &Flow<L>) -> bool {
        let port_shared_by = |flow: &Flow<L>| (flow.is_flow() && flow.shares_port()).then(|| port_of(flow));
        // Any port's flows may be among those left out. A caller that is refused can try again, and one that is let in stays in.
        if !state.list_overdue(port_shared_by) {
            return false;
        }
        let (port, called) = (port_of(counter), *counter.as_ipv4().remote().ip());
        let has_ended = |slot| state.peek(slot).is_some_and(|it| !self.is_live(state, it, Side::Outside));
        let is_waiting = |&slot: &Slot| {
            state.peek(slot).is_some_and(|flow| {
                port_shared_by(flow) == Some(port)
                    && (called.is_unspecified() || called == *flow.as_ipv4().remote().ip())
                    && !flow.has_lapsed()
                    && has_ended(slot)
                    && former::slots(state, flow).all(has_ended)
            })
        };
        let awake = counter.tally.saturating_sub(state.derived().dormant().of(counter.as_ipv4())) as usize;
        let listed = state.listed_in(port);
        listed.len() < awake || listed.filter(is_waiting).take(awake).count() < awake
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
            Cut::Partition => true,
            // It has most likely ended, so it must not hold a port open for want of its mark.
            Cut::Suspected => !flow.shares_port() || self.marks_dormancy(),
        }
    }

    /// Whether a flow is dormant, and would have had its rest by now if it had expired.
    pub(super) fn has_slept_through_rest(&self, state: &State<'_, L>, flow: Flow<L>) -> bool {
        let rested_ms = state.now().millis_since(flow.deadline).saturating_sub(LATEST_MS);
        i64::from(rested_ms) >= self.plan.port_rest().as_millis() as i64
            && self.has_slept_since_deadline(state, flow)
    }

    /// Whether every node knows the [mark](Flow::has_lapsed) of a dormant flow.
    pub(super) fn marks_dormancy(&self) -> bool {
        self.format.runtime >= 15
    }

    /// A flow with that mark, if it has been `dormant_since` some time, or else without it. `None` if it is so already.
    ///
    /// An outage may have kept it live long after its deadline. That is then put off, since its port's rest counts from there.
    pub(super) fn marked(&self, flow: &Flow<L>, dormant_since: Option<ShardTime>) -> Option<Flow<L>> {
        // An owner of an earlier format would not take the mark off again.
        if !self.marks_dormancy() || !flow.is_flow() || flow.has_lapsed() == dormant_since.is_some() {
            return None;
        }
        let mut marked = flow.lapsed(dormant_since.is_some());
        let more_ms = dormant_since.map_or(0, |it| it.millis_since(flow.deadline) - LATEST_MS);
        marked.deadline = ShardTime(flow.deadline.0.wrapping_add_signed(more_ms.max(0)));
        Some(marked)
    }

    /// Whether a flow has been dormant, and has let nothing in since its deadline.
    fn has_slept_since_deadline(&self, state: &State<'_, L>, flow: Flow<L>) -> bool {
        match self.vitality(state, flow) {
            Vitality::Live | Vitality::Suspended => false,
            Vitality::Dormant => flow.has_lapsed() || !self.marks_dormancy(),
            // One that was ended on purpose has lost its own deadline.
            Vitality::Overdue => {
                flow.has_lapsed() && flow.deadline.millis_since(state.overdue_deadline()) > 0
            }
        }
    }

    /// The part in use of whichever is shortest: the flow's quotas of flows, closed connections and ports, its address's blocks, the entries for
    /// subscribers, a table with so many `records` and `vacancies`, and the outside's share of each. In a resize the smaller size counts.
    pub(super) fn fullness_for(
        &self,
        occupancy: &Occupancy,
        flow: &Flow<L>,
        records: usize,
        vacancies: usize,
    ) -> f32 {
        let (subscriber, blocks) = (flow.subscriber(), occupancy.ports().free_blocks());
        let (class, is_inbound) = (self.plan.class_of(subscriber), flow.opener() == Side::Outside);
        let (own, visits) =
            (occupancy.own_flows_and_records(subscriber).0, occupancy.inbound().of(subscriber));
        let nat = self.plan.nat.as_ref().filter(|_| flow.is_translated());
        let most_ports =
            class.translation.zip(nat).map(|(it, nat)| it.block_limit.saturating_mul(nat.port_block));
        let ports = || Some(occupancy.holding_of(&self.plan, subscriber)?.ports_in_use());
        let free_blocks = || blocks.count(occupancy.place_of(*flow.as_ipv4().external().ip()));
        let entries = Derived::<Flow<L>>::used(occupancy)[0] as usize;
        let vacant_entries = occupancy.vacant_subscribers();
        let closed = if is_inbound { visits.closed } else { own.closed };
        let uses = [
            Some(occupancy.flow_usage(&self.plan, records)),
            Some((own.live as usize, class.quotas.live_flows as usize)),
            flow.counts_as_closed().then_some((closed as usize, class.quotas.closed_flows as usize)),
            Some((entries, self.plan.subscribers_per_shard().min(entries + vacant_entries))),
            most_ports.and_then(|most| Some((ports()?, most))),
            nat.map(|_| (blocks.per_address() - free_blocks(), blocks.per_address())),
        ];
        let uses_by_outside = is_inbound.then(|| {
            let free = self.free_among(occupancy, records, vacancies);
            let (records, entries) = (occupancy.inbound_records(), occupancy.inbound().subscribers());
            [
                Some(((own.live + visits.live) as usize, Self::inbound_quota(class) as usize)),
                most_ports
                    .filter(|_| !occupancy.is_forwarded(flow.as_ipv4()))
                    .map(|most| (visits.total() as usize, most / 2)),
                Some((records, self.inbound_share_of(records, free))),
                Some((entries, self.inbound_share_of(entries, vacant_entries))),
                nat.map(|nat| {
                    let share =
                        (self.plan.limits.inbound_share * blocks.per_address() as f64).ceil() as usize;
                    (occupancy.inbound().blocks_beside(nat.block_of(flow.as_ipv4().external())), share)
                }),
            ]
        });
        let uses = uses.into_iter().chain(uses_by_outside.into_iter().flatten());
        uses.flatten().map(|(used, all)| used as f32 / all as f32).fold(0.0, f32::max)
    }

    /// Ends a record while a cut is remembered. A flow that is dormant ends because its room is needed. It has let nothing in since its
    /// deadline, so its port's rest counts from then.
    #[cold]
    #[inline(never)]
    pub(super) fn reclaim(&mut self, state: &mut State<'_, L>, slot: Slot) {
        let flow = state.get(slot);
        let is_dormant = self.has_slept_since_deadline(state, flow);
        self.time_out(state, slot);
        if is_dormant
            && !flow.has_former()
            && let Some((slot, mut resting)) = mapping::find(state, Side::Inside, &flow)
            && resting.is_resting()
        {
            let now = state.now();
            let left_ms =
                resting.deadline.millis_since(now) - (now.millis_since(flow.deadline) - LATEST_MS).max(0);
            resting.deadline = ShardTime(now.0.wrapping_add_signed(left_ms.max(0)));
            state.update(slot, &resting);
        }
    }
}

/// A record's protocol and external end, in one word.
fn port_of<L: Layout>(record: &Flow<L>) -> u64 {
    let (protocol, external) = (record.as_ipv4().protocol_number(), record.as_ipv4().external());
    u64::from(protocol) << 48 | u64::from(external.ip().to_bits()) << 16 | u64::from(external.port())
}
