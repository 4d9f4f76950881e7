//! How a new etcd takes the place of one that cannot start, so that the old one never runs again (rule 16).
//!
//! One guard claims to be the heir. Each other that hears of it notes on its disk that its log goes to that heir, and never
//! starts from it again. The heir founds the new etcd only once most voters have. Any majority of the old etcd
//! would need one of those, so it does not matter how late a server returns, or how old the answers are that it goes by.
//!
//! Two majorities may share only a disk that has gone back, and has forgotten that it helped to found an etcd, or to change the
//! old one's members. Nor does any log know of an etcd that an operator has made. So the heir must also see that no other etcd
//! has two servers left, among all that it knows of.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use crate::choice::FEWEST_VOTERS;
use crate::{Disk, Rosters, Seat};

/// A log of the old etcd, on a server whose guard waits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Estate {
    /// What is on the disk.
    pub disk: Disk,
    /// The server to which it has been left. If that is its own, this is only a claim, which may be withdrawn.
    pub heir: Option<Ipv4Addr>,
}

/// Those that have answered, by their servers.
pub type Estates = BTreeMap<Ipv4Addr, Estate>;

/// What a founder hears from every server that it knows of. None of them runs a member.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survey {
    /// Those that have a log of its own etcd.
    pub estates: Estates,
    /// Those whose disks are of a member of another.
    pub strangers: BTreeMap<Ipv4Addr, Stranger>,
    /// Those that are off.
    pub absent: Vec<Ipv4Addr>,
}

/// A disk of another etcd.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stranger {
    /// That one's cluster id.
    pub etcd_id: u64,
    /// See [`Estate::heir`].
    pub heir: Option<Ipv4Addr>,
}

impl Survey {
    /// Servers on which another etcd than that of `me` could start, if there are any. It takes two, or one that claims. An etcd
    /// whose logs go to `me` cannot start.
    pub fn rivals(&self, me: Ipv4Addr) -> Option<Vec<Ipv4Addr>> {
        let with_disks_of = |id: Option<u64>| {
            let disks = || self.strangers.iter().filter(|(_, it)| Some(it.etcd_id) == id);
            let servers: Vec<_> = disks().map(|(server, _)| server).chain(&self.absent).copied().collect();
            (servers.len() >= FEWEST_VOTERS && disks().all(|(_, it)| it.heir != Some(me))).then_some(servers)
        };
        let claimant = self.estates.iter().find(|&(&server, it)| server != me && it.heir == Some(server));
        let seen = self.strangers.values().find_map(|it| with_disks_of(Some(it.etcd_id)));
        seen.or(with_disks_of(None)).or(claimant.map(|(&server, _)| vec![server]))
    }
}

/// Whether the server `me` is the one to claim: most voters are free to follow it, and it has the latest log. One to which logs
/// have been left already comes before that, since they can go to no other.
pub fn may_claim(me: Ipv4Addr, estates: &Estates) -> bool {
    let is_free = |server, it: &Estate| it.heir.is_none_or(|heir| heir == server);
    let first = estates.iter().filter(|&(&server, it)| is_free(server, it)).max_by_key(|&(&server, it)| {
        (logs_left_to(server, estates), it.disk.position, votes(&it.disk), Reverse(server))
    });
    first.is_some_and(|(&server, _)| server == me)
        && has_majority(me, estates, |server, it| is_free(server, it) || goes_to(me, it, estates))
}

/// Whether a server that the `own` disk does not list has a later log, so that its majority may be none any more. One that it
/// lists is for [`may_claim`] to weigh: the founding was safe while that server was off, and it must end when that one is back.
pub fn is_outdated(own: &Disk, others: &Estates) -> bool {
    let listed = own.rosters.as_ref().map(Rosters::servers).unwrap_or_default();
    others.iter().any(|(server, it)| !listed.contains(server) && it.disk.position > own.position)
}

/// How many other servers have left their logs to `heir`.
pub fn logs_left_to(heir: Ipv4Addr, estates: &Estates) -> usize {
    estates.iter().filter(|&(&server, it)| server != heir && it.heir == Some(heir)).count()
}

