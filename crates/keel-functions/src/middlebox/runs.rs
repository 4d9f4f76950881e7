//! Where the middlebox meets the [runs in the log](crate::block_log::runs).

use std::net::SocketAddrV4;

use super::Middlebox;
use crate::block_log::runs::Tending;
use crate::{DropReason, Layout, Run, State, SubscriberName};

impl<L: Layout> Middlebox<L> {
    fn tending(&self, state: &State<'_, L>) -> Option<Tending<'_>> {
        Some(Tending {
            nat: self.plan.nat.as_ref()?,
            log: self.plan.log.as_ref()?,
            now_ms: self.log_time_ms(state),
        })
    }

    /// Takes one of the [runs to tend](crate::Occupancy::runs_to_tend) a step further, and returns whether it has.
    pub fn tend_run(&mut self, state: &mut State<'_, L>, run: Run) -> bool {
        self.check_policy().is_ok() && self.tending(state).is_some_and(|it| it.tend(state, run) == Ok(true))
    }

    /// Whether the log names `subscriber` already for the free block of an `external` port.
    #[inline(never)]
    pub(super) fn is_in_logged_run(
        &self,
        state: &mut State<'_, L>,
        subscriber: SubscriberName,
        external: SocketAddrV4,
    ) -> Result<bool, DropReason> {
        let has_runs = !state.derived().runs().is_empty() && state.derived().has_log();
        self.tending(state).filter(|_| has_runs).map_or(Ok(false), |it| it.names(state, subscriber, external))
    }
}
