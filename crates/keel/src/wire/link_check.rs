//! Judges the link to one router by the echoes that come back over it.
//!
//! BFD's packets are small, and a session outlives the loss of a good share of them. So at each beat the node also sends itself
//! a full-size packet by way of the router, and a small one behind it. A full-size echo counts as lost only once a later echo has
//! come back. Thus no delay or stall looks like loss, and nor does a router that returns none.

use std::collections::VecDeque;
use std::time::Duration;

use keel_state::Time;

/// The rounds over which loss is counted.
const WINDOW: usize = 256;
/// So many lost make a link lossy: about one in twenty, there and back.
const LOSSY: u32 = 12;
/// A link that is avoided must lose fewer than this to be used again.
const CLEAN: u32 = 4;
/// An outage counts as no more than this. A long one is for BFD to deal with, and says nothing of the link once it is over.
const OUTAGE: u32 = 3;
/// A link is given up only for a loss among these last rounds, and not for a fault that has been mended.
const RECENT: usize = 8;
/// How long a link must be clean before it is used again. That doubles each time that it soon fails again, as when only load brings the loss out.
const SHORTEST_PROBATION: Duration = Duration::from_secs(4);
const LONGEST_PROBATION: Duration = Duration::from_secs(512);
const SOON: Duration = Duration::from_secs(60);

/// What is wrong with a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    /// It loses far more than other nodes' links, or lately did, so it is not used.
    Avoided,
    /// It is lossy, but the other nodes could do no better.
    Lossy,
    /// No echo comes back.
    Unchecked,
}

/// One echo of each size.
#[derive(Clone, Copy, Default)]
struct Round {
    large_is_back: bool,
    small_is_back: bool,
    /// The node was overloaded, so the card or the kernel may have dropped them.
    is_excused: bool,
}

/// Of full-size echoes in the window.
#[derive(Clone, Copy, Default)]
struct Loss {
    all: u32,
    /// Those that overload does not explain.
    blamed: u32,
    is_recent: bool,
}

#[derive(Default)]
pub(super) struct LinkCheck {
    rounds: VecDeque<Round>,
    next_number: u64,
    loss: Loss,
    /// While the link is avoided, when it was last seen to be bad.
    bad_at: Option<Time>,
    restored_at: Option<Time>,
    probation: Duration,
}

impl LinkCheck {
    /// Returns the number of the two echoes that are now to be sent.
    pub fn begin_round(&mut self, is_overloaded: bool) -> u64 {
        self.rounds.drain(..self.rounds.len().saturating_sub(WINDOW - 1));
        self.rounds.push_back(Round { is_excused: is_overloaded, ..Round::default() });
        // A worker takes a moment to find that it is overloaded.
        self.rounds.iter_mut().rev().take(RECENT).for_each(|round| round.is_excused |= is_overloaded);
        self.next_number += 1;
        self.next_number
    }

    pub fn handle_echo(&mut self, number: u64, is_large: bool) {
        let age = self.next_number.checked_sub(number).and_then(|age| usize::try_from(age).ok());
        if let Some(round) = age.and_then(|age| self.rounds.iter_mut().nth_back(age)) {
            *if is_large { &mut round.large_is_back } else { &mut round.small_is_back } = true;
        }
    }

    /// For when the echoes have been going to another Ethernet address.
    pub fn forget_rounds(&mut self) {
        self.rounds.clear();
    }

    /// `usual` is the [loss](Self::loss) that half of the cluster does not exceed, if that is known.
    pub fn judge(&mut self, now: Time, usual: Option<u8>) {
        self.loss = self.count();
        let Some(usual) = usual.map(u32::from) else { return };
        let Loss { blamed, is_recent, .. } = self.loss;
        match self.bad_at {
            None if is_recent && blamed >= LOSSY + 4 * usual => {
                let has_relapsed = self.restored_at.is_some_and(|at| now.since(at) < SOON);
                self.probation =
                    if has_relapsed { LONGEST_PROBATION.min(2 * self.probation) } else { SHORTEST_PROBATION };
                self.bad_at = Some(now);
            }
            Some(_) if blamed >= CLEAN + 2 * usual => self.bad_at = Some(now),
            // If the others are lossy too, there is nothing to gain by waiting.
            Some(bad_at) if usual >= LOSSY || now.since(bad_at) >= self.probation => {
                (self.bad_at, self.restored_at) = (None, Some(now));
            }
            _ => {}
        }
    }

    /// How many of the last 256 full-size echoes were lost, for whatever reason. A link that is newer than that gives its share of as many,
    /// or a node that had just started would seem to escape a fault that all have.
    pub fn loss(&self) -> u8 {
        (self.loss.all as usize * WINDOW / self.rounds.len().max(1)).try_into().unwrap_or(u8::MAX)
    }

    pub fn is_avoided(&self) -> bool {
        self.bad_at.is_some()
    }

