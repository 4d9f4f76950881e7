//! Gives a subscriber that has no free TCP port the port of one of its own cleanly closed connections (RFC 6888, REQ-8).
//!
//! Those are [listed](listing::of_closed), oldest first. The ones that a search cannot use go last, so the next begins with others.

use keel_packet::{Endpoint, Headers, Protocol};
use keel_state::{Record, Side, Timeout};

use super::Middlebox;
use super::effort::MOST;
use super::opening::Allowed;
use crate::plan::Translation;
use crate::tcp::Phase;
use crate::{DropReason, Flow, Layout, Note, State, former, listing, mapping};

/// A server takes no new connection on the ends of one that it has closed for this long, if it is like Linux.
const TIME_WAIT_MS: u32 = 60_000;
/// So many such servers are remembered for each record that a subscriber has, so that what limits those limits these too.
const REMEMBERED_FOR_RECORD: u32 = 4;

impl<L: Layout> Middlebox<L> {
    /// For a flow from inside that is within its limits, and was refused for this `reason`. Returns the port that has been freed for it, if any.
    pub(super) fn reclaim_port(
        &mut self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
        Allowed { inside, ended }: Allowed<L>,
        reason: DropReason,
    ) -> Option<u16> {
        let subscriber = self.plan.subscriber_at(inside);
        let translation = self.plan.translation(Side::Inside, headers)?;
        if headers.protocol() != Protocol::Tcp
            || !matches!(reason, DropReason::Quota | DropReason::PoolFull)
            || state.vacancies() < mapping::RECORDS
        {
            return None;
        }
        let reach = self.effort.reach(state.worker_time(), MOST);
        let found = self.find_listed(state, listing::of_closed(subscriber), reach, |state, slot, record| {
            record.subscriber() == subscriber
                && ended.is_none_or(|(spared, _)| spared != slot)
                && self.can_do_without(state, record, headers.destination)
                && self.would_free_port(state, translation, record)
        });
        let slot = found.ok()?;
        let closed = state.get(slot);
        state.remove(slot);
        if let Some((slot, _)) = closed.shares_port().then(|| mapping::leave(state, &closed, true)).flatten()
        {
            state.remove(slot);
        }
        self.keep_time_wait(state, &closed);
        state.end_step();
        self.notes.count(Note::ClosedPortsReused);
        Some(closed.as_ipv4().external().port())
    }

    /// Whether a record is all that is left of a connection whose FINs have both been acknowledged, and its port may go to a new one with
    /// this `remote` end.
    fn can_do_without(&self, state: &State<'_, L>, record: &Flow<L>, remote: L::End) -> bool {
        let waiting = former::for_waiting_syn(record).key(0);
        record.is_closed()
            && record.tcp.phase() == Phase::Closed
            && record.is_finished()
            && !record.has_former()
            && !record.tcp.has_pending_syn()
            && state.find(0, waiting).is_none()
            && self.far_ends(remote).all(|remote| {
                let remembered = |it| state.find(1, former::for_time_wait(record, it).key(1));
                (record.remote() != remote || self.time_wait_ms(state, record) == 0)
                    && remote.ipv4().and_then(remembered).is_none()
            })
    }

    /// For how much longer the server of a `closed` connection may refuse another on the same ends.
    fn time_wait_ms(&self, state: &State<'_, L>, closed: &Flow<L>) -> u32 {
        let idle_ms = match closed.is_resting() {
            true => {
                let left_ms = closed.deadline.millis_since(state.now()).max(0) as u32;
                self.plan.idle_timeout(closed).millis() + self.rest_ms_after(closed).saturating_sub(left_ms)
            }
            false => self.plan.idle_ms(state.now(), closed).max(0) as u32,
        };
        TIME_WAIT_MS.saturating_sub(idle_ms)
    }

    /// Remembers that for one whose record has just been removed. Its port may come free again sooner.
    fn keep_time_wait(&self, state: &mut State<'_, L>, closed: &Flow<L>) {
        let (left_ms, record) =
            (self.time_wait_ms(state, closed), former::for_time_wait(closed, closed.as_ipv4().remote()));
        for side in [Side::Inside, Side::Outside] {
            if let Some((slot, _)) = mapping::find(state, side, &record) {
                state.remove(slot);
            }
        }
        if left_ms > 0 && self.may_remember(state, closed) {
            state.insert(
                &record
                    .with_connection_of(closed)
                    .with_deadline(state.now().after(Timeout::from_millis(left_ms))),
            );
        }
    }

    /// Whether the limits of its subscriber leave a record for that. The connection that takes the port will need one too.
    fn may_remember(&self, state: &State<'_, L>, closed: &Flow<L>) -> bool {
        let (occupancy, subscriber) = (state.derived(), closed.subscriber());
        let ((own, records), remembered) =
            (occupancy.own_flows_and_records(subscriber), occupancy.formers().of(subscriber));
        remembered < REMEMBERED_FOR_RECORD * (records.unwrap_or(0) + 1)
            && remembered + own.closed + 1 < self.plan.class_of(subscriber).quotas.closed_flows
    }

    /// Whether its subscriber could have the port of a closed `flow` once that is gone. The block must stay the subscriber's, or the port
    /// could go to another with no rest.
    fn would_free_port(&self, state: &State<'_, L>, translation: Translation, flow: &Flow<L>) -> bool {
        let external = flow.as_ipv4().external();
        let is_alone = |it: mapping::SharedPort<L>| it.as_ipv4().external() == external && it.flows() == 1;
        (flow.holds_port() || flow.shares_port() && mapping::peek(state, flow).is_some_and(is_alone))
            && self.plan.has_subscriber_of(flow)
            && self.may_have_port_again(state, translation, flow)
            && state.derived().ports_in_block(external) > 1
    }
}
