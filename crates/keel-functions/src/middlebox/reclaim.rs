//! Gives a subscriber that has no free TCP port the port of one of its own cleanly closed connections (RFC 6888, REQ-8).
//!
//! No index leads to those, since every close would have to pay for it. But a subscriber that is short of ports because of them has
//! hundreds, so a few records that are drawn from all over the table will have one. See journal/0351.

use std::collections::BTreeMap;

use keel_packet::{Headers, Protocol};
use keel_state::{ShardId, ShardTime, Side, Slot};
use rand::Rng;

use super::Middlebox;
use super::opening::Allowed;
use crate::plan::Translation;
use crate::tcp::Phase;
use crate::{DropReason, Flow, Layout, Note, State, SubscriberId, former, mapping};

/// What one search may look at: slots, which a bit for each says are vacant, and records, each of which misses the cache.
const MOST_SLOTS: usize = 1 << 17;
const MOST_RECORDS: usize = 1 << 13;
/// A prime above any number of slots, so that steps of this length visit them all, far apart.
const STRIDE: u64 = 2_654_435_761;
/// How many of either searches may look at in a millisecond: about a hundredth of a worker's time for a shard,
const OF_SHARD_PER_MS: usize = 1024;
/// which can be saved up for this long,
const SAVED_MS: i32 = 100;
/// and less for a subscriber who has nothing to find.
const IN_VAIN_PER_MS: usize = 128;
/// No pause is longer.
const LONGEST_MS: i32 = SAVED_MS + (MOST_SLOTS / IN_VAIN_PER_MS) as i32;
const MOST_PAUSES: usize = 4096;
/// A server takes no new connection on the ends of one that it has closed for this long, if it is like Linux.
const TIME_WAIT_MS: i32 = 60_000;

/// Until when the searches of a shard, or those for one subscriber, have used their time.
#[derive(Default)]
pub(super) struct Pauses(BTreeMap<(ShardId, Option<SubscriberId>), ShardTime>);

impl Pauses {
    fn left_ms(&self, shard: ShardId, whose: Option<SubscriberId>, now: ShardTime) -> i32 {
        let left_ms = self.0.get(&(shard, whose)).map(|until| until.millis_since(now));
        // A longer one dates from before the shard's time began again or wrapped.
        left_ms.filter(|it| (0..=LONGEST_MS).contains(it)).unwrap_or(0)
    }

    fn prolong(&mut self, shard: ShardId, whose: Option<SubscriberId>, now: ShardTime, ms: usize) {
        if self.0.len() >= MOST_PAUSES {
            self.0.retain(|(_, whose), _| whose.is_none());
        }
        self.0.insert((shard, whose), now.plus_millis(self.left_ms(shard, whose, now) as u32 + ms as u32));
    }
}

impl<L: Layout> Middlebox<L> {
    /// For a flow from inside that is within its limits, and was refused for this `reason`. Returns whether a port has been freed for it.
    pub(super) fn reclaim_port(
        &mut self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
        Allowed { inside, ended }: Allowed<L>,
        reason: DropReason,
    ) -> bool {
        let (shard, subscriber, now) = (state.shard(), self.plan.subscriber_at(inside), state.now());
        let Some(translation) = self.plan.translation(Side::Inside, headers) else { return false };
        let (own, records) = state.derived().own_flows_and_records(subscriber);
        if headers.protocol() != Protocol::Tcp
            || !matches!(reason, DropReason::Quota | DropReason::PoolFull)
            || records <= Some(own.live)
            || state.vacancies() < mapping::RECORDS
            || self.pauses.left_ms(shard, None, now) >= SAVED_MS
            || self.pauses.left_ms(shard, Some(subscriber), now) > 0
        {
            return false;
        }
        let start = self.chooser.random().random();
        let (found, looked_at) = search(state, start, |slot, record| {
            record.subscriber() == subscriber
                && ended.is_none_or(|(spared, _)| spared != slot)
                && self.can_do_without(state, record, headers.destination)
                && self.would_free_port(state, translation, record)
        });
        self.pauses.prolong(shard, None, now, looked_at / OF_SHARD_PER_MS);
        let Some(slot) = found else {
            self.pauses.prolong(shard, Some(subscriber), now, looked_at / IN_VAIN_PER_MS);
            return false;
        };
        let closed = state.get(slot);
        state.remove(slot);
        if let Some((slot, _)) = closed.shares_port().then(|| mapping::leave(state, &closed, true)).flatten()
        {
            state.remove(slot);
        }
        state.end_step();
        self.notes.count(Note::ClosedPortsReused);
        true
    }

    /// Whether a record is all that is left of a connection whose FINs have both been acknowledged, and its port may go to a new one with
    /// this `remote` end.
    fn can_do_without(&self, state: &State<'_, L>, record: &Flow<L>, remote: L::End) -> bool {
        let waiting = keel_state::Record::key(&former::for_waiting_syn(record), 0);
        record.is_closed()
            && record.tcp.phase() == Phase::Closed
            && record.is_finished()
            && !record.has_former()
            && !record.tcp.has_pending_syn()
            && state.find(0, waiting).is_none()
            && (record.remote() != remote
                || record.is_resting()
                || self.plan.idle_ms(state.now(), record) >= TIME_WAIT_MS)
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

/// A record that `is_sought`, and how many slots were looked at. A small table is read whole, and a large one sampled from `start` on.
fn search<L: Layout>(
    state: &State<'_, L>,
    start: u32,
    is_sought: impl Fn(Slot, &Flow<L>) -> bool,
) -> (Option<Slot>, usize) {
    let (slots, mut looked_at) = (state.slots(), 0);
    let found = if state.record_count() <= MOST_RECORDS {
        state.peek_all().inspect(|_| looked_at += 1).find(|&(slot, record)| is_sought(slot, record))
    } else {
        let steps = (0..slots.min(MOST_SLOTS) as u64).inspect(|_| looked_at += 1);
        let sample = steps.map(|step| Slot(((u64::from(start) + step * STRIDE) % slots as u64) as u32));
        let records = sample.filter_map(|slot| Some((slot, state.peek(slot)?)));
        records.take(MOST_RECORDS).find(|&(slot, record)| is_sought(slot, record))
    };
    (found.map(|(slot, _)| slot), looked_at)
}
