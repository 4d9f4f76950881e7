//! Asks the real reconciler what it would do, under every opinion that it could have of its peers.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_cluster::{
    Health, Map, Members, Opinion, Opinions, Placement, Reconciler, Registration, Settings, Step,
};
use keel_state::{Entry, Epoch, Member, NodeId, Report, ShardId, TableSize, Time};

use crate::SHARD;
use crate::interned::{Interned, Interner};

const HEALTHS: [Health; 5] =
    [Health::Settled, Health::Returning, Health::Suspected, Health::Outranks, Health::Failed];

/// The facts that a reconciler cannot be wrong about, though it may not have heard of them yet.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Situation {
    pub me: Member,
    pub entry: Interned<Entry>,
    pub report: Option<Report>,
    pub stopped: bool,
    /// The size that its policy gives every table.
    pub table_size: Option<TableSize>,
    /// The present run of each node.
    pub members: Vec<Member>,
    /// Those that have said, in this epoch, that they are stranded.
    pub stranded: Vec<Member>,
}

/// All that a reconciler might do in one situation.
#[derive(Default)]
pub struct Advice {
    pub writes: Vec<Interned<Entry>>,
    pub stops: bool,
    pub enlists: Vec<Member>,
    pub abandons: bool,
    pub says_it_is_stranded: bool,
}

/// Every situation seen so far.
pub struct Adviser {
    settings: Settings,
    zones: &'static [&'static str],
    pub entries: Interner<Entry>,
    advice: HashMap<Situation, Advice>,
    right_advice: HashMap<(Situation, Option<NodeId>), (Option<Step>, bool)>,
}

impl Adviser {
    pub fn new(copies: usize, zones: &'static [&'static str]) -> Self {
        // With no rest, the search goes on into a shard that has started afresh.
        let zero = Duration::ZERO;
        let settings =
            Settings { shards: 1, copies, heartbeat: zero, min_timeout: zero, max_timeout: zero, rest: zero };
        Self {
            settings,
            zones,
            entries: Interner::default(),
            advice: HashMap::new(),
            right_advice: HashMap::new(),
        }
    }

    /// The step of a reconciler that is right about everything, and whether it says that it is stranded.
    pub fn advise_rightly(&mut self, situation: &Situation, dead: Option<usize>) -> (Option<Step>, bool) {
        let dead = dead.map(|node| NodeId(node as u16));
        let opinion = |&member: &Member| Peer {
            member,
            health: if Some(member.node) == dead { Health::Failed } else { Health::Settled },
            stranded: situation.stranded.contains(&member).then_some((SHARD, situation.entry.epoch)),
        };
        let peers = situation.members.iter().filter(|&&peer| peer != situation.me).map(opinion);
        let ask = || {
            let (step, stranded, _) = Guess(peers.collect(), dead).ask(situation, &self.settings, self.zones);
            (step, stranded)
        };
        self.right_advice.entry((situation.clone(), dead)).or_insert_with(ask).clone()
    }

    pub fn advise(&mut self, situation: Situation) -> &Advice {
        self.advice.entry(situation).or_insert_with_key(|situation| {
            let mut advice = Advice::default();
            for guess in Guess::all(situation) {
                let (step, stranded, enlisted) = guess.ask(situation, &self.settings, self.zones);
                advice.enlists.extend(enlisted.filter(|it| !advice.enlists.contains(it)));
                advice.says_it_is_stranded |= stranded;
                match step {
                    Some(Step::Write(entry)) => advice.writes.push(self.entries.intern(entry)),
                    Some(Step::Stop(_)) => advice.stops = true,
                    Some(Step::Abandon(_)) => advice.abandons = true,
                    None => {}
                }
            }
            advice.writes.sort_by_key(Interned::address);
            advice.writes.dedup();
            advice
        })
    }
}

/// One opinion of each peer, and the node, if any, that they all say they are cut off from.
#[derive(Clone, Default)]
struct Guess(Vec<Peer>, Option<NodeId>);

#[derive(Clone)]
struct Peer {
    member: Member,
    health: Health,
    stranded: Option<(ShardId, Epoch)>,
}

impl Opinions for Guess {
    fn peer(&self, node: NodeId) -> Option<Opinion<'_>> {
        let peer = self.0.iter().find(|peer| peer.member.node == node)?;
        let Peer { member, health, ref stranded } = *peer;
        Some(Opinion { member, health, since: Time::default(), flaps: false, stranded: stranded.as_slice() })
    }

    fn is_cut_from(&self, _: NodeId, other: NodeId) -> bool {
        self.1 == Some(other)
    }
}

impl Guess {
    /// Any health for any run of each peer, the present one or an earlier.
    fn all(situation: &Situation) -> Vec<Self> {
        let peers = situation.members.iter().filter(|peer| peer.node != situation.me.node);
        peers.fold(
            vec![Self::default(), Self(Vec::new(), Some(situation.entry.owner.node))],
            |guesses, newest| {
                let runs = (1..=newest.incarnation).map(|incarnation| Member { incarnation, ..*newest });
                let opinions = runs.flat_map(|member| {
                    let stranded =
                        situation.stranded.contains(&member).then_some((SHARD, situation.entry.epoch));
                    HEALTHS.map(|health| Peer { member, health, stranded })
                });
                opinions.flat_map(|peer| guesses.iter().map(move |guess| guess.with(peer.clone()))).collect()
            },
        )
    }

    fn with(&self, peer: Peer) -> Self {
        Self(self.0.iter().cloned().chain([peer]).collect(), self.1)
    }

    /// The reconciler's step, whether it says that it is stranded, and whom it enlists.
    fn ask(
        &self,
        situation: &Situation,
        settings: &Settings,
        zones: &[&str],
    ) -> (Option<Step>, bool, Option<Member>) {
        let Situation { me, entry, report, stopped, .. } = *situation;
        let mut members = Members::default();
        for member in self.0.iter().map(|peer| peer.member).chain([me]) {
            let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
            let zone = zones.get(member.node.index()).map(|&zone| zone.to_owned());
            members.learn(&Registration { zone, ..Registration::new(member, "", address, 1) });
        }
        let start = Time::default();
        let mut map = Map::new(1);
        map.learn(start, SHARD, &entry);
        let reconciler = Reconciler {
            me,
            settings,
            members: &members,
            placement: &Placement::new(keel_cluster::Layout::new(members.all()), 1),
            detector: self,
            map: &map,
            reports: &[report],
            stopped: &[(if stopped { entry.epoch } else { Epoch(0) }, start)],
            // Calm, and out of patience with any drain: a reconciler that is neither only does less.
            now: start + Duration::from_secs(60),
            calm: true,
            policy: 0,
            table_size: situation.table_size,
            rests_until: Time::default(),
        };
        let enlisted = reconciler.enlistments(true).pop().map(|(.., member)| member);
        (reconciler.steps().pop().map(|(_, step)| step), reconciler.is_stranded(SHARD, &entry), enlisted)
    }
}
