//! When an event counts as delivered to the collector.
//!
//! Neither IPFIX nor syslog has acknowledgements, so TCP's must do, and it takes two. The first shows that the collector has the event.
//! The second is of bytes that were written [`SETTLE`] after that, and shows that it lived long enough to store it.
//! Neither time nor the lack of an error shows anything, though over [UDP](super::transport::Udp) that is all there is.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::time::{Duration, Instant};

/// The time that a collector has to store what it has received. Well under that after which a shard reports an event again.
pub(super) const SETTLE: Duration = Duration::from_secs(4);

struct Write<E> {
    began: Instant,
    /// The bytes of the connection up to its last.
    end: u64,
    /// `None` for a probe, which needs no proof itself.
    entries: Option<Vec<E>>,
}

/// The events of one connection that are on their way.
pub(super) struct Deliveries<E> {
    written: u64,
    unacknowledged: VecDeque<Write<E>>,
    /// Each with the time from which a write can prove it.
    settling: VecDeque<(Instant, Vec<E>)>,
    /// Not written yet.
    waiting: VecDeque<E>,
    /// Since when there have always been some.
    waiting_since: Option<Instant>,
    /// The entries of all three, each with whether a peer has taken it on since it was last reported.
    on_their_way: HashMap<E, bool>,
}

impl<E> Default for Deliveries<E> {
    fn default() -> Self {
        let (written, unacknowledged, settling, waiting, waiting_since, on_their_way) = Default::default();
        Self { written, unacknowledged, settling, waiting, waiting_since, on_their_way }
    }
}

