//! ARP, neighbour discovery, BFD, echoes and BGP with the routers.
//!
//! A router that carries both families is a neighbour twice, with a session in each (RFC 5881, 2). Echoes and beacons test the
//! link that the two share, and are sent only in IPv4.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use ipnet::IpNet;
use keel_cluster::{Beacon, BeaconPort, Forwarding, Registration, RouterLoss, Routers};
use keel_io::Inbox;
use keel_packet::bfd::{self, Control, Echo, Intervals, Permit, Session, State};
use keel_packet::{Mac, ethernet};
use keel_seal::KeyRing;
use keel_state::{Cut, Member, Prefixes, Side, Time};
use tracing::{info, warn};

use super::beacon_seals::BeaconSeals;
use super::bgp::{self, Peering, Speaker};
use super::claimants::{Candidate, Claimants};
use super::discovery::{Discovery, Ends};
use super::frames::{NextHop, framing, mac_for};
use super::ingress::{Ingress, LinkFrame};
use super::link_check::{Fault, LinkCheck};
use super::link_load::Load;
use super::neighbour_sockets::{LinkQueues, NeighbourSockets};
use super::signs::{Signs, Standing};
use super::sockets::Exit;
use crate::settings::{BfdTimers, Network, Router, Wire, everywhere};

/// How often a router is asked for its Ethernet address while its BFD is down. BFD's own frames carry it after that,
/// and the router is told this node's as often.
const ASK_AGAIN: Duration = Duration::from_millis(500);
/// A router that has left this many requests in a row unanswered is out of reach. The last may be only just sent.
const UNANSWERED_LIMIT: u8 = 2;
/// However slow the cluster's timers are, the node would like to miss a router within this. With `LOST_AFTER`, that leaves
/// 130 of the 300 ms of a takeover for the handover itself.
const LONGEST_DETECTION: Duration = Duration::from_millis(120);
/// How long a side may have no router before the node counts as cut off from it: after it had one, while the node itself is
/// keeping the session from coming up again, and after BFD was first allowed up, which takes a few of its slowest packets.
const LOST_AFTER: Duration = Duration::from_millis(50);
const HELD_DOWN_FOR: Duration = Duration::from_millis(300);
const NOT_FOUND_AFTER: Duration = Duration::from_secs(4);
/// Sessions with a router that has stalled come up one by one. So a node that had lost its routers waits this long before it offers
/// to take shards, or the first to have them back would be handed all the others'.
const FOUND_AFTER: Duration = Duration::from_millis(100);
/// RFC 5881, 4: each session has a port of its own, from this one up.
const FIRST_BFD_SOURCE_PORT: u16 = 49_152;

/// The state of BFD with one router.
#[derive(Clone, Copy, Debug)]
pub struct Bfd {
    /// The side that the router is on.
    pub side: Side,
    /// Its address there.
    pub router: IpAddr,
    /// Whether the session is up.
    pub up: bool,
    /// Whether the router has lately answered ARP or neighbour discovery, which it is asked only while the session is down.
    pub answers_arp: bool,
    /// Whether BFD has failed, and its packets have stopped too.
    pub is_lost: bool,
}

impl Bfd {
    /// Whether it gives the node a router on `side`. A node that has only IPv6 there holds no shard.
    pub fn serves(&self, side: Side) -> bool {
        !self.is_lost && self.side == side && self.router.is_ipv4()
    }
}

struct Neighbour {
    side: Side,
    network: Network,
    router: Router,
    ends: Ends,
    exit: Exit,
    hop: NextHop,
    session: Session,
    /// How long this node would have taken to notice a failure when that was last up.
    detection_time: Duration,
    ask_at: Time,
    /// ARP requests since its last reply.
    unanswered: u8,
    claimants: Claimants,
    signs: Signs,
    /// Its [name among the nodes](Forwarding::senders).
    tag: u32,
    /// As of the last [check](Neighbours::check_links), if BFD or BGP is down.
    standing: Standing,
    link: LinkCheck,
    bgp: Option<Speaker>,
}

