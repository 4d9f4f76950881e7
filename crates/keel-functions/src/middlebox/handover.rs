//! An inside address goes to another customer: the last one's flows and leases end, and their ports rest where no inside end finds them.
//!
//! The work follows the [list](keel_state::Record::group) of that subscriber's records. New ones join its end, so a caller that gets in
//! between two steps is reached too. A mapping is [shut](super::shutting) meanwhile, or a flood of callers would outrun the work.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use keel_packet::Protocol;
use keel_state::{Bookmark, Side, Slot};

use super::Middlebox;
use crate::mapping::{self, ForwardRecord, SharedPort};
use crate::{Flow, FormerFlows, Layout, Narrow, ROUNDING_MS, State, SubscriberId};

/// The calendar and the shard's clock are each rounded.
const CLOCKS_MS: i64 = 6;
/// The first ends flows, the second the callers that it had passed, and the third finds the ports that those have left.
const MOST_PASSES: u8 = 3;

/// One subscriber's, as far as it has come.
pub struct Handover<L = Narrow> {
    subscriber: SubscriberId,
    former: FormerFlows,
    /// Whether it has left a flow that may be one of those, for want of knowing when that was opened.
    has_doubt: bool,
    bookmark: Option<Bookmark>,
    passes: u8,
    /// Whether this pass may have left work behind it.
    needs_another: bool,
    /// The shared ports on which it has ended anything, each with its protocol.
    ports: BTreeSet<(u8, SocketAddrV4)>,
    /// The mappings that are shut. The next customer may have flows on any, so each is opened again in the end.
    shut: Vec<Flow<L>>,
}

impl<L> Handover<L> {
    /// For the shard that has that subscriber's flows.
    pub fn new(subscriber: SubscriberId, former: FormerFlows) -> Self {
        Self {
            subscriber,
            former,
            has_doubt: false,
            bookmark: None,
            passes: 0,
            needs_another: false,
            ports: BTreeSet::new(),
            shut: Vec::new(),
        }
    }

    /// Whether it needs no further step.
    pub fn is_done(&self) -> bool {
        self.passes == MOST_PASSES && self.shut.is_empty()
    }

    /// The flows that are sure to have ended once it is done.
    pub fn ended(&self) -> FormerFlows {
        match self.former {
            FormerFlows::Opened { until_ms, .. } if self.has_doubt => FormerFlows::SilentSince(until_ms),
            former => former,
        }
    }
}

impl<L: Layout> Middlebox<L> {
    /// Takes one step, which sees to one record. It fails while the table is still one without room for sessions.
    pub fn hand_over(&mut self, state: &mut State<'_, L>, handover: &mut Handover<L>) -> Option<()> {
        let subscriber = state.has_groups().then_some(handover.subscriber)?;
        if handover.passes == MOST_PASSES {
            handover.shut.pop().and_then(|it| self.shut(state, &it, false));
            return Some(());
        }
        if let Some(slot) = state.next_in_group(subscriber.to_bits(), &mut handover.bookmark) {
            let record_in =
                |state: &State<'_, L>| state.peek(slot).copied().filter(|it| it.subscriber() == subscriber);
            if let Some(record) = record_in(state).filter(|it| self.is_former(state, handover, slot, it)) {
                self.end(state, &record);
                let is_shared = record.shares_port() || record.is_lease();
                handover.ports.extend(is_shared.then(|| port_of(&record)));
                // One with many former connections has only been made overdue.
                handover.needs_another |= is_shared || record.has_former();
                if record.shares_port() {
                    let found = self.shut(state, &mapping::mapping_of(&record), true);
                    handover.shut.extend(found.filter(|(was_shut, _)| !was_shut).map(|(_, it)| *it));
                }
            }
            // An earlier owner may not have finished.
            let is_shut = |it: &Flow<L>| it.counts_flows() && SharedPort::of(*it).is_shut_to_callers();
            handover.shut.extend(record_in(state).filter(|it| handover.passes == 0 && is_shut(it)));
            if record_in(state).is_some_and(|it| self.is_unused_port(&it)) {
                self.put_away(state, slot);
            }
        }
        if handover.bookmark.is_none() {
            handover.passes =
                if std::mem::take(&mut handover.needs_another) { handover.passes + 1 } else { MOST_PASSES };
        }
        Some(())
    }

