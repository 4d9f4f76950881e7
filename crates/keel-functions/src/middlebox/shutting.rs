//! Ends all the flows of a port that lets callers in. Each new caller keeps such a port open for the next, so to list its flows and
//! then end them is a race. The port is shut first, in its own record, and that holds through a takeover.

use std::ops::ControlFlow;

use keel_state::Side;

use super::Middlebox;
use super::effort::FEW;
use crate::flow::Class;
use crate::mapping::SharedPort;
use crate::{Flow, Layout, State, listing, mapping};

/// A port that its subscriber has opened again is left open after so many steps.
const STEPS_WHILE_OPEN: usize = 1024;
/// In case a count has been damaged. The lists of other ports may also be in the way, by [`FEW`] records for a step.
const MOST_STEPS: usize = 1 << 16;

impl<L: Layout> Flow<L> {
    /// Whether it counts the flows that share a port: all of them, or as a permit those with one remote address.
    pub fn counts_flows(&self) -> bool {
        let is_permit = self.is_permit() && !self.is_half_of_stream() && !self.is_pcp_client();
        (self.class() == Class::Mapping || is_permit) && !self.is_resting()
    }

    /// Whether such a record is for one remote address only.
    pub fn is_permit(&self) -> bool {
        self.class() == Class::Permit
    }
}

/// Whether a `record` that was listed has gone, and one on another external address has its inside key now. A flow with former
/// connections may only have changed places with one.
pub(super) fn has_moved<L: Layout>(state: &mut State<'_, L>, record: &Flow<L>) -> bool {
    mapping::find(state, Side::Inside, record).is_some_and(|(_, it)| {
        it.as_ipv4().external().ip() != record.as_ipv4().external().ip() && !(it.is_flow() && it.has_former())
    })
}

impl<L: Layout> Middlebox<L> {
    /// One `step` towards ending all that a record [counts](Flow::counts_flows): shuts it, and looks for a flow that is to be
    /// [ended](Self::end) next. Sleepers are left, as they let nobody in, and so is a port that the policy or a lease keeps open.
    pub fn next_flow_of(
        &self,
        state: &mut State<'_, L>,
        record: &Flow<L>,
        step: usize,
    ) -> ControlFlow<(), Option<Flow<L>>> {
        if has_moved(state, record) {
            return ControlFlow::Break(());
        }
        let Some((was_shut, counter)) = self.shut(state, record, true) else { return ControlFlow::Break(()) };
        let ends = counter.as_ipv4();
        let is_shut = was_shut || counter.is_forward();
        let asleep = match counter.is_permit() {
            true => state.derived().sleeping().of(ends),
            false => state.derived().sleeping().of(&mapping::mapping_of(ends)),
        };
        if counter.flows() <= asleep
            || counter.is_lease()
            || counter.is_forward() && self.plan.lists_forward(ends)
            || step >= if is_shut { MOST_STEPS } else { STEPS_WHILE_OPEN }
        {
            return ControlFlow::Break(());
        }
        let is_counted = |_: &State<'_, L>, _, flow: &Flow<L>| {
            flow.is_flow()
                && flow.shares_port()
                && listing::of_port(flow.as_ipv4()) == listing::of_port(ends)
                && (!counter.is_permit() || flow.as_ipv4().remote().ip() == ends.remote().ip())
        };
        let lists = [listing::of_port(ends), listing::of_closed(counter.subscriber())];
        let found = lists.into_iter().find_map(|list| self.find_listed(state, list, FEW, is_counted).ok());
        ControlFlow::Continue(found.map(|slot| state.get(slot)))
    }

    /// Shuts the mapping or the permit with the keys of `record`, or opens it again. Returns it, after whether it was shut.
    pub(super) fn shut(
        &self,
        state: &mut State<'_, L>,
        record: &Flow<L>,
        is_shut: bool,
    ) -> Option<(bool, SharedPort<L>)> {
        let found = record.counts_flows().then(|| SharedPort::find(state, Side::Inside, record))?;
        let (slot, counter) = found.filter(|(_, it)| it.counts_flows())?;
        // An owner of format 16 would not open it for its subscriber's next flow.
        if counter.is_shut_to_callers() != is_shut && !counter.is_forward() && self.format.runtime >= 17 {
            state.update(slot, &counter.shut_to_callers(is_shut));
        }
        Some((counter.is_shut_to_callers(), counter))
    }
}
