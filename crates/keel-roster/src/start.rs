//! Whether a member may start while etcd has no leader, if the members can change (rule 16).
//!
//! With a fixed list it is enough that all are present, and that the latest log starts first. But a list on a disk can be as
//! old as the disk. So the member also looks for any sign that etcd has left its list behind. journal/0054 has the fork that
//! each objection prevents.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use crate::{Position, Roster, Rosters, Seat};

/// What is on one server's disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    /// The id of the member that it belongs to.
    pub member: u64,
    /// Where its log ends.
    pub position: Position,
    /// `None` if it has no log.
    pub rosters: Option<Rosters>,
    /// The [version](Roster::version) of etcd's roster when the disk was last emptied, to join.
    pub emptied_at: usize,
}

/// What another server says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Its guard holds it back.
    Waits(Disk),
    /// Its member runs, and does not take itself for the leader.
    Runs(Disk),
    /// Its member takes itself for the leader.
    Leads(Disk),
    /// It says nothing.
    Silent,
}

impl Answer {
    fn running(&self) -> Option<&Disk> {
        match self {
            Self::Runs(disk) | Self::Leads(disk) => Some(disk),
            Self::Waits(_) | Self::Silent => None,
        }
    }
}

/// A reason not to start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// The member is not on the roster that it goes by, or there is none.
    NotListed,
    /// It is the only voter, so nobody could say that the disk is old.
    Alone,
    /// That server may be alone in knowing the latest writes, even if it is listed only as a learner.
    Silent(Ipv4Addr),
    /// That server waits with a later log, and is to start first.
    LaterLog(Ipv4Addr),
    /// That server has seen a change of members that this one has not.
    LaterRoster(Ipv4Addr),
    /// A leader without a majority steps down by itself. Until then it could commit a removal, which shrinks the majority.
    Leads(Ipv4Addr),
    /// This member has stored that one's removal and not applied it, and so would vote for it.
    Lingers(Ipv4Addr),
    /// Those that run can elect a leader, and the member may then join them empty.
    MajorityRuns,
    /// The disk is empty, so the member would vote even for one that was removed and has not heard of it.
    EmptyAfterRemoval,
}

/// How a member comes back once the others have elected a leader without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Return {
    /// It puts its disk aside, and gets everything from the leader.
    Empty,
    /// It keeps its disk, which knows of every member that was removed.
    WithDisk,
    /// It is removed, and added again as a learner, under an id that no removed member knows.
    InNewSeat,
}

/// A member that was removed while it was cut off still runs, and asks its old peers for their votes. An empty or old disk in
/// an old `seat` would give it one. `current` is the new leader's roster.
pub fn way_back(seat: &Seat, own: &Disk, current: &Roster) -> Return {
    let knows_all = own.rosters.as_ref().is_some_and(|it| it.applied.removals == current.removals);
    match current.removals == 0 || !seat.votes {
        true => Return::Empty,
        false if knows_all && own.member == seat.id => Return::WithDisk,
        false => Return::InNewSeat,
    }
}

/// What an operator may vouch for, so that etcd goes on without the servers that are away.
pub struct Vouchable {
    /// Where the log ends on each disk, by its server.
    pub disks: BTreeMap<Ipv4Addr, Position>,
    /// The servers on which that word may be given. One that returns meanwhile must hear of it, and may not know a learner.
    pub voters: BTreeSet<Ipv4Addr>,
}

/// For the disks that are `present` and have a log. It is `None` unless they are a majority by the latest of them.
pub fn vouchable(present: &[(Ipv4Addr, &Disk)]) -> Option<Vouchable> {
    let rosters = present.iter().max_by_key(|(_, disk)| disk.position)?.1.rosters.as_ref()?;
    let is_here =
        |seat: &Seat| present.iter().any(|&(server, disk)| (server, disk.member) == (seat.server, seat.id));
    let listed = present.iter().filter(|(server, _)| rosters.servers().contains(server));
    (rosters.applied.has_majority(is_here) && rosters.logged.has_majority(is_here)).then(|| Vouchable {
        disks: listed.map(|&(server, disk)| (server, disk.position)).collect(),
        voters: rosters.applied.voters().filter(|it| is_here(it)).map(|it| it.server).collect(),
    })
}