    /// Whether a new flow is to note when its subscriber sends. An owner of format 16 would not go on with that.
    #[inline(always)]
    pub(super) fn tells_customers_apart(&self) -> bool {
        self.plan.sessions_per_shard() > 0 && self.format.runtime >= 17
    }

    /// Whether the record in `slot` is a flow or a lease that is to end.
    fn is_former(
        &self,
        state: &State<'_, L>,
        handover: &mut Handover<L>,
        slot: Slot,
        record: &Flow<L>,
    ) -> bool {
        if record.is_resting() || !record.is_flow() && !record.is_lease() {
            return false;
        }
        // However new a caller is, it has come for the last customer unless the subscriber has answered it.
        if record.opener() == Side::Outside
            && !record.is_answered()
            && handover.ports.contains(&port_of(record))
        {
            return true;
        }
        let ago_ms = |time_ms: i64| (self.calendar_ms as i64).saturating_sub(time_ms);
        let granted_ms =
            ForwardRecord::of(*record).lease().map(|it| i64::from(state.now().millis_since(it.granted)));
        let age = state.age(slot);
        let age_ms = granted_ms.or(age.filter(|it| it.is_exact).map(|it| it.least_ms.into()));
        let is_later_than = |time_ms| age_ms.is_some_and(|it| it + CLOCKS_MS < ago_ms(time_ms));
        let is_earlier_than = |time_ms| {
            granted_ms.or(age.map(|it| it.least_ms.into())).is_some_and(|it| it > ago_ms(time_ms) + CLOCKS_MS)
        };
        let is_silent_since = |time_ms| {
            !is_later_than(time_ms)
                && granted_ms.unwrap_or_else(|| self.silent_ms(state, record)) >= ago_ms(time_ms).max(0)
        };
        // The next customer cannot go on with a connection, but may send datagrams between the same ends.
        let is_left_since = |time_ms| {
            let is_unheard =
                || record.unheard_ms(state.now()).is_some_and(|it| i64::from(it) > ago_ms(time_ms));
            is_silent_since(time_ms)
                || record.is_flow()
                    && if record.is(Protocol::Tcp) { is_earlier_than(time_ms) } else { is_unheard() }
        };
        match handover.former {
            FormerFlows::All => true,
            FormerFlows::SilentSince(time_ms) => is_silent_since(time_ms),
            FormerFlows::LeftAt(time_ms) => is_left_since(time_ms),
            FormerFlows::Opened { from_ms: Some(from_ms), .. }
                if is_earlier_than(from_ms) || age_ms.is_none() && is_silent_since(from_ms) =>
            {
                false
            }
            // An earlier owner may have opened it for the next customer while the message waited.
            FormerFlows::Opened { until_ms, .. } if age_ms.is_none() && ago_ms(until_ms) > ROUNDING_MS => {
                let is_former = is_earlier_than(until_ms) || is_left_since(until_ms);
                handover.has_doubt |= !is_former;
                is_former
            }
            FormerFlows::Opened { until_ms, .. } => !is_later_than(until_ms),
        }
    }

    /// Whether a record has a port that nothing uses, and that its inside end could be given again. A tunnel's is in no packet.
    fn is_unused_port(&self, record: &Flow<L>) -> bool {
        if !record.holds_port() || record.is_tunnel() {
            return false;
        } else if !record.is_forward() {
            return record.is_resting() && !record.is_set_aside();
        }
        let ends = record.as_ipv4();
        let listed = self
            .plan
            .nat
            .as_ref()
            .and_then(|nat| nat.reserved.forward_at(Side::Outside, ends.protocol(), ends.external()));
        listed.is_none() && !record.is_lease() && ForwardRecord::of(*record).contents().flows == 0
    }

    /// Lets such a port have the rest of its rest.
    fn put_away(&self, state: &mut State<'_, L>, slot: Slot) {
        let mut record = state.get(slot);
        if !record.is_forward() {
            return state.update(slot, &record.set_aside());
        }
        if !record.is_resting() {
            record.rest_until(state.now().after(self.plan.port_rest()));
        }
        // The occupancy would not notice an update.
        state.remove(slot);
        state.insert(&record.set_aside()).expect("it takes the room that it had");
    }
}

fn port_of<L: Layout>(record: &Flow<L>) -> (u8, SocketAddrV4) {
    (record.protocol_number(), record.as_ipv4().external())
}
