//! Puts the model's servers to `keel-roster`, as their guards would.

use std::net::Ipv4Addr;

use keel_roster::{
    Answer, Disk, Objection, Position, Return, Roster, Rosters, Seat, Vouchable, objections, vouchable,
    way_back,
};

use crate::raft::{Change, Entry, Etcd, List, Place, SERVERS, Server};

/// A part of the rule that is left out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A member always joins empty under its old id once the others have elected a leader without it, as with a fixed list.
    RejoinsUnderItsOldId,
    /// It starts empty beside too few to elect a leader, although a member has been removed.
    CompletesAfterARemoval,
    /// A member joins empty, and notes nothing of the list that it joined.
    ForgetsWhenItWasEmptied,
    /// It goes by the founders, as with a fixed list.
    CountsTheFounders,
    /// It does not wait for the learners on its lists.
    IgnoresLearners,
    /// It does not look at the lists of the members that run.
    IgnoresOthersLists,
    /// It takes a list for no later than its own if it has had one with the same members, and does not count the changes.
    ComparesListsByMembers,
    /// It does not look at the logs of the members that wait.
    IgnoresOthersLogs,
    /// It starts while one that runs still takes itself for the leader.
    StartsBesideALeader,
    /// It starts although a majority runs.
    JoinsAMajority,
    /// An operator vouches for a disk that was put back from a copy.
    TakesAWrongWord,
    /// A server that returns starts while the word stands that it is off.
    BeliesTheWord,
}

/// An operator's word, as `keel resume-etcd` gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Word {
    /// A set of places. They may return at any time, and be cut off from any guard.
    off: u8,
    /// Where the log ends on each disk that is vouched for.
    disks: [Option<(u64, u64)>; SERVERS],
    /// Where the command may run.
    voters: [bool; SERVERS],
}

impl Word {
    /// Once the command has ended.
    pub const OVER: Self = Self { off: 0, disks: [None; SERVERS], voters: [false; SERVERS] };

    pub fn vouches_for(&self, place: Place) -> bool {
        self.disks[place].is_some()
    }

    /// Whether a server that it names would hear of it, on whichever of the others the command runs, and so wait.
    pub fn holds_back(&self, etcd: &Etcd, me: Place, guide: Place) -> bool {
        let asks =
            |place: Place| [etcd.list(guide), etcd.last_list(guide)].iter().any(|it| it.0[place].is_some());
        self.off & 1 << me != 0 && (0..SERVERS).filter(|&place| self.voters[place]).all(asks)
    }
}

/// The word that the command would give while these servers are `off`.
pub fn word(etcd: &Etcd, off: u8) -> Option<Word> {
    let (is_off, servers) = (|place: Place| off & 1 << place != 0, etcd.servers.iter().enumerate());
    if servers.clone().any(|(place, it)| it.acknowledged.is_some() || is_off(place) && it.runs) {
        return None;
    }
    let logs = servers.filter(|&(place, it)| !is_off(place) && !it.log.is_empty());
    let logs = Vec::from_iter(logs.map(|(place, _)| (address(place), disk(etcd, place))));
    let Vouchable { disks, voters } =
        vouchable(&Vec::from_iter(logs.iter().map(|(server, disk)| (*server, disk))))?;
    Some(Word {
        off,
        disks: std::array::from_fn(|it| disks.get(&address(it)).map(|at| (at.term, at.index))),
        voters: std::array::from_fn(|it| voters.contains(&address(it))),
    })
}

fn address(place: Place) -> Ipv4Addr {
    Ipv4Addr::from_bits(place as u32)
}

fn member(place: Place, id: u8) -> u64 {
    (1 + place + SERVERS * usize::from(id)) as u64
}

fn roster(etcd: &Etcd, log: &[Entry]) -> Roster {
    let list = List::after(etcd.founders, log);
    let seat = |place: Place| {
        list.0[place].map(|seat| Seat {
            id: member(place, seat.id),
            server: address(place),
            votes: seat.votes,
        })
    };
    let removals = log.iter().filter(|entry| matches!(entry.change, Change::Remove(_))).count();
    Roster { seats: (0..SERVERS).filter_map(seat).collect(), removals }
}

fn disk(etcd: &Etcd, place: Place) -> Disk {
    let server @ Server { log, .. } = &etcd.servers[place];
    let (term, index) = server.position();
    Disk {
        member: server.id.map_or(0, |id| member(place, id)),
        position: Position { term: term.into(), index: index as u64 },
        rosters: (!log.is_empty())
            .then(|| Rosters { applied: roster(etcd, &log[..server.applied]), logged: roster(etcd, log) }),
        emptied_at: server.emptied_at.into(),
    }
}