/// The node's dealings with all its routers.
pub struct Neighbours {
    sockets: NeighbourSockets,
    neighbours: Vec<Neighbour>,
    timers: BfdTimers,
    changed: bool,
    /// Echoes are timed by this clock, which runs only while the thread waits. Its own work would look like a queue on the link.
    waited: Time,
    /// When each side last had a router.
    routed_at: Time,
    routed_until: Time,
    /// Until then, routers that were lost do not count as found.
    found_at: Time,
    /// Set while the wait for a router runs, so that its end is not overslept, and a sleep is not taken for a stall.
    look_at: Option<Time>,
    /// How many routers are down that alone lead to some destinations, though each side has one that is up.
    lost_routers: u8,
    lost_routers_since: Time,
    /// Whether that has lasted, and the other nodes can do better.
    lacks_routes: bool,
    /// Those destinations, if they cannot. It stands while this node cannot tell.
    lost_routes: Vec<Cut>,
    /// Whether the kernel refused the last change of its filters.
    is_refused: bool,
    seals: BeaconSeals,
    /// Those that have come since they were last taken.
    beacons: Vec<(Member, Beacon)>,
}

fn since_start(now: Time) -> Duration {
    now.since(Time::default())
}

/// The parts of a `route` that none of the `others` covers.
fn uncovered(route: IpNet, others: &[IpNet]) -> Vec<IpNet> {
    match route.subnets(route.prefix_len() + 1) {
        _ if others.iter().any(|other| other.contains(&route)) => Vec::new(),
        Ok(halves) if others.iter().any(|other| route.contains(other)) => {
            halves.flat_map(|half| uncovered(half, others)).collect()
        }
        _ => vec![route],
    }
}

