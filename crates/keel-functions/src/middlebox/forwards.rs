//! How a static forward gets its port, and gives it back.
//!
//! The policy only keeps others from being given the port. The forward has it by a record, a mapping that counts its flows, which is
//! made as soon as the port is free: by the node, or else by the first flow. So a port changes hands by the same rules as any other,
//! whichever versions of the policy its shard's owners have.
//!
//! A range, and 1:1 NAT, are a forward for each port. Their records are made only *on demand*, by a flow, and end after the last.

use std::net::SocketAddrV4;
use std::time::Duration;

use keel_packet::{Headers, Protocol};
use keel_state::{Side, Slot};

use super::Middlebox;
use crate::flow::Port;
use crate::mapping::{ForwardRecord, Lease};
use crate::{DropReason, Flow, Forward, ForwardedPort, Layout, State, flow};

/// A forward's record looks this often whether it is still wanted.
const REVIEW: Duration = Duration::from_secs(5);
/// A lease looks this often whether its subscriber may still have any.
const REVIEW_OF_LEASE: Duration = Duration::from_secs(30);
/// A subscriber may have thousands that are on demand, so those look again when their last flow ends.
const REVIEW_IN_USE: Duration = Duration::from_secs(86_400);

impl<L: Layout> Middlebox<L> {
    /// The forward that the policy has for the subscriber's end of a packet from `side`.
    pub(super) fn listed_forward(&self, side: Side, headers: &Headers<L::End>) -> Option<Forward> {
        let (local, _) = flow::local_and_remote(side, &headers.ipv4()?);
        self.plan.nat.as_ref()?.reserved.forward_at(side, headers.protocol(), local)
    }

    /// The same, if it has its port or can take it, or else a lease.
    #[inline(always)]
    pub(super) fn usable_forward(
        &self,
        state: &State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
    ) -> Option<Forward> {
        let (local, _) = flow::local_and_remote(side, &headers.ipv4()?);
        if !self.plan.nat.as_ref()?.reserved.may_have(side, *local.ip()) && !state.derived().has_leases() {
            return None;
        }
        self.usable_forward_at(state, side, headers.protocol(), local)
    }

    #[inline(never)]
    fn usable_forward_at(
        &self,
        state: &State<'_, L>,
        side: Side,
        protocol: Protocol,
        end: SocketAddrV4,
    ) -> Option<Forward> {
        let listed = self.plan.nat.as_ref()?.reserved.forward_at(side, protocol, end);
        let usable = listed.filter(|it| state.derived().port_of(&self.plan, it) != ForwardedPort::Taken);
        usable.or_else(|| self.lease_at(state, side, protocol, end))
    }

    /// Gives one of [the shard's forwards](crate::Plan::forwards_in) its port and logs that, if the port is free and there is room.
    pub fn take_up(&mut self, state: &mut State<'_, L>, forward: &Forward) -> Result<(), DropReason> {
        self.check_policy()?;
        if self.usable_forward_at(state, Side::Outside, forward.protocol, forward.external) != Some(*forward)
        {
            return Err(DropReason::PoolFull);
        }
        let (_, records) = state.derived().own_flows_and_records((*forward.inside.ip()).into());
        if records.is_none() && !state.derived().admits_subscriber() {
            return Err(DropReason::SubscribersFull);
        }
        self.join_forward(state, *forward, Side::Inside, 0)
    }

    /// A new `flow` that is not translated yet, with the port of a usable forward. There is then room for its record.
    #[inline(never)]
    pub(super) fn with_forwarded_port(
        &mut self,
        state: &mut State<'_, L>,
        flow: Flow<L>,
        forward: Forward,
    ) -> Result<Flow<L>, DropReason> {
        let flow = flow.with_port(Port::Shared(forward.external));
        let join =
            |this: &mut Self, state: &mut State<'_, L>| this.join_forward(state, forward, flow.opener(), 1);
        if flow.is_tunnel() { self.in_place_of_earlier(state, flow, join) } else { join(self, state) }
            .map(|()| flow)
    }

