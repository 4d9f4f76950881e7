//! Which change brings etcd's members nearer to the live servers. There is one at a time.

use std::net::Ipv4Addr;

use crate::{Roster, Seat};

/// One member alone could not tell that its disk is old, and nodes take it for a stray.
const FEWEST_VOTERS: usize = 2;
const USUAL_VOTERS: usize = 3;
/// With as many nodes or more.
const MOST_VOTERS: usize = 5;

/// A server that has a node, or a member.
#[derive(Clone, Debug)]
pub struct Server {
    /// On the network between the nodes.
    pub address: Ipv4Addr,
    /// With none, it is a zone of its own.
    pub zone: Option<String>,
    /// How the leader finds it.
    pub state: State,
    /// How often it has lately been a learner that came to nothing, as with a full disk.
    pub failed_joins: usize,
}

/// What a server's member, or its guard, is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It runs, and has applied the last change.
    Current,
    /// It is no member, and its guard waits with a disk that can be used.
    Spare,
    /// It is neither, but may only be restarting.
    Out,
    /// It has been out for long enough to be removed.
    Dead,
}

/// What the leader is to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Add this server as a learner.
    Invite(Ipv4Addr),
    /// Let the learner vote.
    Promote(Seat),
    /// Remove this member.
    Remove(Seat),
    /// Have this member lead, since the leader is the one to go.
    HandOver(Seat),
}

/// `servers` come in the order in which they are preferred, and `most` is the most voters that the operator wants.
pub fn next_step(roster: &Roster, leader: u64, servers: &[Server], most: usize) -> Option<Step> {
    let state =
        |seat: &Seat| servers.iter().find(|it| it.address == seat.server).map_or(State::Out, |it| it.state);
    // A member that misses two changes could not be told from one with an old disk.
    if roster.seats.iter().any(|seat| !matches!(state(seat), State::Current | State::Dead)) {
        return None;
    }
    if let Some(&learner) = roster.seats.iter().find(|seat| !seat.votes) {
        return Some(if state(&learner) == State::Dead {
            Step::Remove(learner)
        } else {
            Step::Promote(learner)
        });
    }
    let voters = roster.seats.len();
    if let Some(&dead) = roster.seats.iter().find(|seat| state(seat) == State::Dead) {
        return (voters > FEWEST_VOTERS).then_some(Step::Remove(dead));
    }
    let wanted =
        if servers.len() >= MOST_VOTERS { most.clamp(USUAL_VOTERS, MOST_VOTERS) } else { USUAL_VOTERS };
    let chosen = choose(servers, wanted);
    let is_chosen = |seat: &&Seat| chosen.contains(&seat.server);
    if voters <= wanted {
        return chosen.iter().copied().find(|&server| roster.seat(server).is_none()).map(Step::Invite);
    }
    match roster.seats.iter().find(|seat| !is_chosen(seat) && seat.id != leader) {
        Some(&surplus) => Some(Step::Remove(surplus)),
        None => roster.seats.iter().find(is_chosen).copied().map(Step::HandOver),
    }
}

