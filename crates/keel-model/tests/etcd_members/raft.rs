//! Raft as etcd has it, in large steps: a change of members counts once it is applied, and there is one at a time.

pub const SERVERS: usize = 4;

pub type Place = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// A new leader's first entry. It stands for any write.
    Nothing,
    AddLearner(u8),
    Promote(u8),
    Remove(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    pub change: Change,
}

/// A server's place in a list of members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    /// The length of the log that added it, which no other member of that server has.
    pub id: u8,
    pub votes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct List(pub [Option<Seat>; SERVERS]);

impl List {
    /// After this log, in an etcd that the first `founders` servers founded.
    pub fn after(founders: usize, log: &[Entry]) -> Self {
        let mut seats =
            std::array::from_fn(|place| (place < founders).then_some(Seat { id: 0, votes: true }));
        for (id, entry) in (1..).zip(log) {
            match entry.change {
                Change::Nothing => {}
                Change::AddLearner(place) => seats[usize::from(place)] = Some(Seat { id, votes: false }),
                Change::Promote(place) => {
                    seats[usize::from(place)].iter_mut().for_each(|seat| seat.votes = true)
                }
                Change::Remove(place) => seats[usize::from(place)] = None,
            }
        }
        Self(seats)
    }

    pub fn voters(&self) -> impl Iterator<Item = Place> {
        (0..SERVERS).filter(|&place| self.0[place].is_some_and(|seat| seat.votes))
    }

    pub fn is_majority(&self, is_counted: impl Fn(Place) -> bool) -> bool {
        2 * self.voters().filter(|&place| is_counted(place)).count() > self.voters().count()
    }

