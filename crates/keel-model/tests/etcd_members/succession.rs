//! The founding of a new etcd, in steps between which anything else may happen.

use keel_roster::{
    Estate, Estates, Stranger, Survey, choose_heir, heir_of, is_outdated, logs_left_to, may_claim, may_found,
};

use crate::guard::{Flaw, address, disk};
use crate::raft::{Etcd, Place, SERVERS};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    /// It has heard from this set of places. The others may even run.
    Claim(u8),
    Withdraw,
    LeaveLogTo(Place),
    /// Its last check, in which this set of places answer. The others have been found off.
    Clear(u8),
    Found,
    /// It becomes a member of the new etcd that this server has.
    JoinNew(Place),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Succession {
    /// Once a new etcd is founded, how many entries the old one may have without having gone on.
    pub founded: Option<usize>,
    /// How many have been founded.
    pub foundings: u8,
    /// The founder whose member still runs. Another founder's last check finds no member running, and the silent off.
    growing: Option<Place>,
    /// The server whose disk went back after a claim. Only its guard is sure to have asked the others since.
    informed: Option<Place>,
}

fn estates(etcd: &Etcd, heard: u8) -> Estates {
    let waits = |&place: &Place| {
        let server = &etcd.servers[place];
        heard & 1 << place != 0 && !server.runs && !server.log.is_empty() && server.new_etcd.is_none()
    };
    let estate = |place| Estate { disk: disk(etcd, place), heir: etcd.servers[place].heir.map(address) };
    (0..SERVERS).filter(waits).map(|place| (address(place), estate(place))).collect()
}

/// What the claimant `me` hears. A flaw hides something from it.
fn survey(etcd: &Etcd, me: Place, heard: u8, flaw: Option<Flaw>) -> Survey {
    let (present, absent): (Vec<_>, Vec<_>) = (0..SERVERS).partition(|place| heard & 1 << place != 0);
    let stranger = |place: Place| {
        Some((address(place), Stranger { etcd_id: etcd.servers[place].new_etcd?.into(), heir: None }))
    };
    let mut survey = Survey {
        estates: estates(etcd, heard),
        strangers: present.into_iter().filter_map(stranger).collect(),
        absent: absent.into_iter().map(address).collect(),
    };
    match flaw {
        Some(Flaw::IgnoresTheAbsent) => survey.absent.clear(),
        Some(Flaw::KnowsOnlyTheFounders) => survey.absent.retain(|it| *it < address(etcd.founders)),
        Some(Flaw::IgnoresStrangers) => survey.strangers.clear(),
        Some(Flaw::IgnoresRivalClaims) => {
            survey.estates.retain(|&at, it| at == address(me) || it.heir != Some(at))
        }
        _ => {}
    }
    survey
}

fn passes_last_check(etcd: &Etcd, me: Place, heard: u8, flaw: Option<Flaw>) -> bool {
    (0..SERVERS).all(|place| heard & 1 << place == 0 || !etcd.servers[place].runs)
        && may_found(address(me), &survey(etcd, me, heard, flaw))
}

fn end_claim(etcd: &mut Etcd, place: Place) {
    let server = &mut etcd.servers[place];
    server.heir.take_if(|heir| *heir == place);
    server.is_cleared = false;
}

impl Succession {
    /// Those that are worth trying for the waiting server `me`.
    pub fn moves(&self, etcd: &Etcd, me: Place, may_join: bool) -> Vec<Move> {
        let claims = |&place: &Place| etcd.servers[place].heir == Some(place);
        let answers = (0..1 << SERVERS).filter(|heard| heard & 1 << me != 0);
        let mut moves = Vec::from_iter((0..SERVERS).filter(claims).map(Move::LeaveLogTo));
        match claims(&me) {
            true if etcd.servers[me].is_cleared => moves.extend([Move::Withdraw, Move::Found]),
            true => moves.extend(answers.map(Move::Clear).chain([Move::Withdraw])),
            false => moves.extend(answers.map(Move::Claim)),
        }
        moves.extend(self.growing.filter(|_| may_join).map(Move::JoinNew));
        moves
    }