/// Why the member on the server `me` may not start from its `own` disk. With no log there, it would start empty in its old
/// seat, and goes by the rosters of the running member that is its `guide`.
pub fn objections<'a>(
    me: Ipv4Addr,
    own: &Disk,
    guide: Option<Ipv4Addr>,
    ask: impl Fn(Ipv4Addr) -> &'a Answer,
) -> Vec<Objection> {
    let is_listed = |rosters: &&Rosters| match own.rosters {
        Some(_) => rosters.logged.has(own.member),
        None => rosters.logged.seat(me).is_some() && rosters.logged == rosters.applied,
    };
    let borrowed = || ask(guide?).running()?.rosters.as_ref();
    let Some(rosters) = own.rosters.as_ref().or_else(borrowed).filter(is_listed) else {
        return vec![Objection::NotListed];
    };
    let (Rosters { applied, logged }, mut found) = (rosters, Vec::new());
    let mut object = |is_so: bool, objection| found.extend(is_so.then_some(objection));
    let runs =
        |seat: &Seat| seat.server != me && ask(seat.server).running().is_some_and(|it| it.member == seat.id);
    let mut in_use: Vec<&Roster> = vec![applied, logged];

    object(logged.voters().count() < 2, Objection::Alone);
    object(own.emptied_at > logged.version(), Objection::LaterRoster(me));
    object(own.rosters.is_none() && logged.removals > 0, Objection::EmptyAfterRemoval);
    for server in rosters.servers().into_iter().filter(|&server| server != me) {
        match ask(server) {
            Answer::Silent => object(true, Objection::Silent(server)),
            Answer::Waits(disk) => {
                object(disk.position > own.position, Objection::LaterLog(server));
                object(disk.emptied_at > logged.version(), Objection::LaterRoster(server));
            }
            answer @ (Answer::Runs(disk) | Answer::Leads(disk)) => {
                let theirs = disk.rosters.as_ref().map(|rosters| &rosters.applied);
                let seen = theirs.map_or(0, Roster::version).max(disk.emptied_at);
                object(seen > logged.version(), Objection::LaterRoster(server));
                object(matches!(answer, Answer::Leads(_)), Objection::Leads(server));
                object(applied.has(disk.member) && !logged.has(disk.member), Objection::Lingers(server));
                in_use.extend(theirs);
            }
        }
    }
    object(in_use.iter().any(|roster| roster.has_majority(runs)), Objection::MajorityRuns);
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change::{self, Add, Promote, Remove};

    fn seat(number: u32, votes: bool) -> Seat {
        Seat { id: number.into(), server: number.into(), votes }
    }

    /// After these changes to an etcd that the members 0 and 1 founded.
    fn disk(member: u64, changes: &[Change]) -> Disk {
        let mut roster = Roster { seats: vec![seat(0, true), seat(1, true)], removals: 0 };
        changes.iter().for_each(|&change| roster.apply(change));
        Disk { member, rosters: Some(Rosters { applied: roster.clone(), logged: roster }), ..Disk::default() }
    }

    /// Member 2 is dead, and has yet to be removed.
    #[test]
    #[should_panic = "it takes an operator"]
    fn open_bug_a_member_restarts_just_after_anothers_death() {
        let three = [Add(seat(2, false)), Promote(2)];
        let runs = Answer::Runs(disk(1, &three));
        let ask = |server| if server == Ipv4Addr::from(1) { &runs } else { &Answer::Silent };
        assert_eq!(objections(0.into(), &disk(0, &three), None, ask), [], "it takes an operator");
    }

    /// The model takes minutes to find the fork that follows from most of these.
    #[test]
    fn each_sign_that_etcd_has_moved_on_is_an_objection() {
        let (other, learner) = (1.into(), Add(seat(2, false)));
        let emptied = Disk { emptied_at: 6, ..Disk::default() };
        for (own, answer, expected) in [
            (&[][..], Answer::Runs(disk(1, &[])), None),
            (&[], Answer::Leads(disk(1, &[])), Some(Objection::Leads(other))),
            (
                &[],
                Answer::Runs(disk(1, &[learner, Promote(2), Remove(2)])),
                Some(Objection::LaterRoster(other)),
            ),
            (&[], Answer::Runs(emptied.clone()), Some(Objection::LaterRoster(other))),
            (&[], Answer::Waits(emptied), Some(Objection::LaterRoster(other))),
            (&[learner], Answer::Runs(disk(1, &[learner])), Some(Objection::Silent(2.into()))),
            (&[Remove(1)], Answer::Silent, Some(Objection::Alone)),
        ] {
            let ask = |server| if server == other { &answer } else { &Answer::Silent };
            assert_eq!(
                objections(0.into(), &disk(0, own), None, ask),
                Vec::from_iter(expected),
                "{answer:?}"
            );
        }
    }
}
