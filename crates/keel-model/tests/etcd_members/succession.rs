//! The founding of a new etcd, in steps between which anything else may happen.

use keel_roster::{Estate, Estates, choose_heir, heir_of, is_outdated, logs_left_to, may_claim, may_found};

use crate::guard::{Flaw, address, disk};
use crate::raft::{Etcd, Place, SERVERS};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    /// It has heard from this set of places. The others may even run.
    Claim(u8),
    Withdraw,
    LeaveLogTo(Place),
    Found,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Succession {
    /// Once a new etcd is founded, how many entries the old one may have without having gone on.
    pub founded: Option<usize>,
    /// The server whose disk went back after a claim. Only its guard is sure to have asked the others since.
    informed: Option<Place>,
}

fn estates(etcd: &Etcd, heard: u8) -> Estates {
    let waits = |&place: &Place| {
        let server = &etcd.servers[place];
        heard & 1 << place != 0 && !server.runs && !server.log.is_empty() && !server.has_new_etcd
    };
    let estate = |place| Estate { disk: disk(etcd, place), heir: etcd.servers[place].heir.map(address) };
    (0..SERVERS).filter(waits).map(|place| (address(place), estate(place))).collect()
}

impl Succession {
    pub fn moves() -> impl Iterator<Item = Move> {
        let claims = (0..1 << SERVERS).map(Move::Claim);
        claims.chain((0..SERVERS).map(Move::LeaveLogTo)).chain([Move::Withdraw, Move::Found])
    }

    pub fn make(&mut self, etcd: &mut Etcd, me: Place, step: Move, flaw: Option<Flaw>) -> Option<()> {
        let own = estates(etcd, 1 << me).into_values().next()?;
        let claims = own.heir == Some(address(me));
        match step {
            Move::Claim(heard) if may_claim(address(me), &estates(etcd, heard)) => {
                etcd.servers[me].heir = Some(me)
            }
            Move::Withdraw if claims => etcd.servers[me].heir = None,
            Move::LeaveLogTo(heir) if flaw != Some(Flaw::FoundsUnasked) => {
                let mut heard = estates(etcd, !0);
                heard.retain(|_, it| it.heir == Some(address(heir)));
                choose_heir(&own, &heard)?;
                etcd.servers[me].heir = Some(heir);
            }
            Move::Found
                if claims
                    && (flaw == Some(Flaw::FoundsUnasked) || may_found(address(me), &estates(etcd, !0))) =>
            {
                // Two majorities may share only the disk that went back. What then keeps a second founder from the first one's
                // etcd is that no member may run anywhere, and the nodes' notes. Neither is modelled.
                etcd.has_forked |= self.founded.is_some() && self.informed.is_none();
                self.founded = Some(etcd.committed.len().max(etcd.servers[me].log.len()));
                etcd.servers[me].has_new_etcd = true;
            }
            _ => return None,
        }
        Some(())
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
            next.make(&mut etcd, me, Move::Found, flaw)
        };
        self.founded.is_some() || (0..SERVERS).find_map(founds).is_some()
    }

    /// Whether a log has been left to another server. From then on the guards start no member of an etcd that has no leader.
    pub fn has_begun(etcd: &Etcd) -> bool {
        (0..SERVERS).any(|place| etcd.servers[place].heir.is_some_and(|heir| heir != place))
    }

    pub fn note_old_disk(&mut self, etcd: &Etcd, place: Place) {
        self.informed = etcd.servers.iter().any(|it| it.heir.is_some()).then_some(place);
    }

    /// Whether a guard keeps its member from starting while the old etcd has no leader. It knows its own disk, but may go by
    /// what the others said before any claim.
    pub fn holds_back(&self, etcd: &Etcd, me: Place, flaw: Option<Flaw>) -> bool {
        let is_informed = self.informed == Some(me) && flaw != Some(Flaw::IgnoresOthersHeirs);
        let heard = if is_informed { !0 } else { 1 << me };
        let is_silent = |place: Place| heard & 1 << place != 0 && etcd.servers[place].has_new_etcd;
        heir_of(&estates(etcd, heard)).is_some() || (0..SERVERS).any(is_silent)
    }

    /// A guard joins only on an election that it has just asked for. So one that has made or seen a claim needs a majority that runs since.
    pub fn rules_out_election(&self, etcd: &Etcd, me: Place, leader: Place) -> bool {
        let has_claimed = etcd.servers.iter().any(|it| it.heir == Some(me));
        (has_claimed || etcd.servers[me].heir.is_some() || self.informed == Some(me))
            && !etcd.list(leader).is_majority(|place| etcd.servers[place].runs)
    }

    pub fn has_old_etcd_gone_on(&self, etcd: &Etcd) -> bool {
        self.founded.is_some_and(|entries| etcd.committed.len() > entries)
    }
}