    /// Whether the disk of the server at `place` is that of the member which is listed there.
    pub fn seats(&self, place: Place, server: &Server) -> bool {
        self.0[place].is_some_and(|seat| Some(seat.id) == server.id)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Server {
    /// If it does not, it is off or its guard waits, whichever suits a search.
    pub runs: bool,
    /// While it leads, who has acknowledged all of its log, as a set of places.
    pub acknowledged: Option<u8>,
    /// What is on its disk. An empty one has no id.
    pub id: Option<u8>,
    pub term: u8,
    pub log: Vec<Entry>,
    pub applied: usize,
    /// The guard's note of the roster's version when it last emptied the disk.
    pub emptied_at: u8,
}

impl Server {
    /// As in an election, the greater is the later.
    pub fn position(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Etcd {
    pub founders: usize,
    pub servers: [Server; SERVERS],
    /// The longest log that anyone has committed.
    pub committed: Vec<Entry>,
    /// Whether two that were committed have differed.
    pub has_forked: bool,
}

impl Etcd {
    /// The first server leads, and every founder has its first entry.
    pub fn new(founders: usize) -> Self {
        let log = vec![Entry { term: 1, change: Change::Nothing }];
        let founder =
            Server { runs: true, id: Some(0), term: 1, log: log.clone(), applied: 1, ..Server::default() };
        let mut servers =
            std::array::from_fn(|it| if it < founders { founder.clone() } else { Server::default() });
        servers[0].acknowledged = Some(1);
        Self { founders, servers, committed: log, has_forked: false }
    }

    /// The list that this server goes by, and that it shows to whoever asks.
    pub fn list(&self, place: Place) -> List {
        List::after(self.founders, &self.servers[place].log[..self.servers[place].applied])
    }

    /// The list that it will have once all its log is applied.
    pub fn last_list(&self, place: Place) -> List {
        List::after(self.founders, &self.servers[place].log)
    }

    /// Whether some change has yet to be applied by a voter of the list that it makes.
    pub fn is_changing(&self) -> bool {
        (0..SERVERS).any(|place| {
            let log = &self.servers[place].log;
            let changes =
                &log[..log.iter().rposition(|it| it.change != Change::Nothing).map_or(0, |at| at + 1)];
            self.last_list(place)
                .voters()
                .any(|voter| !self.servers[voter].log[..self.servers[voter].applied].starts_with(changes))
        })
    }

    /// A member ignores one whose removal it has applied.
    pub fn hears(&self, place: Place, sender: Place) -> bool {
        let (own, id) = (&self.servers[place], self.servers[sender].id.unwrap_or(0));
        let mut since_it_was_added = own.log[..own.applied].iter().skip(id.into());
        own.runs && since_it_was_added.all(|entry| entry.change != Change::Remove(sender as u8))
    }

    /// The term in which these voters would elect the candidate, if they would.
    pub fn election(&self, candidate: Place, voters: u8) -> Option<u8> {
        let (list, own) = (self.list(candidate), &self.servers[candidate]);
        let chosen = || (0..SERVERS).filter(|&place| has(voters, place));
        let agrees = |place: Place| {
            let voter = &self.servers[place];
            let is_asked = list.voters().any(|it| it == place) && list.seats(place, voter);
            self.hears(place, candidate) && is_asked && voter.position() <= own.position()
        };
        let wins =
            has(voters, candidate) && chosen().all(agrees) && list.is_majority(|place| has(voters, place));
        chosen().map(|place| self.servers[place].term + 1).max().filter(|_| wins && !own.log.is_empty())
    }

    pub fn elect(&mut self, candidate: Place, voters: u8) -> Option<()> {
        let term = self.election(candidate, voters)?;
        for place in (0..SERVERS).filter(|&place| has(voters, place)) {
            (self.servers[place].term, self.servers[place].acknowledged) = (term, None);
        }
        self.append(candidate, Change::Nothing);
        Some(())
    }

    /// Any member may be removed, since any may seem dead, but never the last voter but one.
    pub fn propose(&mut self, leader: Place, change: Change) -> Option<()> {
        let (list, own) = (self.list(leader), &self.servers[leader]);
        let acknowledged = own.acknowledged.filter(|_| own.applied == own.log.len())?;
        let votes = |place: u8| list.0[usize::from(place)].map(|seat| seat.votes);
        let is_allowed = match change {
            Change::Nothing => false,
            Change::AddLearner(place) => votes(place).is_none() && list.0.iter().flatten().all(|it| it.votes),
            Change::Promote(place) => votes(place) == Some(false) && has(acknowledged, place.into()),
            Change::Remove(place) => {
                usize::from(place) != leader
                    && votes(place).is_some_and(|votes| !votes || list.voters().count() > 2)
            }
        };
        is_allowed.then(|| self.append(leader, change))
    }

    fn append(&mut self, leader: Place, change: Change) {
        let own = &mut self.servers[leader];
        own.log.push(Entry { term: own.term, change });
        own.acknowledged = Some(1 << leader);
    }

    /// The follower hears of the commit that this may bring about only when it is sent the log once more.
    pub fn replicate(&mut self, leader: Place, to: Place) -> Option<()> {
        let (list, own, hears) = (self.list(leader), self.servers[leader].clone(), self.hears(to, leader));
        let follower = &mut self.servers[to];
        let acknowledged = own.acknowledged? | 1 << to;
        if to == leader || !hears || !list.seats(to, follower) || follower.term > own.term {
            return None;
        }
        self.has_forked |= !own.log.starts_with(&follower.log[..follower.applied]);
        let applied = follower.applied.max(own.applied).min(own.log.len());
        *follower = Server {
            acknowledged: None,
            id: follower.id,
            applied,
            emptied_at: follower.emptied_at,
            ..own.clone()
        };
        self.servers[leader].acknowledged = Some(acknowledged);
        if list.is_majority(|place| has(acknowledged, place)) {
            self.servers[leader].applied = own.log.len();
            match own.log.starts_with(&self.committed) {
                true => self.committed = own.log,
                false => self.has_forked |= !self.committed.starts_with(&own.log),
            }
        }
        Some(())
    }
}

fn has(set: u8, place: Place) -> bool {
    set & 1 << place != 0
}