/// Every server that the guard needs an answer from is taken to give one, and all the others may as well be off. A flaw hides
/// something from the rule, or overrules it. So does an operator's word that some are `off`.
fn may_start(etcd: &Etcd, me: Place, guide: Option<Place>, off: u8, flaw: Option<Flaw>) -> bool {
    let log = &etcd.servers[me].log;
    let has_had = |list| (1..=log.len()).any(|end| List::after(etcd.founders, &log[..end]) == list);
    let votes =
        |place| [etcd.list(me), etcd.last_list(me)].iter().any(|it| it.voters().any(|it| it == place));
    let answers: [_; SERVERS] = std::array::from_fn(|place| {
        let (server, mut disk) = (&etcd.servers[place], disk(etcd, place));
        match flaw {
            _ if off & 1 << place != 0 => return Answer::Waits(Disk::default()),
            Some(Flaw::IgnoresLearners) if !votes(place) => return Answer::Waits(Disk::default()),
            Some(Flaw::IgnoresOthersLogs) => disk.position = Position::default(),
            Some(Flaw::ComparesListsByMembers) if !has_had(etcd.list(place)) => {}
            Some(Flaw::ComparesListsByMembers | Flaw::IgnoresOthersLists | Flaw::CountsTheFounders) => {
                (disk.rosters, disk.emptied_at) = (None, 0);
            }
            _ => {}
        }
        match server.runs {
            true if server.acknowledged.is_some() => Answer::Leads(disk),
            true => Answer::Runs(disk),
            false => Answer::Waits(disk),
        }
    });
    let mut own = disk(etcd, me);
    if flaw == Some(Flaw::CountsTheFounders) {
        own.rosters =
            own.rosters.and(Some(Rosters { applied: roster(etcd, &[]), logged: roster(etcd, &[]) }));
    }
    let is_overruled = |objection: &Objection| match objection {
        Objection::Leads(_) => flaw == Some(Flaw::StartsBesideALeader),
        Objection::MajorityRuns => flaw == Some(Flaw::JoinsAMajority),
        Objection::EmptyAfterRemoval => flaw == Some(Flaw::CompletesAfterARemoval),
        _ => false,
    };
    let ask = |server: Ipv4Addr| &answers[server.to_bits() as Place];
    objections(address(me), &own, guide.map(address), ask).iter().all(is_overruled)
}

/// Whether the member may start from its disk.
pub fn may_resume(etcd: &Etcd, me: Place, flaw: Option<Flaw>) -> bool {
    !etcd.servers[me].runs && !etcd.servers[me].log.is_empty() && may_start(etcd, me, None, 0, flaw)
}

/// The same while a word stands, and these of the servers that it names are still `silent`.
pub fn may_resume_on(word: Word, silent: u8, etcd: &Etcd, me: Place) -> bool {
    let Position { term, index } = disk(etcd, me).position;
    !etcd.servers[me].runs
        && word.disks[me] == Some((term, index))
        && may_start(etcd, me, None, word.off & silent, None)
}

/// The server once it has started empty, in the seat that it has by the word of `other`.
fn emptied(etcd: &Etcd, me: Place, other: Place, flaw: Option<Flaw>) -> Option<Server> {
    let Server { log, applied, .. } = &etcd.servers[other];
    let version = roster(etcd, &log[..*applied]).version() as u8;
    let emptied_at = if flaw == Some(Flaw::ForgetsWhenItWasEmptied) { 0 } else { version };
    Some(Server { runs: true, id: Some(etcd.list(other).0[me]?.id), emptied_at, ..Server::default() })
}

/// The same, if it may do so to complete a majority beside its `guide`.
pub fn completed(etcd: &Etcd, me: Place, guide: Place, flaw: Option<Flaw>) -> Option<Server> {
    let own = &etcd.servers[me];
    let is_allowed = || !own.runs && own.log.is_empty() && may_start(etcd, me, Some(guide), 0, flaw);
    emptied(etcd, me, guide, flaw).filter(|_| is_allowed())
}

/// The server once it has joined, if this leader could have been elected without it.
pub fn joined(etcd: &Etcd, me: Place, leader: Place, flaw: Option<Flaw>) -> Option<Server> {
    let own = &etcd.servers[leader];
    let acknowledged = own.acknowledged.filter(|_| own.applied == own.log.len() && !etcd.servers[me].runs)?;
    let does_without =
        acknowledged & 1 << me == 0 && etcd.list(leader).is_majority(|place| acknowledged & 1 << place != 0);
    let is_current = own.log == etcd.committed && etcd.servers.iter().all(|it| it.term <= own.term);
    let current = (does_without && is_current).then(|| roster(etcd, &own.log))?;
    match (way_back(current.seat(address(me))?, &disk(etcd, me), &current), flaw) {
        (Return::Empty, _) | (_, Some(Flaw::RejoinsUnderItsOldId)) => emptied(etcd, me, leader, flaw),
        (Return::WithDisk, _) => Some(Server { runs: true, ..etcd.servers[me].clone() }),
        // The leader may remove it, and add it again, at any time.
        (Return::InNewSeat, _) => None,
    }
}