/// Nodes may know one router by different addresses, so it goes by where it leads. This is FNV-1a.
fn tag_of(side: Side, routes: impl Iterator<Item = IpNet>) -> u32 {
    let routes = IpNet::aggregate(&routes.collect());
    let bytes = routes.iter().flat_map(|route| route.to_string().into_bytes()).chain([side as u8]);
    bytes.fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

impl Neighbours {
    /// Sessions start down, and stay so until they are [permitted](Self::run) to come up.
    pub fn new(wire: &Wire, sockets: NeighbourSockets) -> Self {
        let timers = wire.bfd_timers();
        let neighbour =
            |((side, network, router, ends), &discriminator): ((Side, &Network, &Router, _), _)| Neighbour {
                side,
                network: network.clone(),
                router: router.clone(),
                ends,
                exit: Exit::to(wire, side, router),
                hop: NextHop { discriminator, ..NextHop::default() },
                session: Session::new(discriminator, timers.min_interval, timers.multiplier),
                detection_time: Duration::ZERO,
                ask_at: Time::default(),
                unanswered: UNANSWERED_LIMIT,
                claimants: Claimants::default(),
                signs: Signs::default(),
                tag: tag_of(side, router.routes_by(ends)),
                standing: Standing::Lost,
                link: LinkCheck::default(),
                bgp: wire.asn.zip(router.asn).map(|(own_asn, router_asn)| {
                    Speaker::new(Peering { ends, id: network.address, own_asn, router_asn })
                }),
            };
        Self {
            neighbours: wire.sessions().zip(&sockets.discriminators).map(neighbour).collect(),
            sockets,
            timers,
            changed: false,
            waited: Time::default(),
            routed_at: Time::default(),
            routed_until: crate::now() + NOT_FOUND_AFTER,
            found_at: Time::default(),
            look_at: None,
            lost_routers: 0,
            lost_routers_since: Time::default(),
            lacks_routes: false,
            lost_routes: Vec::new(),
            is_refused: false,
            seals: BeaconSeals::default(),
            beacons: Vec::new(),
        }
    }

    /// Takes in what the routers have sent, and returns how many packets among it were meant for a worker.
    pub fn receive(&mut self, now: Time, inbox: &mut Inbox, ingress: &mut Ingress) -> usize {
        let (frames, strays) = self.sockets.queues.receive(now, inbox, ingress);
        frames.iter().for_each(|frame| self.handle(now, frame));
        strays
    }

    /// Takes in one frame.
    pub fn handle(&mut self, now: Time, frame: &LinkFrame) {
        if let Some(echo) = Echo::parse_ip(&frame.payload).filter(|_| frame.ether_type == ethernet::IPV4) {
            match self.neighbours.iter_mut().find(|it| it.hop.discriminator == echo.discriminator) {
                Some(_) if echo.from != echo.to => self
                    .beacons
                    .extend(echo.padding(&frame.payload).and_then(|sealed| self.seals.open(sealed))),
                Some(sender) => sender.link.handle_echo(self.waited, echo.number, echo.len > Echo::SHORTEST),
                None => {}
            }
            return;
        }
        if frame.ether_type != ethernet::ARP && bgp::is_segment(&frame.payload) {
            let from_there = self
                .neighbours
                .iter_mut()
                .filter(|it| it.side == frame.side && it.hop.mac == Some(frame.source));
            return from_there.filter_map(|it| it.bgp.as_mut()).for_each(|it| it.handle(now, &frame.payload));
        }
        let (sender, target, is_question, control) = match Discovery::parse(frame.ether_type, &frame.payload)
        {
            Some(Discovery { is_question, sender, target }) => (sender, target, Some(is_question), None),
            None if frame.ether_type == ethernet::ARP => return,
            None => {
                let Some((source, destination, control)) = Control::parse_ip(&frame.payload) else { return };
                (source, destination, None, Some(control))
            }
        };
        let position = |is_it: &dyn Fn(&Neighbour) -> bool| {
            self.neighbours.iter().position(|it| it.side == frame.side && is_it(it))
        };
        // An IPv6 router mostly asks from its link-local address, which the node is not told.
        let is_asker = |it: &Neighbour| {
            is_question == Some(true) && !it.ends.is_ipv4() && it.hop.mac == Some(frame.source)
        };
        let at = position(&|it| it.ends.router() == sender).or_else(|| position(&is_asker));
        let neighbour = at.map(|at| &mut self.neighbours[at]);
        let Some(neighbour) = neighbour else { return };
        if let Some(control) =
            control.filter(|_| neighbour.claimants.rival.as_ref().is_some_and(|it| it.mac == frame.source))
        {
            self.changed |= neighbour.hear_rival(now, &control);
        }
        // While BFD is up, only a frame with the discriminator is believed. Any other could be a forgery, meant to draw
        // the router's traffic or end the session. If the router has really changed, the session soon times out.
        let is_proven =
            control.is_some_and(|control| control.your_discriminator == neighbour.hop.discriminator);
        let is_down = !neighbour.session.is_up();
        if is_proven {
            neighbour.claimants.confirm(now);
        }
        if neighbour.hop.mac != Some(frame.source) {
            if is_proven || neighbour.hop.mac.is_none() {
                neighbour.move_to(frame.source, self.timers);
                self.changed = true;
            } else if is_down {
                neighbour.claimants.add(frame.source);
            }
        }
        let is_believed = is_proven || is_down && neighbour.hop.mac == Some(frame.source);
        if target != neighbour.ends.own() {
            return;
        }
        match is_question {
            Some(true) => {
                let to = neighbour.hop.mac.unwrap_or(frame.source);
                neighbour.answer(&mut *self.sockets.queues, to, sender);
            }
            Some(false) => neighbour.unanswered = 0,
            None => {}
        }
        if let Some(control) = control.filter(|_| is_believed) {
            neighbour.session.handle(since_start(now), &control);
            neighbour.signs.is_turned_off = control.state == State::AdminDown;
        }
    }

    /// Has BGP announce a default route inside, and these `outside`.
    pub fn announce(&mut self, outside: &[IpNet]) {
        for Neighbour { side, bgp, .. } in &mut self.neighbours {
            let routes = if *side == Side::Inside { &everywhere()[..] } else { outside };
            bgp.iter_mut().for_each(|it| it.set_routes(routes));
        }
    }

    /// Takes in that a worker got a packet from this [next hop](Ingress::take_senders) `at` some time.
    pub fn note_sender(&mut self, at: Time, hop: usize) {
        self.neighbours[hop].note_packet(at, true);
    }

    /// The same for what a peer has [told](Forwarding::senders).
    pub fn note_peers_sender(&mut self, at: Time, tag: u32) {
        self.neighbours.iter_mut().filter(|it| it.tag == tag).for_each(|it| it.note_packet(at, false));
    }

    /// Takes in for how long this thread has just waited for input.
    pub fn note_wait(&mut self, wait: Duration) {
        self.waited = self.waited + wait;
    }

    /// Tells the sessions that this thread did not run for `gap`. If that is long, the silence was not the routers' fault.
    pub fn excuse_stall(&mut self, now: Time, gap: Duration) {
        self.neighbours.iter_mut().for_each(|it| it.session.excuse_stall(since_start(now), gap));
        if self.look_at.is_some() && gap > LOST_AFTER / 2 {
            self.extend_wait(self.routed_until + gap);
        }
    }

    fn extend_wait(&mut self, until: Time) {
        self.routed_until = self.routed_until.max(until.min(self.routed_at + HELD_DOWN_FOR));
    }

    /// Has the routers wait for this node about as long as its peers do, and no longer.
    pub fn follow(&mut self, failure_timeout: Duration) {
        let BfdTimers { min_interval, max_interval, min_rx, multiplier } = self.timers;
        // In whole steps, so that the routers are seldom asked to change.
        let steps = failure_timeout.div_duration_f64(min_interval * multiplier.into()) as u32;
        let transmit = (min_interval * steps).clamp(min_interval, max_interval);
        for Neighbour { session, .. } in &mut self.neighbours {
            let in_time = LONGEST_DETECTION / u32::from(session.remote_multiplier().unwrap_or(multiplier));
            let receive = transmit.min(in_time).max(min_interval).max(min_rx);
            session.set_intervals(Intervals { transmit, receive });
        }
    }

    /// Judges each link against the loss that is `usual` among the other nodes, and sends the next echoes over it, the larger of `len` bytes.
    /// Call it at each beat. Returns the loss of the worst link.
    pub fn check_links(
        &mut self,
        now: Time,
        len: u16,
        usual: Option<RouterLoss>,
        is_overloaded: bool,
        load: Load,
    ) -> RouterLoss {
        for neighbour in self.neighbours.iter_mut().filter(|it| it.ends.is_ipv4()) {
            let was_avoided = neighbour.link.is_avoided();
            neighbour.link.judge(now, usual);
            match (was_avoided, neighbour.link.is_avoided(), neighbour.router.address) {
                (false, true, router) => {
                    warn!(%router, "the link to it loses far more than other nodes' links, and is avoided")
                }
                (true, false, router) => info!(%router, "the link to it is used again"),
                _ => {}
            }
            let Some(mac) = neighbour.hop.mac.filter(|_| neighbour.router.echoes) else { continue };
            let (address, discriminator) = (neighbour.network.address, neighbour.hop.discriminator);
            let number = neighbour.link.begin_round(self.waited, is_overloaded, load);
            for len in [len, Echo::SHORTEST] {
                let packet = Echo { from: address, to: address, discriminator, number, len }.to_ip(bfd::TTL);
                neighbour.send(&mut *self.sockets.queues, mac, ethernet::IPV4, number, &packet);
            }
        }
        let routers = self.check_routes(now, usual);
        let reports = self.over_ipv4().map(|neighbour| neighbour.link.report());
        reports.fold(RouterLoss { routers, ..RouterLoss::default() }, RouterLoss::worst)
    }

    /// Finds whether any routes that this node lacks are its own loss or the cluster's, and returns [how many routers](RouterLoss::routers) had them.
    fn check_routes(&mut self, now: Time, usual: Option<RouterLoss>) -> u8 {
        for it in &mut self.neighbours {
            it.signs.is_turned_off &= it.unanswered <= UNANSWERED_LIMIT;
            let standing = it.signs.standing(now, it.link.has_fallen_silent());
            it.standing = if it.answers_arp() { standing } else { Standing::Lost };
        }
        // Shards and packets go where BFD is up, whatever else still works: only BFD would show a failure in time.
        let (down, lost) =
            (self.routes_without(|it| it.hop.up).len(), self.routes_without(Neighbour::is_there));
        let count = if self.has_router_on_each_side() { down.try_into().unwrap_or(u8::MAX) } else { 0 };
        if std::mem::replace(&mut self.lost_routers, count) != count {
            self.lost_routers_since = now;
        }
        let has_lasted = now.since(self.lost_routers_since) >= LOST_AFTER;
        if count == 0 {
            self.lacks_routes = false;
            self.lost_routes.retain(|_| !lost.is_empty());
        } else if let Some(usual) = usual.filter(|_| has_lasted) {
            // If the router itself has failed, every node is in the same state, and says so.
            self.lacks_routes = usual.all < u8::MAX && usual.routers < count;
            if !self.lacks_routes {
                self.lost_routes = lost;
            }
        }
        count
    }

    /// What lies only behind routers that most nodes have lost, as of the last [check](Self::check_links).
    pub fn lost_routes(&self) -> &[Cut] {
        &self.lost_routes
    }

    /// What this node's own routers carry, whatever the state of BFD, as of the same.
    pub fn forwarding(&self, now: Time, has_ipv6_flows: bool) -> Forwarding {
        let of_use = || self.neighbours.iter().filter(|it| has_ipv6_flows || it.ends.is_ipv4());
        let has_one = |side| of_use().any(|it| it.side == side && it.is_there());
        let lost = self.routes_without(Neighbour::is_there);
        let senders = self.neighbours.iter().filter(|it| !it.hop.up && it.signs.are_news(now));
        let starved = of_use().filter(|it| it.hop.up && !it.feeds());
        Forwarding {
            on_each_side: has_one(Side::Inside) && has_one(Side::Outside),
            on_the_inside: has_one(Side::Inside),
            is_doubtful: lost != self.routes_without(Neighbour::surely_sends),
            lost,
            starved: starved
                .filter_map(|it| Some((it.tag, self.routes_only_by(it, Neighbour::feeds)?)))
                .collect(),
            senders: senders.map(|it| it.tag).collect(),
            sessions: of_use().filter(|it| it.hop.up).count(),
        }
    }

    /// Whether every link is in use, and has lately lost nothing.
    pub fn are_sound(&self) -> bool {
        self.over_ipv4().all(|it| it.hop.up && it.link.loss() == 0)
    }

    /// Where other nodes can send this one beacons.
    pub fn beacon_ports(&self) -> impl Iterator<Item = BeaconPort> {
        self.over_ipv4().map(|it| BeaconPort {
            router: it.router.address,
            address: it.network.address,
            discriminator: it.hop.discriminator,
        })
    }

    /// Lets this node, which is `me` and holds these `keys`, exchange beacons with a peer.
    pub fn meet(&mut self, keys: &KeyRing, me: Member, peer: &Registration) {
        self.seals.meet(keys, me, peer);
    }

    /// Sends a beacon to each of a peer's `ports` whose router this node has too. A router forwards it whatever the state of BFD.
    pub fn send_beacon(&mut self, peer: Member, ports: &[BeaconPort], beacon: Beacon) {
        let Some(sealed) = self.seals.seal(peer, beacon) else { return };
        let len = Echo::SHORTEST + sealed.len() as u16;
        for &BeaconPort { router, address: to, discriminator } in ports {
            for neighbour in self.neighbours.iter().filter(|it| it.ends.router() == router) {
                let Some(mac) = neighbour.hop.mac else { continue };
                // The number spreads beacons over the members of a bundle, of which one may be dead.
                let (from, number) = (neighbour.network.address, rand::random());
                let mut packet = Echo { from, to, discriminator, number, len }.to_ip(bfd::TTL);
                packet[Echo::SHORTEST.into()..].copy_from_slice(&sealed);
                neighbour.send(&mut *self.sockets.queues, mac, ethernet::IPV4, number, &packet);
            }
        }
    }

    /// The beacons that have come from other nodes.
    pub fn take_beacons(&mut self) -> impl Iterator<Item = (Member, Beacon)> {
        self.beacons.drain(..)
    }

    /// For each router that does not `count`: what lies behind it and behind none that does, if anything.
    fn routes_without(&self, counts: fn(&Neighbour) -> bool) -> Vec<Cut> {
        self.neighbours
            .iter()
            .filter(|it| !counts(it))
            .filter_map(|it| self.routes_only_by(it, counts))
            .collect()
    }

    fn routes_only_by(&self, neighbour: &Neighbour, counts: fn(&Neighbour) -> bool) -> Option<Cut> {
        let others = self.neighbours.iter().filter(|other| other.side == neighbour.side && counts(other));
        let left = IpNet::aggregate(&others.flat_map(|other| other.router.routes_by(other.ends)).collect());
        let routes = neighbour.router.routes_by(neighbour.ends).flat_map(|route| uncovered(route, &left));
        let routes = Vec::from_iter(routes);
        (!routes.is_empty()).then(|| Cut::Routes(neighbour.side, Prefixes::from_iter(routes)))
    }

    /// What the operator should know of the routers that are not lost though BFD is down.
    pub fn bfd_warnings(&self, now: Time) -> impl Iterator<Item = String> {
        self.neighbours.iter().filter(|it| !it.hop.up && it.is_there()).map(move |it| {
            let (router, family) = (it.ends.router(), if it.ends.is_ipv4() { "IPv4" } else { "IPv6" });
            let state = if it.signs.is_turned_off { "has turned BFD off (AdminDown)" } else { "has no BFD" };
            match it.signs.has_sent_lately(now) {
                true => format!("router {router} {state} but forwards {family}, so a failure would be noticed late or not at all; start its BFD"),
                false => format!("router {router} {state} and sends no {family} at the moment; start its BFD, and check its routes"),
            }
        })
    }

    /// One for each BGP session that has failed.
    pub fn bgp_warnings(&self) -> impl Iterator<Item = String> {
        self.neighbours.iter().filter_map(|it| {
            let (router, trouble) = (it.ends.router(), it.bgp.as_ref()?.trouble()?);
            Some(format!(
                "BGP with router {router} is down, since {trouble}; check its neighbour {}",
                it.ends.own()
            ))
        })
    }

    /// What the operator should know of the links.
    pub fn link_warnings(&self) -> impl Iterator<Item = String> {
        const REMEDY: &str = "check it for errors, its speed, and that it carries `wire.mtu`";
        self.over_ipv4().filter_map(|Neighbour { link, router: Router { address, .. }, hop, .. }| {
            Some(match link.fault()? {
                Fault::Avoided => format!("the link to router {address} loses full-size packets, and is not used; {REMEDY}"),
                Fault::Lossy => format!(
                    "the link to router {address} loses full-size packets, but too few nodes do better to go round it; {REMEDY}"
                ),
                Fault::Full => format!(
                    "the link to router {address} is full, and loses packets; look for a flood, and check the link's speed"
                ),
                Fault::Slight => format!(
                    "the link to router {address} keeps losing a few full-size packets, too few to go round it; check it for errors"
                ),
                Fault::Unchecked if hop.up => format!(
                    "router {address} returns no echo, so loss on the link to it would go unnoticed; let it forward UDP to port {} back to the node, as `routers.nft` does",
                    bfd::ECHO_PORT
                ),
                Fault::Unchecked => return None,
            })
        })
    }

    /// The longest that any router would take to notice that this node had failed.
    pub fn detection_time(&self) -> Option<Duration> {
        self.neighbours.iter().filter_map(|neighbour| neighbour.session.remote_detection_time()).max()
    }

    /// The longest that this node would take to notice that it had lost a router.
    pub fn own_detection_time(&self) -> Option<Duration> {
        let sessions = self.neighbours.iter().map(|neighbour| &neighbour.session);
        sessions.filter(|session| session.is_up()).filter_map(|session| session.detection_time()).max()
    }

    /// The same, counting sessions that are down by what they last had.
    pub fn longest_detection_time(&self) -> Duration {
        self.neighbours.iter().map(|it| it.detection_time).max().unwrap_or_default()
    }

    /// Sends what is due, and returns the next hops if they have changed.
    pub fn run(&mut self, now: Time, permit: Permit) -> Option<Vec<NextHop>> {
        self.sockets.queues.tick(now);
        for neighbour in &mut self.neighbours {
            if let Some(silent) = neighbour.claimants.run(now, !neighbour.session.is_up(), self.timers) {
                neighbour.replace(silent);
                self.changed = true;
            }
        }
        let rivals = self
            .neighbours
            .iter()
            .map(|it| it.claimants.rival.as_ref().map_or(it.hop.discriminator, |it| it.discriminator));
        let told = self
            .sockets
            .set_discriminators(self.neighbours.iter().map(|it| it.hop.discriminator).chain(rivals));
        if let (false, Err(error)) = (std::mem::replace(&mut self.is_refused, told.is_err()), told) {
            warn!("cannot steer a new BFD session to its socket ({error}); raise net.core.optmem_max");
        }
        // The wait for a router begins when the node finds it gone. After a stall that is well after it was last there.
        let was_routed = self.has_router_on_each_side();
        if !was_routed && now > self.routed_until {
            self.found_at = now + FOUND_AFTER;
        }
        let avoided = Vec::from_iter(
            self.over_ipv4().filter(|it| it.link.is_avoided()).map(|it| (it.side, it.router.address)),
        );
        // Each wake-up costs more than all that is done in it.
        if self.neighbours.iter().any(|it| it.session.deadline() <= since_start(now)) {
            self.neighbours.iter_mut().for_each(|it| it.session.hasten(since_start(now)));
        }
        for (neighbour, source_port) in
            self.neighbours.iter_mut().zip((FIRST_BFD_SOURCE_PORT..=u16::MAX).cycle())
        {
            let is_avoided = avoided.contains(&(neighbour.side, neighbour.router.address));
            neighbour.session.permit(if is_avoided { Permit::Down } else { permit });
            while let Some(control) = neighbour.session.poll(since_start(now)) {
                let packet = neighbour.ends.bfd(&control, source_port);
                if let Some(mac) = neighbour.hop.mac {
                    neighbour.send(&mut *self.sockets.queues, mac, neighbour.ends.ether_type(), 0, &packet);
                }
            }
            while let Some(rival) = &mut neighbour.claimants.rival
                && let Some(control) = rival.session.poll(since_start(now))
            {
                let (mac, packet) = (rival.mac, neighbour.ends.bfd(&control, source_port));
                neighbour.send(&mut *self.sockets.queues, mac, neighbour.ends.ether_type(), 0, &packet);
            }
            let up = neighbour.session.is_up();
            if up {
                neighbour.detection_time = neighbour.session.detection_time().unwrap_or_default();
            }
            if std::mem::replace(&mut neighbour.hop.up, up) != up {
                info!(router = %neighbour.ends.router(), "BFD is {}", if up { "up" } else { "down" });
                (self.changed, neighbour.ask_at) = (true, now);
                neighbour.signs.begin(now);
                neighbour.standing = Standing::Lost;
                neighbour.unanswered = if up { 0 } else { neighbour.unanswered };
            }
            if now >= neighbour.ask_at {
                neighbour.ask_at = now + ASK_AGAIN;
                neighbour.refresh_address(&mut *self.sockets.queues);
            }
            if let Some((bgp, mac)) = neighbour.bgp.as_mut().zip(neighbour.hop.mac) {
                let offers_bfd = permit == Permit::Up && !is_avoided;
                // AdminDown is no failure of the path (RFC 5882, section 3.2).
                for packet in bgp.run(now, offers_bfd, up || offers_bfd && neighbour.signs.is_turned_off) {
                    neighbour.send(&mut *self.sockets.queues, mac, neighbour.ends.ether_type(), 0, &packet);
                }
            }
            let lacks_bgp = up && neighbour.bgp.as_ref().is_some_and(|it| !it.is_established());
            if std::mem::replace(&mut neighbour.hop.lacks_bgp, lacks_bgp) != lacks_bgp {
                neighbour.signs.begin(now);
                (self.changed, neighbour.standing) = (true, Standing::Lost);
            }
        }
        let is_routed = self.has_router_on_each_side();
        if was_routed || is_routed {
            (self.routed_at, self.routed_until) = (now, now + LOST_AFTER);
        }
        if !is_routed && permit == Permit::Down {
            self.routed_until = now + NOT_FOUND_AFTER;
        } else if permit == Permit::StayOnly
            && self.on_each_side(|it| it.session.remote_multiplier().is_some())
        {
            self.extend_wait(now + LOST_AFTER);
        }
        self.look_at =
            (!is_routed && now <= self.routed_until).then(|| self.routed_until.min(now + LOST_AFTER / 4));
        std::mem::take(&mut self.changed)
            .then(|| self.neighbours.iter().map(|neighbour| neighbour.hop).collect())
    }

    /// The routers are lost once either side has had none for a while, through no wish of this node's. So they are if those that
    /// are left do not lead everywhere, and other nodes' do.
    pub fn routers(&self, now: Time) -> Routers {
        if self.lacks_routes {
            Routers::Lost
        } else if self.has_router_on_each_side() {
            if now < self.found_at { Routers::Awaited } else { Routers::Up }
        } else if now <= self.routed_until {
            Routers::Awaited
        } else {
            Routers::Lost
        }
    }

    fn has_router_on_each_side(&self) -> bool {
        self.on_each_side(|neighbour| neighbour.hop.up)
    }

    /// Each router once.
    fn over_ipv4(&self) -> impl Iterator<Item = &Neighbour> {
        self.neighbours.iter().filter(|it| it.ends.is_ipv4())
    }

    fn on_each_side(&self, holds: impl Fn(&Neighbour) -> bool) -> bool {
        let has_one = |side| self.over_ipv4().any(|neighbour| neighbour.side == side && holds(neighbour));
        has_one(Side::Inside) && has_one(Side::Outside)
    }

    /// When [`run`](Self::run) next has something to do.
    pub fn deadline(&self) -> Option<Time> {
        let sessions = self.neighbours.iter().map(|neighbour| Time::default() + neighbour.session.deadline());
        sessions.chain(self.sockets.queues.deadline()).chain(self.look_at).min()
    }

    /// How many frames for the node itself have been dropped, because they were not a router's ARP or BFD.
    pub fn ignored(&self) -> u64 {
        self.sockets.queues.ignored()
    }

    /// The wire's traffic, for a [`LoadGauge`](crate::LoadGauge), if the kernel does not see it.
    pub fn totals(&self) -> Option<[u64; 4]> {
        self.sockets.queues.totals()
    }

    /// The state of BFD with each router.
    pub fn sessions(&self) -> Vec<Bfd> {
        let session = |it: &Neighbour| Bfd {
            side: it.side,
            router: it.ends.router(),
            up: it.hop.up,
            answers_arp: it.answers_arp(),
            is_lost: !it.is_there(),
        };
        self.neighbours.iter().map(session).collect()
    }

    /// Each router whose BFD is down, by its end of the tunnel if there is one, or by its IPv6 address.
    pub fn down(&self) -> Vec<SocketAddr> {
        self.neighbours
            .iter()
            .filter(|neighbour| !neighbour.hop.up)
            .map(|it| {
                it.router
                    .tunnel
                    .filter(|_| it.ends.is_ipv4())
                    .map_or(SocketAddr::new(it.ends.router(), 0), Into::into)
            })
            .collect()
    }
}

impl AsFd for Neighbours {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.sockets.queues.as_fd()
    }
}

