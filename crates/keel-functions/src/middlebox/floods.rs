//! A worker's part in noticing a flood from outside, and in recovering from it. Only packets that are dropped come here.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use keel_packet::ip;
use keel_state::Side;

use super::Middlebox;
use crate::{DropCounts, Flow, Layout, Plan, State, mapping};

impl<L: Layout> Middlebox<L> {
    /// What has been dropped since the last call, once it [remembers drops](Self::remember_drops).
    pub fn take_drop_counts(&mut self) -> DropCounts {
        self.drop_counter.take()
    }

    /// Goes by another form of the same version of its plan, such as one that is [avoiding](Plan::avoiding) addresses, until it is
    /// given the next version. Returns the one that this has replaced, if any.
    pub fn vary_plan(&mut self, plan: Arc<Plan>) -> Option<Arc<Plan>> {
        let is_new = plan.policy().version == self.plan.policy().version && !Arc::ptr_eq(&plan, &self.plan);
        is_new.then(|| std::mem::replace(&mut self.plan, plan))
    }

    /// [Ends](Self::end) a flow, unless it has had a packet since this copy was made.
    pub fn end_if_silent(&mut self, state: &mut State<'_, L>, flow: &Flow<L>) -> bool {
        let is_same = |it: Flow<L>| (it.packets(), it.opener()) == (flow.packets(), flow.opener());
        mapping::find(state, Side::Inside, flow).is_some_and(|(_, it)| is_same(it)) && self.end(state, flow)
    }

    #[inline(always)]
    pub(super) fn count_drop(&mut self, side: Side, packet: &[u8]) {
        if side == Side::Outside && self.drop_counter.samples_next() {
            self.count_destination(packet);
        }
    }

    /// The same for fragments, which are dropped some time after they came.
    pub(super) fn count_drops_to(&mut self, side: Side, destination: IpAddr, packets: usize) {
        for _ in 0..packets {
            if side == Side::Outside && self.drop_counter.samples_next() {
                self.count_address(destination);
            }
        }
    }

    #[inline(never)]
    fn count_destination(&mut self, packet: &[u8]) {
        if let Ok((_, destination)) = ip::addresses(packet) {
            self.count_address(destination);
        }
    }

    fn count_address(&mut self, destination: IpAddr) {
        let address = self.plan.subscriber_name_at(SocketAddr::new(destination, 0));
        if self.plan.is_subscriber(destination)
            || address.id().ipv4().is_some_and(|it| self.plan.is_in_pool(it) || self.plan.is_unused(it))
        {
            self.drop_counter.note(address);
        }
    }
}
