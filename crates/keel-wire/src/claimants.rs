//! Chooses among the Ethernet addresses that claim to be one router's.
//!
//! ARP proves nothing, so each claimant in turn is sent BFD, in a session of its own, and gets no packet unless it answers. To believe
//! the latest claim would let a host keep the router out by merely repeating its own.

use std::collections::VecDeque;
use std::time::Duration;

use keel_packet::Mac;
use keel_packet::bfd::{Permit, Session};
use keel_state::Time;

use super::frames::new_discriminator;
use crate::settings::BfdTimers;

/// How long a claimant has to answer. A new session polls, and a router answers that at once (RFC 5880, 6.8.7).
const TRIAL: Duration = Duration::from_millis(100);
/// How long an address comes before all others after it has shown the discriminator. A session that is down sends once a second.
const PINNED_FOR: Duration = Duration::from_secs(2);
const MOST_WAITING: usize = 64;

/// An Ethernet address, and a session whose discriminator no other has been told.
pub(super) struct Candidate {
    pub mac: Mac,
    pub discriminator: u32,
    pub session: Session,
}

impl Candidate {
    pub fn new(mac: Mac, timers: BfdTimers) -> Self {
        let discriminator = new_discriminator();
        Self {
            mac,
            discriminator,
            session: Session::new(discriminator, timers.min_interval, timers.multiplier),
        }
    }
}

#[derive(Default)]
pub(super) struct Claimants {
    waiting: VecDeque<Mac>,
    /// It takes the place of the address in use as soon as it shows its discriminator.
    pub rival: Option<Candidate>,
    /// When that has had its chance, and whether it is one that was replaced while it was pinned.
    rival_until: Time,
    rival_is_pinned: bool,
    /// When the address in use last showed its own.
    proven_at: Option<Time>,
}

impl Claimants {
    pub fn add(&mut self, mac: Mac) {
        if self.waiting.len() < MOST_WAITING && !self.waiting.contains(&mac) {
            self.waiting.push_back(mac);
        }
    }

    /// The address in use has answered.
    pub fn confirm(&mut self, now: Time) {
        self.waiting.clear();
        self.rival.take_if(|_| !self.rival_is_pinned);
        self.proven_at = Some(now);
    }

    /// Takes in the address that the rival has replaced. If it answers again soon, it was the router after all.
    pub fn note_replaced(&mut self, now: Time, mut old: Candidate) {
        old.session.permit(Permit::Down);
        let until = self.pinned_until(now).filter(|_| !self.rival_is_pinned);
        (self.rival, self.rival_until, self.rival_is_pinned) =
            (until.map(|_| old), until.unwrap_or(now), until.is_some());
    }

    /// Ends a trial and begins the next, as they are due. A rival that has not answered is returned, to be used all the same, if the
    /// address in use has long not answered either: the router may have no BFD.
    pub fn run(&mut self, now: Time, is_down: bool, timers: BfdTimers) -> Option<Candidate> {
        let silent = self.rival.take_if(|_| now >= self.rival_until);
        let silent = silent.filter(|_| is_down && !self.rival_is_pinned && self.pinned_until(now).is_none());
        // A router that is coming up must not be sent another discriminator by way of a second address.
        let is_unanswered = is_down && self.proven_at.is_none_or(|at| now.since(at) >= TRIAL);
        if let Some(mac) = self.waiting.pop_front_if(|_| self.rival.is_none() && is_unanswered)
            && silent.as_ref().is_none_or(|it| it.mac != mac)
        {
            (self.rival, self.rival_until, self.rival_is_pinned) =
                (Some(Candidate::new(mac, timers)), now + TRIAL, false);
        }
        silent
    }

    fn pinned_until(&self, now: Time) -> Option<Time> {
        self.proven_at.map(|at| at + PINNED_FOR).filter(|&until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_has_one_whole_turn_however_often_it_claims() {
        let interval = Duration::from_millis(10);
        let timers =
            BfdTimers { min_interval: interval, max_interval: interval, min_rx: interval, multiplier: 3 };
        let mut claimants = Claimants::default();
        [1, 1, 2, 1].into_iter().for_each(|it| claimants.add([it; 6]));
        let turns = [0, 99, 100, 200].map(|ms| {
            claimants.run(Time::default() + Duration::from_millis(ms), true, timers);
            claimants.rival.as_ref().map(|it| it.mac[0])
        });
        assert_eq!(turns, [Some(1), Some(1), Some(2), None]);
    }
}