/// The server among the `others` to which a guard is now to leave its `own` log. A later log follows only a founding that
/// is under way, which may need it, and whose founder had the latest log of a majority. A learner's follows none.
pub fn choose_heir(own: &Estate, others: &Estates) -> Option<Ipv4Addr> {
    let is_needed =
        |it: &Rosters| it.applied.voters().chain(it.logged.voters()).any(|seat| seat.id == own.disk.member);
    let claims = |&(&server, it): &(_, &Estate)| {
        it.heir == Some(server)
            && it.disk.rosters.as_ref().is_some_and(is_needed)
            && (it.disk.position >= own.disk.position || logs_left_to(server, others) > 0)
    };
    others.iter().find(claims).map(|(&server, _)| server).filter(|_| own.heir.is_none())
}

/// A server that has claimed any of these logs. While there is one, no member starts unless the old etcd has a leader.
pub fn heir_of(estates: &Estates) -> Option<Ipv4Addr> {
    estates.values().find_map(|it| it.heir)
}

/// Whether the server `me`, which has made its claim, may found the new etcd.
pub fn may_found(me: Ipv4Addr, now: &Survey) -> bool {
    has_majority(me, &now.estates, |_, it| goes_to(me, it, &now.estates)) && now.rivals(me).is_none()
}

/// An heir that has left its own log to another passes on those that were left to it.
fn goes_to(heir: Ipv4Addr, estate: &Estate, estates: &Estates) -> bool {
    let heirs = std::iter::successors(estate.heir, |it| estates.get(it)?.heir);
    heirs.take(estates.len()).any(|it| it == heir)
}

fn votes(disk: &Disk) -> bool {
    disk.rosters.as_ref().is_some_and(|it| it.logged.voters().any(|seat| seat.id == disk.member))
}