impl Neighbour {
    fn answers_arp(&self) -> bool {
        self.unanswered < UNANSWERED_LIMIT
    }

    fn is_there(&self) -> bool {
        self.hop.up || self.standing > Standing::Lost
    }

    /// A router that learns its routes by BGP has none to this node while their session is down, whatever BFD says.
    fn feeds(&self) -> bool {
        self.hop.up && !self.hop.lacks_bgp || self.standing > Standing::Lost
    }

    fn surely_sends(&self) -> bool {
        self.hop.up && !self.hop.lacks_bgp || self.standing == Standing::Forwarding
    }

    fn note_packet(&mut self, at: Time, came_here: bool) {
        // It counts only once it has answered, so one that has just come back is asked at once.
        if !self.answers_arp() && !self.signs.has_sent_lately(at) {
            self.ask_at = at;
        }
        self.signs.note_packet(at, came_here);
    }

    /// Whoever has the old Ethernet address knows the discriminator, and may have been an impostor. So the session begins again with another.
    fn move_to(&mut self, mac: Mac, timers: BfdTimers) {
        match self.hop.mac {
            Some(_) => _ = self.replace(Candidate::new(mac, timers)),
            None => self.hop.mac = Some(mac),
        }
    }

    /// Returns what was in use.
    fn replace(&mut self, new: Candidate) -> Option<Candidate> {
        self.link.forget_rounds();
        self.signs.is_turned_off = false;
        let discriminator = std::mem::replace(&mut self.hop.discriminator, new.discriminator);
        let session = std::mem::replace(&mut self.session, new.session);
        Some(Candidate { mac: self.hop.mac.replace(new.mac)?, discriminator, session })
    }