    /// Counts so many new `flows` of a usable forward, which `opener` opens. There is then room for their records.
    #[inline(never)]
    pub(super) fn join_forward(
        &mut self,
        state: &mut State<'_, L>,
        forward @ Forward { protocol, external, inside, .. }: Forward,
        opener: Side,
        flows: usize,
    ) -> Result<(), DropReason> {
        let mut record = ForwardRecord::<L>::between(protocol, inside, external);
        if self.plan.block_around(external.port()).is_none() {
            record = ForwardRecord::of(record.outside_blocks());
        }
        let found = ForwardRecord::find(state, Side::Outside, &record);
        let (is_new_block, records) =
            (state.derived().is_block_free(external), flows + usize::from(found.is_none()));
        self.account_for_port(state, record.subscriber_name(), external, is_new_block, records)?;
        match found {
            Some((_, known)) => *record.contents_mut() = known.contents(),
            None if !self.lists_alone(forward) => record = record.on_demand(opener),
            None => {}
        }
        record.contents_mut().flows += flows as u64;
        state.put(found.map(|(slot, _)| slot), &until_review(state, record)).expect("there is room");
        Ok(())
    }

    /// Puts off the deadline of a forward's `record`, and returns true, unless neither a flow nor the policy has that any more.
    #[cold]
    pub(super) fn keep_forward(&self, state: &mut State<'_, L>, slot: Slot, record: &Flow<L>) -> bool {
        let (ends, record) = (record.as_ipv4(), ForwardRecord::of(*record));
        if record.lease().is_some_and(|it| state.now().millis_since(it.until) >= 0) {
            replace_lease(state, slot, record, None);
            return true;
        } else if record.is_lease() && !self.plan.may_lease(state.shard(), *ends.inside().ip()) {
            return self.revoke(state, &record);
        }
        let is_wanted = record.contents().flows > 0
            || record.is_lease()
            || self.lists_alone(Forward::new(ends.protocol(), ends.external(), ends.inside()));
        if is_wanted {
            state.update(slot, &until_review(state, record));
        }
        is_wanted
    }

    fn lists_alone(&self, forward: Forward) -> bool {
        self.plan.nat.as_ref().is_some_and(|nat| nat.reserved.lists_alone(forward))
    }
}

pub(super) fn until_review<L: Layout>(state: &State<'_, L>, record: ForwardRecord<L>) -> Flow<L> {
    if let Some(Lease { until, .. }) = record.lease() {
        let review = state.now().after(REVIEW_OF_LEASE);
        return record.with_deadline(if until.millis_since(review) < 0 { until } else { review });
    }
    let waits_for_flows = record.is_on_demand() && record.contents().flows > 0;
    record.with_deadline(state.now().after(if waits_for_flows { REVIEW_IN_USE } else { REVIEW }))
}

/// Gives the record in `slot` a `lease`, or takes that away. The occupancy would not notice an update of it.
pub(super) fn replace_lease<L: Layout>(
    state: &mut State<'_, L>,
    slot: Slot,
    record: ForwardRecord<L>,
    lease: Option<Lease>,
) {
    let record = until_review(state, record.with_lease(lease));
    state.remove(slot);
    state.insert(&record).expect("it takes the room that it had");
}

/// Counts a `flow` that has ended, and that shared the port of a forward.
#[cold]
pub(super) fn leave<L: Layout>(state: &mut State<'_, L>, flow: &Flow) {
    let sought = ForwardRecord::<L>::between(flow.protocol(), flow.inside(), flow.external());
    if let Some((slot, mut record)) = ForwardRecord::find(state, Side::Outside, &sought) {
        record.contents_mut().flows = record.contents().flows.saturating_sub(1);
        state.update(slot, &if record.is_on_demand() { until_review(state, record) } else { *record });
    }
}