/// Whether `me` votes, and most voters on both its lists count.
fn has_majority(me: Ipv4Addr, estates: &Estates, counts: impl Fn(Ipv4Addr, &Estate) -> bool) -> bool {
    let Some(own @ Disk { rosters: Some(rosters), .. }) = estates.get(&me).map(|own| &own.disk) else {
        return false;
    };
    let is_counted = |seat: &Seat| {
        estates.get(&seat.server).is_some_and(|it| it.disk.member == seat.id && counts(seat.server, it))
    };
    votes(own) && rosters.applied.has_majority(is_counted) && rosters.logged.has_majority(is_counted)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Position, Roster};

    /// The first of three or more members, each with the length of its log and its heir.
    fn estates(logs: &[(u64, Option<u32>)]) -> Estates {
        let seat = |number: u32| Seat { id: number.into(), server: number.into(), votes: true };
        let roster = Roster { seats: (0..logs.len().max(3) as u32).map(seat).collect(), removals: 0 };
        let estate = |(number, &(index, heir)): (u32, &(u64, Option<u32>))| {
            let rosters = Some(Rosters { applied: roster.clone(), logged: roster.clone() });
            let disk =
                Disk { member: number.into(), position: Position { term: 2, index }, rosters, emptied_at: 0 };
            (number.into(), Estate { disk, heir: heir.map(Ipv4Addr::from) })
        };
        (0..).zip(logs).map(estate).collect()
    }

    fn claimants(logs: &[(u64, Option<u32>)]) -> Vec<u32> {
        (0..3).filter(|&it| may_claim(Ipv4Addr::from(it), &estates(logs))).collect()
    }

    #[test]
    fn the_latest_log_claims_unless_a_founding_was_cut_short() {
        assert_eq!(claimants(&[(5, None)]), [0; 0]);
        assert_eq!(claimants(&[(5, None), (6, None)]), [1]);
        assert_eq!(claimants(&[(5, None), (5, Some(0)), (6, None)]), [0]);
        assert_eq!(claimants(&[(5, None), (5, Some(2))]), [0; 0]);
    }

    #[test]
    fn a_later_log_stops_a_founder_only_if_that_does_not_list_it() {
        let own = &estates(&[(5, None)])[&0.into()].disk;
        assert!(!is_outdated(own, &estates(&[(5, None), (5, Some(0)), (6, None)])));
        assert!(is_outdated(own, &estates(&[(5, None), (5, Some(0)), (5, None), (6, None)])));
    }

    /// Server 0 claims, and so many of the `voters` answer and leave their logs to it. The others are off, as are some spares.
    fn founds(voters: usize, present: u32, spares_off: u32, change: impl Fn(&mut Survey)) -> bool {
        let mut before = Survey { estates: estates(&vec![(5, None); voters]), ..Survey::default() };
        before.estates.retain(|server, _| server.to_bits() < present);
        before.absent = (present..voters as u32 + spares_off).map(Ipv4Addr::from).collect();
        change(&mut before);
        let mut now = before.clone();
        now.estates.values_mut().for_each(|it| it.heir = Some(0.into()));
        let founds = may_found(0.into(), &now);
        assert_eq!(before.rivals(0.into()).is_none(), founds, "logs are left in vain");
        founds
    }

    #[test]
    fn with_two_servers_off_nothing_is_founded() {
        assert!(founds(3, 2, 0, |_| {}) && founds(5, 4, 0, |_| {}) && founds(4, 3, 0, |_| {}));
        assert!(!founds(3, 2, 1, |_| {}) && !founds(5, 3, 0, |_| {}));
        assert!(!founds(5, 4, 1, |_| {}) && !founds(4, 3, 1, |_| {}));
    }

    #[test]
    fn a_founding_that_was_cut_short_ends_only_with_one_server_off_at_most() {
        let cut_short = |it: &mut Survey| it.estates.get_mut(&1.into()).unwrap().heir = Some(0.into());
        assert!(founds(5, 4, 0, cut_short) && !founds(5, 4, 1, cut_short));
    }

    #[test]
    fn a_disk_of_another_etcd_counts_as_a_server_that_is_off_unless_it_was_left_to_the_founder() {
        let spare =
            |heir| move |it: &mut Survey| _ = it.strangers.insert(3.into(), Stranger { etcd_id: 7, heir });
        assert!(!founds(3, 2, 0, spare(None)) && founds(3, 3, 0, spare(None)));
        assert!(founds(3, 2, 0, spare(Some(0.into()))));
    }

    #[test]
    fn an_extra_log_does_not_outweigh_a_disk_of_another_etcd() {
        let wiped = |servers: &'static [u32]| {
            move |it: &mut Survey| {
                it.absent.retain(|server| !servers.contains(&server.to_bits()));
                it.strangers
                    .extend(servers.iter().map(|&at| (at.into(), Stranger { etcd_id: 7, heir: None })));
            }
        };
        for servers in [&[5][..], &[4], &[5, 6], &[4, 5, 6]] {
            assert!(!founds(5, 4, 2, wiped(servers)), "{servers:?}");
        }
    }

    /// An operator has made an etcd on the three servers that are off, and has not wiped the four that return.
    #[test]
    fn disks_that_missed_a_wipe_found_no_etcd_while_the_new_one_is_off() {
        assert!(!founds(5, 4, 2, |_| {}), "two etcds");
    }

    /// The operator's etcd is on the server that is off, and on one that the others never heard of. They see a plain blackout.
    #[test]
    #[should_panic = "two etcds"]
    fn open_bug_disks_that_missed_a_wipe_found_no_etcd_while_the_new_one_is_on_a_new_server() {
        assert!(!founds(3, 2, 0, |_| {}), "two etcds");
    }

    #[test]
    #[should_panic = "it takes an operator"]
    fn open_bug_a_new_etcd_is_founded_with_two_servers_off() {
        assert!(founds(5, 3, 0, |_| {}) || founds(5, 4, 1, |_| {}), "it takes an operator");
    }

    /// Server 2 was to found, and is back empty.
    #[test]
    #[should_panic = "neither etcd starts"]
    fn open_bug_a_founding_that_was_cut_short_ends_though_the_founder_has_lost_its_disk() {
        let logs = [(5, None), (5, Some(2))];
        assert!(!claimants(&logs).is_empty() || heir_of(&estates(&logs)).is_none(), "neither etcd starts");
    }

    #[test]
    fn a_learner_with_the_same_log_does_not_take_the_only_voters_turn() {
        let mut all = estates(&[(5, None), (5, None)]);
        for rosters in all.values_mut().filter_map(|it| it.disk.rosters.as_mut()) {
            rosters.logged.seats.truncate(2);
            rosters.logged.seats[0].votes = false;
            rosters.applied = rosters.logged.clone();
        }
        assert!(may_claim(1.into(), &all));
    }

    #[test]
    fn a_log_without_a_vote_is_left_to_nobody() {
        let stranger = Estate { disk: Disk { member: 3, ..Disk::default() }, heir: None };
        assert_eq!(choose_heir(&stranger, &estates(&[(5, Some(0))])), None);
    }

    #[test]
    fn a_later_log_follows_only_a_founding_that_is_under_way() {
        for left_to in [None, Some(0)] {
            let all = estates(&[(5, Some(0)), (5, left_to), (6, None), (6, None), (6, None)]);
            assert_eq!(choose_heir(&all[&2.into()], &all), left_to.map(Ipv4Addr::from));
        }
    }
}
