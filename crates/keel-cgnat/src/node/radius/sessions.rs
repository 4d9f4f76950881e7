//! Ends a subscriber's flows when its session does, so that the next customer at that address inherits nothing.
//!
//! A Stop that is repeated or late must not end that customer's flows. So the holders of each shard remember its subscribers' last
//! two sessions. That is a cache, which no copy is given: a node that has forgotten takes a Stop at its word.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use keel_functions::{Flow, Layout, Middlebox, SubscriberId};
use keel_node::node::Handle;
use keel_state::{Engine, ShardId};

use crate::admin::{Notice, Notices};
use crate::block_log::Status;
use crate::node::walk;
use crate::plan::within;
use crate::process::calendar_ms;

/// Two moments that are closer than this may be in either order, since RADIUS counts whole seconds.
const SLACK_MS: i64 = 2000;
/// Subscribers that are remembered, for each of `subscribers.max`. Then those that have stopped are forgotten, or else all.
const REMEMBERED: usize = 2;

#[derive(Clone, Copy)]
struct Known {
    session: u64,
    previous: Option<u64>,
    account: u64,
    began_ms: i64,
    has_stopped: bool,
}

/// What is known after a notice, and for how long a flow must have been silent to be ended by it, if any is.
fn step(known: Option<Known>, notice: &Notice, now_ms: i64) -> (Known, Option<Duration>) {
    let &Notice { session, account, began_ms, status, .. } = notice;
    let is_stop = status == Status::Stop;
    let all = Some(Duration::ZERO);
    let previous = known.map(|it| it.session);
    let new =
        Known { session, previous, account, began_ms: began_ms.unwrap_or(now_ms), has_stopped: is_stop };
    let Some(known) = known else { return (new, all.filter(|_| is_stop)) };
    match status {
        _ if known.previous == Some(session) => (known, None),
        Status::Stop if known.session == session => {
            (Known { has_stopped: true, ..known }, all.filter(|_| !known.has_stopped))
        }
        // A NAS that has restarted may use the same ids again.
        Status::Start if known.session == session => (Known { has_stopped: false, ..known }, None),
        _ if known.session == session => (known, None),
        Status::Stop if known.has_stopped || began_ms.is_some_and(|it| it > known.began_ms + SLACK_MS) => {
            (new, all)
        }
        Status::Stop => (known, None),
        _ if new.began_ms + SLACK_MS < known.began_ms => (known, None),
        _ if known.has_stopped || known.account == account => (new, None),
        // The last customer's Stop is missing. If this news is late, the flows that are in use may be the new one's.
        _ => (
            new,
            began_ms
                .map(|it| now_ms - it)
                .map(|late_ms| Duration::from_millis(if late_ms > SLACK_MS { late_ms as u64 } else { 0 })),
        ),
    }
}

#[derive(Default)]
pub(in crate::node) struct Sessions {
    known: Mutex<HashMap<SubscriberId, Known>>,
    /// One walk at a time.
    turn: tokio::sync::Mutex<()>,
}

impl Sessions {
    /// Returns the shards whose flows could not be ended. Their notices are not remembered, so that they can come again.
    pub async fn handle<L: Layout>(
        &self,
        node: &Handle,
        Notices { is_for_owner, notices }: Notices,
    ) -> Vec<ShardId> {
        let (now_ms, mut endings, mut failed) =
            (calendar_ms() as i64, BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeSet::new());
        let mut after = HashMap::new();
        for notice in notices.iter().filter(|_| is_for_owner) {
            let before = after.get(&notice.id()).or(self.known().get(&notice.id())).copied();
            let (known, ending) = step(before, notice, now_ms);
            after.insert(notice.id(), known);
            if let Some(silence) = ending {
                let least = endings.entry(notice.shard).or_default().entry(notice.id()).or_insert(silence);
                *least = silence.min(*least);
            }
        }
        for (shard, subscribers) in endings {
            let _turn = self.turn.lock().await;
            if end_flows::<L>(node, shard, subscribers).await.is_none() {
                failed.insert(shard);
            }
        }
        let (mut known, most) = (self.known(), REMEMBERED * within(&*node.plan()).max_subscribers());
        if known.len() > most {
            known.retain(|_, it| !it.has_stopped);
            if known.len() > most / 4 * 3 {
                known.clear();
            }
        }
        for notice in notices.iter().filter(|it| !failed.contains(&it.shard)) {
            let (next, _) = step(known.get(&notice.id()).copied(), notice, now_ms);
            known.insert(notice.id(), next);
        }
        failed.into_iter().collect()
    }

