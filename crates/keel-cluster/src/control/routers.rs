//! What a node and its peers tell each other of their links to the routers.

use keel_state::{Cut, Side, Time};
use tracing::warn;

use super::{Action, Control, Routers};
use crate::detector::Peer;
use crate::{Command, RouterLoss, Traffic};

/// A fault that all nodes share shows at all of them at once, so older news than this would make it seem one node's own.
const FRESH_BEATS: u32 = 3;

/// What a node's routers carry, in either family. One whose BFD is down is lost only if its packets have stopped too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Forwarding {
    /// Whether each side has one that is not lost.
    pub on_each_side: bool,
    /// Whether the inside has, which is all that hairpins need.
    pub on_the_inside: bool,
    /// What lies only behind those that are.
    pub lost: Vec<Cut>,
    /// Whether one that is needed has no BFD and sends nothing at the moment, or has no BGP session.
    pub is_doubtful: bool,
    /// Those without BFD that have just sent this node packets, each by a hash of where it leads.
    pub senders: Vec<u32>,
    /// Those that have BFD up but no BGP session, and whose packets have stopped: by the same hash, and with what lies only behind them.
    pub starved: Vec<(u32, Cut)>,
    /// How many BFD sessions are up.
    pub sessions: usize,
}

fn bit_for(tag: u32) -> u32 {
    1 << (tag % u32::BITS)
}

impl Control {
    /// Takes in what the routers carry.
    pub fn set_forwarding(&mut self, new: Forwarding) {
        let (old, sides) = (&self.forwarding, |it: &Forwarding| (it.on_each_side, it.on_the_inside));
        if (sides(old), &old.lost, old.is_doubtful) != (sides(&new), &new.lost, new.is_doubtful) {
            self.plan_at = Time::default();
        }
        if new.sessions < old.sessions {
            self.note_lost_session();
        }
        self.forwarding = new;
    }

    /// The [senders](Forwarding::senders) that peers have told of, and when.
    pub fn peers_senders(&self) -> impl Iterator<Item = (Time, u32)> {
        self.detector.in_contact().flat_map(|peer| peer.view.senders.iter().map(|&tag| (peer.heard_at, tag)))
    }

    /// What this node [says](crate::heartbeat::View::starved_by) of itself.
    pub(super) fn starved_by(&self) -> u32 {
        self.forwarding.starved.iter().fold(0, |bits, &(tag, _)| bits | bit_for(tag))
    }

    /// What lies behind routers that have a route to no node. While one has any, that node hands the packets off.
    pub(super) fn routes_without_bgp(&self) -> impl Iterator<Item = &Cut> {
        let peers = self.detector.in_contact().filter(|it| it.view.draws_packets());
        let shared = peers.fold(u32::MAX, |bits, peer| bits & peer.view.starved_by);
        self.forwarding.starved.iter().filter(move |(tag, _)| shared & bit_for(*tag) != 0).map(|(_, cut)| cut)
    }

    /// Whether its packets go by its own routers though BFD is not up with all that it needs, since no peer does better.
    pub(super) fn makes_do(&self) -> bool {
        let Forwarding { on_each_side, on_the_inside, .. } = self.forwarding;
        self.routers != Routers::Up && !self.has_exits() && (on_each_side || on_the_inside)
    }

    /// Where its packets cannot go meanwhile.
    pub(super) fn routes_done_without(&self) -> Vec<Cut> {
        let mut lost = self.forwarding.lost.clone();
        if !self.forwarding.on_each_side {
            lost.retain(|cut| !matches!(cut, Cut::Routes(Side::Outside, _)));
            lost.push(Cut::of_side(Side::Outside));
        }
        lost
    }

    /// Whether its shards are to go to nodes that are in the routes.
    pub(super) fn is_unrouted(&self) -> bool {
        self.routers == Routers::Lost || self.self_check.is_aside()
    }

    /// Takes in the state of BFD with the routers.
    pub fn set_routers(&mut self, routers: Routers) {
        if std::mem::replace(&mut self.routers, routers) != routers && routers == Routers::Lost {
            warn!("no router answers on one side, so this node's shards will move to nodes that have one");
            self.plan_at = Time::default();
        }
    }

    /// Whether its released packets leave by peers, since it has no routers of its own.
    pub fn has_exits(&self) -> bool {
        !self.exits.is_empty()
    }

    /// Its shards go to their backups, but only to complete ones, and only by way of etcd. Until then their packets need a wire.
    /// So they do while the routers are only awaited, which can take seconds.
    pub(super) fn review_exits(&mut self) {
        let exits = match self.routers {
            Routers::Awaited | Routers::Lost => self.detector.routes().exits(),
            Routers::Up => Vec::new(),
        };
        if exits != self.exits {
            self.exits.clone_from(&exits);
            self.actions.push_back(Action::Worker(Command::Exits(exits)));
        }
    }

    /// Tells the workers whether their shards' packets have a way in and a way out.
    pub(super) fn review_routes(&mut self) {
        let is_routed = self.is_fed_from_afar()
            || !self.is_withdrawn() && (self.routers == Routers::Up || self.has_exits() || self.makes_do());
        if std::mem::replace(&mut self.is_routed, is_routed) != is_routed {
            self.actions.push_back(Action::Worker(Command::Routed(is_routed)));
        }
    }

    /// Takes in what this node's worst link to a router has lost.
    pub fn set_router_loss(&mut self, loss: RouterLoss) {
        self.router_loss = loss;
    }

    /// The loss that half of the serving nodes do not exceed, not counting this one as among that half. A node gives up a link only if
    /// it loses far more, so that enough nodes are always left to take its place.
    pub fn usual_router_loss(&self, now: Time) -> Option<RouterLoss> {
        let mut losses: Vec<_> = self
            .serving(now)
            .map(|peer| {
                if peer.view.ready && !peer.view.unrouted { peer.view.router_loss } else { RouterLoss::MOST }
            })
            .collect();
        let mut median = |count: fn(&RouterLoss) -> u8| {
            losses.sort_unstable_by_key(count);
            losses.get(losses.len() / 2).map(count)
        };
        Some(RouterLoss {
            all: median(|loss| loss.all)?,
            latest: median(|loss| loss.latest)?,
            routers: median(|loss| loss.routers)?,
        })
    }

    /// Takes in what this node's links to the routers carry.
    pub fn set_router_traffic(&mut self, traffic: Traffic) {
        self.router_traffic = traffic;
    }

    /// The median of that among the other nodes that are in the routes. Of two it is the lower, since a flood at one node is handed off to another.
    pub fn usual_router_traffic(&self, now: Time) -> Option<Traffic> {
        let routed = self.serving(now).filter(|peer| peer.view.ready && !peer.view.unrouted);
        let mut all: Vec<_> = routed.map(|peer| peer.view.router_traffic).collect();
        let middle = all.len().checked_sub(1)? / 2;
        Some(std::array::from_fn(|at| all.select_nth_unstable_by_key(middle, |it| it[at]).1[at]))
    }

    fn serving(&self, now: Time) -> impl Iterator<Item = &Peer> {
        self.detector.in_contact().filter(move |peer| {
            now.since(peer.heard_at) <= self.settings.heartbeat * FRESH_BEATS
                && !self.members.is_draining(peer.member.node)
        })
    }
}