/// Each is the first live server of a zone that has the fewest so far. That does not depend on who is a member now, so the
/// changes come to an end. One that has failed to join comes after all others, or it would be invited for ever.
fn choose(servers: &[Server], wanted: usize) -> Vec<Ipv4Addr> {
    let mut left: Vec<_> =
        servers.iter().filter(|it| matches!(it.state, State::Current | State::Spare)).collect();
    let mut chosen: Vec<&Server> = Vec::new();
    while chosen.len() < wanted {
        let crowd =
            |at: &usize| chosen.iter().filter(|it| it.zone.is_some() && it.zone == left[*at].zone).count();
        let Some(next) = (0..left.len()).min_by_key(|at| (left[*at].failed_joins, crowd(at))) else { break };
        chosen.push(left.remove(next));
    }
    chosen.iter().map(|server| server.address).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;

    /// Servers are known by their number, which is their address too. The first three have founded etcd.
    struct Site {
        zones: &'static str,
        roster: Roster,
        leader: u64,
        failed: Vec<u32>,
    }

    impl Site {
        /// A letter for each server's zone, or a dot for none.
        fn new(zones: &'static str) -> Self {
            let founder = |number: u32| Seat { id: number.into(), server: number.into(), votes: true };
            Self {
                zones,
                roster: Roster { seats: (0..3).map(founder).collect(), removals: 0 },
                leader: 0,
                failed: Vec::new(),
            }
        }

        fn step(&self, down: &[u32], how: State) -> Option<Step> {
            let server = |(number, zone): (u32, char)| Server {
                address: number.into(),
                zone: (zone != '.').then(|| zone.to_string()),
                state: match self.roster.seat(number.into()) {
                    _ if down.contains(&number) => how,
                    Some(_) => State::Current,
                    None => State::Spare,
                },
                failed_joins: self.failed.iter().filter(|&&it| it == number).count(),
            };
            let servers: Vec<_> = (0..).zip(self.zones.chars()).map(server).collect();
            next_step(&self.roster, self.leader, &servers, 5)
        }

        /// Makes changes while these servers are dead, and returns the members that it ends with.
        fn settle(&mut self, dead: &[u32]) -> Vec<u32> {
            let lives = |seat: &Seat| !dead.contains(&seat.server.to_bits());
            let survivors = || self.roster.seats.iter().filter(|seat| lives(seat)).map(|seat| seat.id);
            self.leader = survivors().next_back().unwrap_or(self.leader);
            for steps in 0.. {
                assert!(steps < 30, "the changes do not end");
                let Some(step) = self.step(dead, State::Dead).filter(|_| self.roster.has_majority(lives))
                else {
                    break;
                };
                match step {
                    Step::Invite(server) => {
                        let id = self.roster.version() as u64;
                        self.roster.apply(Change::Add(Seat { id, server, votes: false }));
                    }
                    Step::Promote(seat) => self.roster.apply(Change::Promote(seat.id)),
                    Step::Remove(seat) => self.roster.apply(Change::Remove(seat.id)),
                    Step::HandOver(seat) => self.leader = seat.id,
                }
                assert!(self.roster.has(self.leader) && self.roster.has_majority(lives), "after {step:?}");
                assert!((2..=6).contains(&self.roster.voters().count()), "after {step:?}");
            }
            let mut members: Vec<_> = self.roster.voters().map(|seat| seat.server.to_bits()).collect();
            members.sort_unstable();
            members
        }
    }

    #[test]
    fn a_spare_stands_in_for_a_dead_member_until_that_returns() {
        let mut site = Site::new("....");
        assert_eq!(site.step(&[1], State::Out), None);
        assert_eq!(site.settle(&[1]), [0, 2, 3]);
        assert_eq!(site.settle(&[]), [0, 1, 2]);
    }

    #[test]
    fn a_spare_that_has_failed_to_join_comes_last_whatever_its_zone() {
        for zones in [".....", "abcba"] {
            let invited = |failed: &[u32]| {
                let mut site = Site { failed: failed.into(), ..Site::new(zones) };
                site.roster.apply(Change::Remove(1));
                site.step(&[1], State::Dead)
            };
            let expected = [3, 4, 3].map(|number: u32| Some(Step::Invite(number.into())));
            assert_eq!([invited(&[]), invited(&[3]), invited(&[3, 4])], expected);
        }
    }

    #[test]
    fn two_members_are_never_made_one() {
        let mut site = Site::new("...");
        assert_eq!(site.settle(&[0]), [1, 2]);
        assert_eq!(site.step(&[0, 1], State::Dead), None);
    }

    #[test]
    fn nothing_changes_while_a_member_may_be_restarting() {
        assert_eq!(Site::new(".....").step(&[2], State::Out), None);
    }

    #[test]
    fn five_nodes_or_more_have_five_members_spread_over_the_zones() {
        assert_eq!(Site::new(".....").settle(&[]), [0, 1, 2, 3, 4]);
        assert_eq!(Site::new("aaaabbbccc").settle(&[]), [0, 1, 4, 5, 7]);
        assert_eq!(Site::new("aabc").settle(&[]), [0, 2, 3]);
    }

    #[test]
    fn whichever_servers_die_and_return_the_members_follow_them() {
        let set = |bits: u32| (0..7).filter(|number| bits & 1 << number != 0).collect::<Vec<_>>();
        for deaths in 0..1 << 14 {
            let mut site = Site::new("aabbcc.");
            let at_first = site.settle(&[]);
            for dead in [set(deaths), set(deaths >> 7)] {
                let has_quorum = site.roster.has_majority(|seat| !dead.contains(&seat.server.to_bits()));
                let members = site.settle(&dead);
                let is_right =
                    members.len() == (7 - dead.len()).min(5) && !members.iter().any(|it| dead.contains(it));
                assert!(is_right || !has_quorum, "{members:?} without {dead:?}");
            }
            assert_eq!(site.settle(&[]), at_first);
        }
    }
}