    pub fn make(&mut self, etcd: &mut Etcd, me: Place, step: Move, flaw: Option<Flaw>) -> Option<()> {
        let own = Some(&etcd.servers[me]).filter(|it| !it.runs && it.new_etcd.is_none())?;
        let claims = own.heir == Some(me);
        match step {
            Move::Claim(heard) if own.heir.is_none() && may_claim(address(me), &estates(etcd, heard)) => {
                etcd.servers[me].heir = Some(me);
            }
            Move::Withdraw if claims => end_claim(etcd, me),
            Move::LeaveLogTo(heir) if flaw != Some(Flaw::FoundsUnasked) => {
                let mut heard = estates(etcd, !0);
                let own = heard.get(&address(me))?.clone();
                heard.retain(|_, it| it.heir == Some(address(heir)));
                choose_heir(&own, &heard)?;
                etcd.servers[me].heir = Some(heir);
            }
            Move::Clear(heard)
                if claims
                    && (flaw == Some(Flaw::FoundsUnasked) || passes_last_check(etcd, me, heard, flaw)) =>
            {
                // They may be on again at once, and their members may run. But what their guards had in memory is gone.
                let off = (0..SERVERS).filter(|&place| place != me && heard & 1 << place == 0);
                off.for_each(|place| end_claim(etcd, place));
                etcd.servers[me].is_cleared = true;
                self.growing = None;
            }
            Move::Found if own.is_cleared => {
                etcd.has_forked |= self.has_new_etcd(etcd);
                self.founded = self.founded.max(Some(etcd.committed.len().max(own.log.len())));
                self.foundings += 1;
                (etcd.servers[me].new_etcd, self.growing) = (Some(self.foundings), Some(me));
                end_claim(etcd, me);
            }
            Move::JoinNew(founder) if self.growing == Some(founder) => {
                end_claim(etcd, me);
                etcd.servers[me].new_etcd = Some(etcd.servers[founder].new_etcd?);
            }
            _ => return None,
        }
        Some(())
    }

    /// Whether a new etcd runs, or could start: it is on two disks. A lone member never starts again.
    fn has_new_etcd(&self, etcd: &Etcd) -> bool {
        let disks = |number| etcd.servers.iter().filter(|it| it.new_etcd == Some(number)).count();
        self.growing.is_some() || (1..=self.foundings).any(|number| disks(number) >= 2)
    }

    /// Whether a founding that has begun comes to its end once every server is on. The members of the old etcd have no leader, so
    /// their attendants end them, and each claim runs out.
    pub fn ends(mut self, mut etcd: Etcd, flaw: Option<Flaw>) -> bool {
        for place in 0..SERVERS {
            etcd.servers[place].runs = false;
            self.make(&mut etcd, place, Move::Withdraw, flaw);
        }
        let all = estates(&etcd, !0);
        let founds = |me| {
            let (mut next, mut etcd, own) = (self.clone(), etcd.clone(), disk(&etcd, me));
            let yields = flaw == Some(Flaw::YieldsToALaterLog)
                && all.values().any(|it| it.disk.position > own.position);
            if yields || logs_left_to(address(me), &all) == 0 || is_outdated(&own, &all) {
                return None;
            }
            next.make(&mut etcd, me, Move::Claim(!0), flaw)?;
            (0..SERVERS).for_each(|other| _ = next.make(&mut etcd, other, Move::LeaveLogTo(me), flaw));
            next.make(&mut etcd, me, Move::Clear(!0), flaw)?;
            next.make(&mut etcd, me, Move::Found, flaw)
        };
        self.founded.is_some() || (0..SERVERS).find_map(founds).is_some()
    }

    /// Whether a log has been left to another server. From then on the guards start no member of an etcd that has no leader.
    pub fn has_begun(etcd: &Etcd) -> bool {
        (0..SERVERS).any(|place| etcd.servers[place].heir.is_some_and(|heir| heir != place))
    }

    pub fn note_old_disk(&mut self, etcd: &Etcd, place: Place) {
        self.growing.take_if(|founder| *founder == place);
        let was_claimed = self.founded.is_some() || etcd.servers.iter().any(|it| it.heir.is_some());
        self.informed = was_claimed.then_some(place);
    }

    /// Whether a guard keeps its member from starting while the old etcd has no leader. It knows its own disk, but may go by
    /// what the others said before any claim.
    pub fn holds_back(&self, etcd: &Etcd, me: Place, flaw: Option<Flaw>) -> bool {
        let is_informed = self.informed == Some(me) && flaw != Some(Flaw::IgnoresOthersHeirs);
        let heard = if is_informed { !0 } else { 1 << me };
        let is_silent = |place: Place| heard & 1 << place != 0 && etcd.servers[place].new_etcd.is_some();
        heir_of(&estates(etcd, heard)).is_some() || (0..SERVERS).any(is_silent)
    }

    /// A guard joins only on an election that it has just asked for. So one that has made or seen a claim needs a majority that runs since.
    pub fn rules_out_election(&self, etcd: &Etcd, me: Place, leader: Place) -> bool {
        let has_claimed =
            etcd.servers[me].new_etcd.is_some() || etcd.servers.iter().any(|it| it.heir == Some(me));
        (has_claimed || etcd.servers[me].heir.is_some() || self.informed == Some(me))
            && !etcd.list(leader).is_majority(|place| etcd.servers[place].runs)
    }

    pub fn has_old_etcd_gone_on(&self, etcd: &Etcd) -> bool {
        self.founded.is_some_and(|entries| etcd.committed.len() > entries)
    }
}
