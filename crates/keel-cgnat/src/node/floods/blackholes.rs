//! The addresses that have been given up for a flood. Every node has them all in memory, and tells the others, so they outlast any one.
//!
//! An address is *announced* until its hold ends. It is *avoided* for longer: until every node has been there to withdraw it, and the
//! routers have had time to follow.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use crate::admin::Hold;

/// An end that is no later than the known one by this much is the same, and has only been on its way.
const IN_TRANSIT: Duration = Duration::from_secs(3);

struct Blackhole {
    ends: Instant,
    /// For the routers to follow a withdrawal.
    rest: Duration,
    /// Whether another node knows of it. Until then it is not announced, or a crash could leave a route that nobody knows of.
    is_shared: bool,
}

#[derive(Default)]
pub(super) struct Blackholes {
    all: BTreeMap<Ipv4Addr, Blackhole>,
    /// Grows whenever the other nodes should be told.
    pub news: u64,
    /// Since when no node has been missing.
    complete_since: Option<Instant>,
}

impl Blackholes {
    /// One that this node has decided on, or else that `is_shared`. Returns whether it is news.
    pub fn add(&mut self, now: Instant, Hold { address, left, rest }: Hold, is_shared: bool) -> bool {
        let ends = now + left;
        let is_news = match self.all.get_mut(&address) {
            Some(known) if left.is_zero() || now < known.ends && ends <= known.ends + IN_TRANSIT => {
                known.is_shared |= is_shared;
                return false;
            }
            _ => !left.is_zero(),
        };
        self.all.insert(address, Blackhole { ends, rest, is_shared });
        self.news += u64::from(is_news);
        is_news
    }

    /// Each with what is left of its rest, so that a node which has released one does not begin that again.
    pub fn list(&self, now: Instant) -> Vec<Hold> {
        let hold = |(&address, it): (_, &Blackhole)| {
            let rested = self.complete_since.map_or(Duration::ZERO, |since| now - it.ends.max(since));
            Hold { address, left: it.ends - now, rest: it.rest.saturating_sub(rested) }
        };
        self.all.iter().map(hold).collect()
    }

    /// Another node has taken these.
    pub fn note_shared(&mut self, holds: &[Hold]) {
        holds.iter().for_each(|hold| _ = self.all.entry(hold.address).and_modify(|it| it.is_shared = true));
    }

    pub fn announced(&self, now: Instant) -> Vec<Ipv4Addr> {
        self.all.iter().filter(|(_, it)| it.is_shared && now < it.ends).map(|(&address, _)| address).collect()
    }

    pub fn avoided(&self) -> Vec<Ipv4Addr> {
        self.all.keys().copied().collect()
    }

    /// Ends the hold of one address.
    pub fn cut_short(&mut self, now: Instant, address: Ipv4Addr) {
        self.all.entry(address).and_modify(|it| it.ends = it.ends.min(now));
    }

    /// Returns those that may be used again. The BIRD beside a node that is missing may still announce any.
    pub fn release(&mut self, now: Instant, is_node_missing: bool) -> Vec<Ipv4Addr> {
        self.complete_since = (!is_node_missing).then(|| self.complete_since.unwrap_or(now));
        let since = self.complete_since;
        let has_rested = |it: &Blackhole| since.is_some_and(|since| now >= it.ends.max(since) + it.rest);
        self.all.extract_if(.., |_, it| has_rested(it)).map(|(address, _)| address).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 7);
    const HOLD: Hold =
        Hold { address: ADDRESS, left: Duration::from_secs(60), rest: Duration::from_secs(10) };

    #[test]
    fn an_address_is_announced_once_shared_and_returns_only_after_every_node_could_withdraw_it() {
        let (mut holes, began) = (Blackholes::default(), Instant::now());
        let at = |second| began + Duration::from_secs(second);
        assert!(holes.add(at(0), HOLD, false) && holes.announced(at(0)).is_empty());
        holes.note_shared(&[HOLD]);
        assert_eq!([59, 60].map(|second| holes.announced(at(second)).len()), [1, 0]);
        for (second, is_node_missing) in [(0, false), (69, false), (70, true), (500, false), (509, false)] {
            assert!(holes.release(at(second), is_node_missing).is_empty() && holes.avoided() == [ADDRESS]);
        }
        assert_eq!(holes.release(at(510), false), [ADDRESS]);
    }

    /// As after a pause, in which one has missed the other. Other floods give them news to tell all the time.
    #[test]
    fn nodes_that_release_an_address_at_different_times_do_not_teach_it_to_each_other_for_good() {
        let (mut nodes, began) = ([(); 2].map(|()| Blackholes::default()), Instant::now());
        nodes.iter_mut().for_each(|it| _ = it.add(began, HOLD, true));
        for second in 0..=77 {
            for teller in 0..2 {
                let now = began + Duration::from_millis(1000 * second + 500 * teller as u64);
                nodes[teller].release(now, teller == 1 && (62..66).contains(&second));
                for hold in nodes[teller].list(now) {
                    nodes[1 - teller].add(now + Duration::from_millis(5), hold, true);
                }
            }
            let avoiding = nodes.iter().filter(|it| it.avoided() == [ADDRESS]).count();
            assert!(second == 76 || avoiding == if second < 76 { 2 } else { 0 }, "{avoiding} at {second} s");
        }
    }

    #[test]
    fn nodes_that_tell_each_other_prolong_nothing_but_a_new_flood_does() {
        let (mut holes, began) = (Blackholes::default(), Instant::now());
        let at = |second| began + Duration::from_secs(second);
        holes.add(at(0), HOLD, true);
        for second in [1, 30, 61] {
            let echo = holes.list(at(second))[0];
            assert!(!holes.add(at(second + 1), echo, true));
        }
        assert_eq!((holes.news, holes.announced(at(62)).len()), (1, 0));
        assert!(holes.add(at(63), HOLD, true) && holes.announced(at(122)) == [ADDRESS]);
    }
}