    fn known(&self) -> MutexGuard<'_, HashMap<SubscriberId, Known>> {
        self.known.lock().expect("nothing panics under this lock")
    }
}

/// Each subscriber comes with the silence that a flow must have had. `None` unless the backups know that they have ended.
async fn end_flows<L: Layout>(
    node: &Handle,
    shard: ShardId,
    mut subscribers: BTreeMap<SubscriberId, Duration>,
) -> Option<()> {
    let plan = within(&*node.plan()).clone();
    (shard.0 < plan.shards()).then_some(())?;
    let with_flows = move |engine: &mut Engine<Middlebox<L>>, now| {
        engine.owned_time(now, shard)?;
        let occupancy = engine.store(shard)?.derived();
        subscribers.retain(|&subscriber, _| occupancy.has_subscriber(subscriber));
        Some(subscribers)
    };
    let (subscribers, mut flows) =
        (Arc::new(node.ask_worker(node.worker_of(shard), with_flows).await??), Vec::new());
    if !subscribers.is_empty() {
        let theirs = subscribers.clone();
        let is_theirs =
            move |it: &Flow<L>| it.is_flow() && !it.is_resting() && theirs.contains_key(&it.subscriber());
        let note = |now, flow: &Flow<L>| {
            flows.extend((plan.silence_of(now, flow) >= subscribers[&flow.subscriber()]).then_some(*flow));
        };
        walk::records(node, shard, walk::BETWEEN_PIECES, is_theirs, note).await?.then_some(())?;
    }
    walk::end(node, shard, &flows, Middlebox::end).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::Status::{Interim, Start, Stop};
    use super::*;

    /// Each message has a customer, the second at which it comes, and that at which it says its session began.
    /// Returns the places of those that end flows, each with the silence in seconds.
    fn endings(messages: &[(u64, Status, i64, Option<i64>)]) -> Vec<(usize, u64)> {
        let mut known = None;
        let take =
            |(place, &(customer, status, now_s, began_s)): (usize, &(u64, Status, i64, Option<i64>))| {
                let (shard, subscriber, began_ms) =
                    (ShardId(0), [100, 64, 0, 7].into(), began_s.map(|it| 1000 * it));
                let notice =
                    Notice { shard, subscriber, status, session: customer, account: customer, began_ms };
                let (next, ending) = step(known, &notice, 1000 * now_s);
                known = Some(next);
                Some((place, ending?.as_secs()))
            };
        messages.iter().enumerate().filter_map(take).collect()
    }

    #[test]
    fn a_stop_ends_flows_once_and_never_the_next_customers() {
        let (start_a, stop_a, start_b) =
            ((1, Start, 0, Some(0)), (1, Stop, 10, None), (2, Start, 11, Some(11)));
        let again =
            [(1, Stop, 20, None), (1, Start, 21, Some(21)), (2, Start, 22, Some(22)), (9, Stop, 23, None)];
        assert_eq!(endings(&[&[start_a, stop_a, stop_a, start_b][..], &again].concat()), [(1, 0)]);
        assert_eq!(endings(&[start_b, again[0], (2, Stop, 30, None)]), [(2, 0)]);
        assert_eq!(endings(&[stop_a]), [(0, 0)]);
    }

    #[test]
    fn another_account_stands_in_for_a_stop_that_is_missing() {
        let start_a = (1, Start, 0, Some(0));
        assert_eq!(endings(&[start_a, (2, Start, 11, Some(11)), (1, Stop, 12, None)]), [(1, 0)]);
        assert_eq!(endings(&[start_a, (2, Interim, 311, Some(11))]), [(1, 300)]);
        assert_eq!(endings(&[start_a, (2, Interim, 311, None)]), []);
        assert_eq!(endings(&[start_a, (2, Stop, 311, Some(11))]), [(1, 0)]);
    }
}