    /// Takes in BFD from the rival's address, and returns whether that is now the one in use.
    fn hear_rival(&mut self, now: Time, control: &Control) -> bool {
        let Some(rival) = self.claimants.rival.take_if(|it| it.discriminator == control.your_discriminator)
        else {
            // It has yet to be told the discriminator, or has forgotten it.
            let rival = self.claimants.rival.iter_mut().filter(|_| control.your_discriminator == 0);
            rival.for_each(|it| it.session.announce());
            return false;
        };
        self.replace(rival).into_iter().for_each(|old| self.claimants.note_replaced(now, old));
        true
    }

    fn refresh_address(&mut self, socket: &mut dyn LinkQueues) {
        match self.hop.mac.filter(|_| self.hop.up) {
            // The router's own requests can be crowded out by forged ones. It would then forget this node, and send it no BFD.
            Some(mac) => self.answer(socket, mac, self.ends.router()),
            None => {
                self.unanswered = self.unanswered.saturating_add(1);
                let (to, ether_type, payload) = self.ends.question(mac_for(self.network.address));
                self.send(socket, to, ether_type, 0, &payload);
            }
        }
    }

    fn answer(&self, socket: &mut dyn LinkQueues, to: Mac, asker: IpAddr) {
        let (to, ether_type, payload) = self.ends.answer(mac_for(self.network.address), to, asker);
        self.send(socket, to, ether_type, 0, &payload);
    }

    fn send(&self, socket: &mut dyn LinkQueues, to: Mac, ether_type: u16, flow: u64, payload: &[u8]) {
        let mut datagram = [&framing(&self.network, to, ether_type), payload].concat();
        datagram.resize(datagram.len().max(keel_packet::vxlan::HEADER_LEN + ethernet::SHORTEST_FRAME), 0);
        // ARP and BFD repeat themselves, and an echo that cannot be sent counts as lost.
        socket.send(self.exit, flow, &datagram);
    }
}