    pub fn fault(&self) -> Option<Fault> {
        if self.is_avoided() {
            Some(Fault::Avoided)
        } else if self.loss.blamed >= LOSSY {
            Some(Fault::Lossy)
        } else {
            (self.rounds.len() == WINDOW && !self.rounds.iter().any(Round::is_back))
                .then_some(Fault::Unchecked)
        }
    }

    fn count(&self) -> Loss {
        let newest_first = || self.rounds.iter().rev().skip_while(|round| !round.is_back());
        let (mut loss, mut outage) = (Loss::default(), 0);
        for (age, round) in newest_first().enumerate() {
            outage = if round.is_back() { 0 } else { outage + 1 };
            if !round.large_is_back && outage <= OUTAGE {
                loss.all += 1;
                loss.blamed += u32::from(!round.is_excused);
                loss.is_recent |= age < RECENT;
            }
        }
        // No overload loses every large packet, and not one small one.
        let too_large =
            newest_first().take_while(|round| round.small_is_back && !round.large_is_back).count();
        Loss { blamed: loss.blamed.max(too_large as u32), ..loss }
    }
}

impl Round {
    fn is_back(&self) -> bool {
        self.large_is_back || self.small_is_back
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[derive(Default)]
    struct Link {
        check: LinkCheck,
        now: Time,
        is_overloaded: bool,
    }

    impl Link {
        /// Returns whether it was ever avoided. `passes` is told whether an echo is large.
        fn run(&mut self, rounds: usize, usual: u8, mut passes: impl FnMut(bool) -> bool) -> bool {
            (0..rounds).fold(false, |was_avoided, _| {
                let number = self.check.begin_round(self.is_overloaded);
                for is_large in [true, false].into_iter().filter(|&is_large| passes(is_large)) {
                    self.check.handle_echo(number, is_large);
                }
                self.now = self.now + Duration::from_millis(10);
                self.check.judge(self.now, Some(usual));
                was_avoided | self.check.is_avoided()
            })
        }
    }

    fn losing(share: f64, seed: u64) -> impl FnMut(bool) -> bool {
        let mut random = StdRng::seed_from_u64(seed);
        move |_| !random.random_bool(share)
    }

    #[test]
    fn a_link_that_loses_large_packets_is_avoided_until_it_is_mended() {
        for is_overloaded in [false, true] {
            let mut link = Link { is_overloaded, ..Link::default() };
            assert!(!link.run(1000, 0, |_| true));
            assert!(link.run(12, 0, |is_large| !is_large));
            link.run(10_000, 0, |is_large| !is_large);
            link.run(390, 0, |_| true);
            assert_eq!(link.check.fault(), Some(Fault::Avoided));
            link.run(300, 0, |_| true);
            assert_eq!(link.check.fault(), None);
        }
    }

    #[test]
    fn a_share_of_loss_counts_unless_the_node_is_overloaded() {
        for seed in 0..20 {
            assert!(Link::default().run(256, 0, losing(0.12, seed)));
            let mut link = Link { is_overloaded: true, ..Link::default() };
            assert!(!link.run(3000, 0, losing(0.3, seed)));
            link.is_overloaded = false;
            assert!(!link.run(300, 0, |_| true));
        }
    }

    #[test]
    fn an_outage_or_a_router_that_returns_nothing_is_not_loss() {
        let mut link = Link::default();
        for (rounds, passes) in [(300, true), (100, false), (300, true), (300, false)] {
            assert!(!link.run(rounds, 0, |_| passes));
        }
        assert_eq!(link.check.fault(), Some(Fault::Unchecked));
    }

    #[test]
    fn a_fault_that_all_share_takes_no_link_out() {
        for share in [0.005, 0.01, 0.02, 0.04, 0.1, 0.5] {
            let mut links: [Link; 3] = Default::default();
            let mut losses = [0, 1, 2].map(|seed| losing(share, seed));
            for _ in 0..20_000 {
                for me in 0..3 {
                    let usual = links[(me + 1) % 3].check.loss().max(links[(me + 2) % 3].check.loss());
                    assert!(!links[me].run(1, usual, &mut losses[me]), "{share}");
                }
            }
        }
    }

    #[test]
    fn a_link_is_used_again_once_the_others_are_as_bad() {
        let mut link = Link::default();
        assert!(link.run(300, 0, |is_large| !is_large));
        assert!(!link.run(300, 200, |is_large| !is_large));
        assert_eq!(link.check.fault(), Some(Fault::Lossy));
        // It is mended a little later than they are.
        link.run(RECENT, 200, |_| true);
        assert!(!link.run(300, 0, |_| true));
    }

    #[test]
    fn a_link_that_fails_again_waits_longer() {
        let mut link = Link::default();
        let waits = [(); 3].map(|()| {
            link.run(12, 0, |is_large| !is_large);
            (0..).find(|_| !link.run(1, 0, |_| true)).unwrap() / 100
        });
        assert_eq!(waits, [6, 10, 18]);
    }
}