impl<E: Copy + Eq + Hash> Deliveries<E> {
    /// Leaves out those that are on their way, whose repeats would only put a slow collector further behind.
    pub fn handle_reports(&mut self, entries: impl IntoIterator<Item = E>) {
        self.waiting.extend(entries.into_iter().filter(|&it| self.on_their_way.insert(it, false).is_none()));
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    /// The oldest that wait, which must now be written.
    pub fn take(&mut self, most: usize) -> Vec<E> {
        self.waiting.drain(..most.min(self.waiting.len())).collect()
    }

    /// Some that a peer could deliver while the connection stands still. The oldest come first.
    pub fn to_lend(&self, most: usize) -> Vec<E> {
        let settling = self.settling.iter().flat_map(|(_, entries)| entries);
        let written = settling.chain(self.unacknowledged.iter().flat_map(|it| it.entries.iter().flatten()));
        let all = written.filter(|it| self.on_their_way.get(it) == Some(&false)).chain(&self.waiting);
        all.take(most).copied().collect()
    }

    /// A peer will deliver these, so those that still wait need not be written.
    pub fn handle_lent(&mut self, entries: &[E]) {
        self.on_their_way.extend(entries.iter().map(|&entry| (entry, true)));
        self.waiting.retain(|it| !self.on_their_way[it] || self.on_their_way.remove(it).is_none());
    }

    /// To be called before the bytes are written.
    pub fn handle_write(&mut self, now: Instant, len: usize, entries: Option<&[E]>) {
        if len > 0 {
            self.written += len as u64;
            let entries = entries.map(<[_]>::to_vec);
            self.unacknowledged.push_back(Write { began: now, end: self.written, entries });
        }
    }

    /// Returns the batches that are now delivered. `now` is no earlier than the socket's count of bytes.
    pub fn handle_progress(&mut self, now: Instant, unacknowledged: usize) -> Vec<Vec<E>> {
        let (acknowledged, mut delivered) = (self.written.saturating_sub(unacknowledged as u64), Vec::new());
        self.waiting_since = (!self.waiting.is_empty()).then(|| self.waiting_since.unwrap_or(now));
        while let Some(write) = self.unacknowledged.pop_front_if(|write| write.end <= acknowledged) {
            while let Some((_, entries)) = self.settling.pop_front_if(|(from, _)| *from <= write.began) {
                entries.iter().for_each(|entry| _ = self.on_their_way.remove(entry));
                delivered.push(entries);
            }
            self.settling.extend(write.entries.map(|entries| (now + SETTLE, entries)));
        }
        delivered
    }

    /// When the first write began that the collector does not have yet.
    pub fn oldest_unacknowledged(&self) -> Option<Instant> {
        self.unacknowledged.front().map(|write| write.began)
    }

    /// Since when the collector has been behind. A slow one can acknowledge each write in time, while ever more wait for their turn.
    pub fn behind_since(&self) -> Option<Instant> {
        self.oldest_unacknowledged().into_iter().chain(self.waiting_since).min()
    }

    /// Whether events wait for nothing but something more to be written.
    pub fn needs_probe(&self, now: Instant) -> bool {
        let is_proof_written = |from| self.unacknowledged.back().is_some_and(|write| write.began >= from);
        self.settling.front().is_some_and(|&(from, _)| from <= now && !is_proof_written(from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::Entry;
    use crate::block_log::fixtures::event;

    const NONE: [Vec<Entry>; 0] = [];

    impl Deliveries<Entry> {
        fn without_repeats(&mut self, entries: Vec<Entry>) -> Vec<Entry> {
            self.handle_reports(entries);
            self.take(usize::MAX)
        }
    }

    /// Event 1 has been written, as 100 bytes. The function gives the time so many seconds later.
    fn one_written() -> (Deliveries<Entry>, impl Fn(u64) -> Instant) {
        let (mut deliveries, start) = (Deliveries::default(), Instant::now());
        let entries = deliveries.without_repeats(vec![event(1)]);
        deliveries.handle_write(start, 100, Some(&entries));
        (deliveries, move |seconds| start + Duration::from_secs(seconds))
    }

    #[test]
    fn the_collectors_time_runs_from_when_it_has_the_last_byte() {
        let (mut deliveries, at) = one_written();
        assert_eq!(deliveries.handle_progress(at(60), 1), NONE);
        deliveries.handle_write(at(60), 10, None);
        assert_eq!(deliveries.handle_progress(at(61), 0), NONE);
        assert_eq!([64, 65].map(|second| deliveries.needs_probe(at(second))), [false, true]);
        deliveries.handle_write(at(65), 10, None);
        assert_eq!(deliveries.handle_progress(at(65), 0), [[event(1)]]);
        assert!(!deliveries.needs_probe(at(100)));
    }

    #[test]
    fn a_collector_that_falls_silent_within_its_time_has_not_got_the_event() {
        let (mut deliveries, at) = one_written();
        assert_eq!(deliveries.handle_progress(at(0), 0), NONE);
        deliveries.handle_write(at(3), 10, None);
        deliveries.handle_write(at(4), 0, None);
        assert_eq!(deliveries.handle_progress(at(5), 0), NONE);
        deliveries.handle_write(at(5), 10, None);
        assert_eq!(deliveries.handle_progress(at(60), 10), NONE);
        assert!(!deliveries.needs_probe(at(60)));
    }

    #[test]
    fn a_collector_that_acknowledges_each_write_is_behind_while_others_wait() {
        let (mut deliveries, at) = one_written();
        deliveries.handle_reports([event(2), event(3)]);
        for second in [1, 9] {
            deliveries.handle_progress(at(second), 0);
            assert_eq!(deliveries.behind_since(), Some(at(1)));
            deliveries.take(1);
        }
        deliveries.handle_progress(at(10), 0);
        assert_eq!(deliveries.behind_since(), None);
    }

    #[test]
    fn an_event_is_lent_once_for_each_report_and_is_then_not_written() {
        let (mut deliveries, _) = one_written();
        deliveries.handle_reports([event(2), event(3)]);
        assert_eq!(deliveries.to_lend(2), [event(1), event(2)]);
        deliveries.handle_lent(&[event(1), event(2)]);
        assert_eq!(deliveries.to_lend(9), [event(3)]);
        // The peer has failed, so their shard still has them.
        deliveries.handle_reports([event(1), event(2)]);
        assert_eq!(deliveries.to_lend(9), [1, 3, 2].map(event));
        deliveries.handle_lent(&[event(1), event(3)]);
        assert_eq!(deliveries.take(9), [event(2)]);
    }

    #[test]
    fn an_event_is_sent_again_only_once_it_is_no_longer_on_its_way() {
        let (mut deliveries, at) = one_written();
        deliveries.handle_progress(at(0), 0);
        assert_eq!(deliveries.without_repeats(vec![event(1), event(2), event(2)]), [event(2)]);
        deliveries.handle_write(at(4), 100, Some(&[event(2)]));
        assert_eq!(deliveries.handle_progress(at(4), 0), [[event(1)]]);
        assert_eq!(deliveries.without_repeats(vec![event(1), event(2)]), [event(1)]);
    }
}
