//! [`Neighbours`] against routers that keep real BFD sessions, on a clock of the test's own.

use std::collections::BTreeSet;
use std::net::{Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use keel_cluster::{Beacon, Forwarding, Registration, RouterLoss, Routers};
use keel_packet::arp::{Arp, Operation};
use keel_packet::bfd::{Control, Echo, Permit, Session, State};
use keel_packet::{Mac, ethernet, ndp, udp, vxlan};
use keel_seal::KeyRing;
use keel_state::testing::member;
use keel_state::{Cut, Side, Time};

use super::{Ingress, LinkFrame, Load, Neighbours, NextHop};
use crate::discovery::Ends;
use crate::settings::{Router, Settings, Wire};

const ROUTER: Mac = [2, 0, 0, 0, 0, 1];
const THIEF: Mac = [2, 0, 0, 0, 0, 0x99];
const MILLISECOND: Duration = Duration::from_millis(1);

struct Rig {
    wire: Wire,
    node: Neighbours,
    hops: Vec<NextHop>,
    tunnel: UdpSocket,
    routers: [Session; 2],
    /// Theirs.
    mac: Mac,
    now: Time,
    failure_timeout: Duration,
    permit: Permit,
    is_cut: bool,
    /// All that the node has sent: to whom, its EtherType, and its payload.
    sent: Vec<(Mac, u16, Vec<u8>)>,
}

impl Rig {
    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(change: impl FnOnce(&mut Wire)) -> Self {
        #[derive(serde::Deserialize)]
        struct Example {
            wire: Wire,
        }
        let Example { wire } = toml::from_str(include_str!("../../../examples/keel.toml")).unwrap();
        let mut settings = Settings {
            wire,
            address: "127.0.0.1:0".parse().unwrap(),
            workers: 1,
            segmentation_offload: true,
            parks: false,
            datagram_bytes: 1472,
            key: "0".repeat(64).parse().unwrap(),
        };
        let tunnel = UdpSocket::bind("127.0.0.1:0").unwrap();
        let SocketAddr::V4(end) = tunnel.local_addr().unwrap() else { unreachable!() };
        settings.wire.listen = "127.0.0.1:0".parse().ok();
        for network in [&mut settings.wire.inside, &mut settings.wire.outside] {
            network.routers[0].tunnel = Some(end);
        }
        change(&mut settings.wire);
        let mut routers = [1, 2].map(|discriminator| Session::new(discriminator, 10 * MILLISECOND, 6));
        routers.iter_mut().for_each(|router| router.permit(Permit::Up));
        let node = Neighbours::new(&settings.wire, super::bind(&settings).unwrap().1);
        let (hops, sent, failure_timeout) = (Vec::new(), Vec::new(), 25 * MILLISECOND);
        Self {
            wire: settings.wire,
            node,
            hops,
            tunnel,
            routers,
            mac: ROUTER,
            now: crate::now(),
            failure_timeout,
            permit: Permit::Up,
            is_cut: false,
            sent,
        }
    }

    fn run(&mut self, millis: u32) {
        for _ in 0..millis {
            self.now = self.now + MILLISECOND;
            let elapsed = self.now.since(Time::default());
            self.node.follow(self.failure_timeout);
            if let Some(hops) = self.node.run(self.now, self.permit) {
                self.hops = hops;
            }
            for (side, to, ether_type, payload) in self.take_sent() {
                let control = Control::parse_ip(&payload).filter(|_| to == self.mac && !self.is_cut);
                control.inspect(|(.., control)| self.routers[side].handle(elapsed, control));
                self.sent.push((to, ether_type, payload));
            }
            for side in [Side::Inside, Side::Outside] {
                while let Some(control) = self.routers[side as usize].poll(elapsed) {
                    if !self.is_cut {
                        self.send_bfd(side, self.mac, &control);
                    }
                }
            }
        }
    }

    fn stall(&mut self, millis: u32) {
        self.now = self.now + millis * MILLISECOND;
        self.node.excuse_stall(self.now, millis * MILLISECOND);
    }

    /// An empty datagram behind the node's shows when all have come.
    fn take_sent(&self) -> Vec<(usize, Mac, u16, Vec<u8>)> {
        self.tunnel.send_to(&[], self.tunnel.local_addr().unwrap()).unwrap();
        let mut bytes = [0; 2048];
        let next = || {
            let len = self.tunnel.recv(&mut bytes).unwrap();
            let (vni, frame) = vxlan::parse(&bytes[..len])?;
            let (side, frame) = (usize::from(Some(vni) != self.wire.inside.vni), ethernet::parse(frame)?);
            Some((side, frame.destination, frame.ether_type, frame.payload.to_vec()))
        };
        std::iter::from_fn(next).collect()
    }

    fn forge_arp(&mut self) {
        self.forge_arp_from(THIEF);
    }

    fn forge_arp_from(&mut self, thief: Mac) {
        let (sender, target) = (self.wire.inside.routers[0].address, self.wire.inside.address);
        let arp = Arp { operation: Operation::Reply, sender_mac: thief, sender, target_mac: [0; 6], target };
        let payload = arp.to_bytes().to_vec();
        self.node.handle(
            self.now,
            &LinkFrame { side: Side::Inside, source: thief, ether_type: ethernet::ARP, payload },
        );
    }

    fn send_bfd(&mut self, side: Side, source: Mac, control: &Control) {
        let (_, network) = self.wire.networks()[side as usize];
        let payload = control.to_ip(network.routers[0].address, network.address, 49_152).to_vec();
        self.node.handle(self.now, &LinkFrame { side, source, ether_type: ethernet::IPV4, payload });
    }
}

#[test]
fn a_discriminator_that_went_to_an_impostor_is_of_no_use_later() {
    let mut rig = Rig::new();
    rig.forge_arp();
    rig.run(2000);
    assert_eq!(rig.node.routers(rig.now), Routers::Up);
    let mut stolen = rig.sent.iter().filter(|(to, ..)| *to == THIEF);
    let (.., stolen) = stolen.find_map(|(.., payload)| Control::parse_ip(payload)).unwrap();
    rig.send_bfd(
        Side::Inside,
        THIEF,
        &Control { state: State::Up, your_discriminator: stolen.my_discriminator, ..stolen },
    );
    rig.is_cut = true;
    rig.run(1);
    assert_eq!((rig.hops[0].mac, rig.hops[0].up), (Some(ROUTER), true));
}

/// Whoever can watch the node's link sees the discriminator. With `u64::MAX` it claims to carry every shard.
#[test]
fn a_beacon_is_taken_only_from_a_node() {
    let mut rig = Rig::new();
    rig.run(2000);
    let (.., seen) = rig.sent.iter().rev().find_map(|(.., payload)| Control::parse_ip(payload)).unwrap();
    let (from, to) = ([192, 0, 2, 99].into(), rig.wire.inside.address);
    let (discriminator, len) = (seen.my_discriminator, Echo::SHORTEST);
    let payload = Echo { from, to, discriminator, number: u64::MAX, len }.to_ip(254);
    rig.node.handle(
        rig.now,
        &LinkFrame { side: Side::Inside, source: THIEF, ether_type: ethernet::IPV4, payload },
    );
    assert_eq!(rig.node.take_beacons().count(), 0, "a beacon was taken from a host with no key");
}

#[test]
fn a_beacon_crosses_a_router_with_which_bfd_is_down_and_is_taken_once() {
    let keys: KeyRing = "0".repeat(64).parse().unwrap();
    let mut rigs = [Rig::new(), Rig::with(|wire| wire.inside.address = [203, 0, 113, 11].into())];
    for (at, rig) in rigs.iter_mut().enumerate() {
        let peer = Registration::new(member(1 - at), "peer", "192.0.2.1:1".parse().unwrap(), 1);
        rig.node.meet(&keys, member(at), &Registration { keys: keys.fingerprints(), ..peer });
        rig.run(2000);
        rig.is_cut = true;
        rig.run(200);
    }
    let [sender, receiver] = &mut rigs;
    let ports: Vec<_> = receiver.node.beacon_ports().take(1).collect();
    sender.node.send_beacon(member(1), &ports, Beacon::default());
    let (.., ether_type, payload) = sender.take_sent().pop().unwrap();
    let frame = LinkFrame { side: Side::Inside, source: ROUTER, ether_type, payload };
    (0..2).for_each(|_| receiver.node.handle(receiver.now, &frame));
    assert_eq!(receiver.node.take_beacons().collect::<Vec<_>>(), [(member(0), Beacon::default())]);
}

#[test]
fn a_router_whose_arp_is_crowded_out_is_still_told_where_the_node_is() {
    let mut rig = Rig::new();
    rig.run(2000);
    for _ in 0..3 {
        rig.sent.clear();
        rig.run(1000);
        let to_router = rig.sent.iter().filter(|&&(to, kind, _)| (to, kind) == (ROUTER, ethernet::ARP));
        let mut told = to_router.filter_map(|(.., payload)| Arp::parse(payload));
        assert!(told.any(|arp| arp.operation == Operation::Reply && arp.sender == rig.wire.inside.address));
    }
}

#[test]
fn routers_that_fall_silent_are_given_up_in_170_ms_however_slow_the_timers() {
    for failure_timeout in [25, 75, 150] {
        let mut rig = Rig { failure_timeout: failure_timeout * MILLISECOND, ..Rig::new() };
        rig.run(2000);
        rig.is_cut = true;
        rig.run(121);
        assert_eq!(rig.node.routers(rig.now), Routers::Awaited, "{failure_timeout}");
        rig.run(50);
        assert_eq!(rig.node.routers(rig.now), Routers::Lost, "{failure_timeout}");
    }
}

/// A session that is down may send only once a second. Meanwhile the node's packets leave by its peers.
#[test]
fn routers_that_fall_silent_while_the_node_is_withdrawn_are_awaited_for_four_seconds() {
    let mut rig = Rig::new();
    rig.run(2000);
    assert_eq!(rig.node.routers(rig.now), Routers::Up);
    (rig.is_cut, rig.permit) = (true, Permit::Down);
    rig.run(10);
    rig.permit = Permit::Up;
    for _ in 0..39 {
        rig.run(100);
        assert_eq!(rig.node.routers(rig.now), Routers::Awaited);
    }
    rig.run(200);
    assert_eq!(rig.node.routers(rig.now), Routers::Lost);
}

#[test]
fn the_only_router_to_some_subscribers_is_missed_unless_every_node_misses_it() {
    for (first_routes, usual, expected) in [
        ("100.64.0.0/11", 0, Routers::Lost),
        ("100.64.0.0/11", u8::MAX, Routers::Up),
        ("0.0.0.0/0", 0, Routers::Up),
    ] {
        let mut rig = Rig::with(|wire| {
            let first = &mut wire.inside.routers[0];
            first.routes = vec![first_routes.parse().unwrap()];
            let (address, routes) = ([203, 0, 113, 2].into(), vec!["100.96.0.0/11".parse().unwrap()]);
            let silent =
                Router { tunnel: first.tunnel, address, ipv6_address: None, routes, echoes: true, asn: None };
            wire.inside.routers.push(silent);
        });
        for _ in 0..200 {
            rig.run(10);
            rig.node.check_links(
                rig.now,
                1450,
                Some(RouterLoss { routers: 0, all: usual, latest: 0 }),
                false,
                Load::Normal,
            );
        }
        assert_eq!(rig.node.routers(rig.now), expected, "{first_routes}, {usual}");
        let lost = Cut::Routes(Side::Inside, ["100.96.0.0/11".parse().unwrap()].into_iter().collect());
        assert_eq!(rig.node.lost_routes(), (usual > 0).then_some(lost).as_slice());
    }
}

#[test]
fn a_router_that_every_node_misses_hides_neither_loss_nor_another_that_only_this_node_misses() {
    for (missing, expected) in [(1, Routers::Up), (2, Routers::Lost)] {
        let mut rig = Rig::with(|wire| {
            wire.inside.routers[0].routes = vec!["100.64.0.0/10".parse().unwrap()];
            for n in 1..=missing {
                let (address, routes) =
                    ([203, 0, 113, 1 + n].into(), vec![format!("10.{n}.0.0/16").parse().unwrap()]);
                wire.inside.routers.push(Router { address, routes, ..wire.inside.routers[0].clone() });
            }
        });
        let (usual, mut report) = (RouterLoss { routers: 1, ..RouterLoss::default() }, RouterLoss::MOST);
        for _ in 0..200 {
            rig.run(10);
            report = rig.node.check_links(rig.now, 1450, Some(usual), false, Load::Normal);
        }
        assert_eq!((report, rig.node.routers(rig.now)), (RouterLoss { routers: missing, ..usual }, expected));
    }
}

#[test]
fn a_router_without_echoes_is_sent_none_and_is_not_warned_of() {
    let mut rig = Rig::with(|wire| wire.inside.routers[0].echoes = false);
    for _ in 0..400 {
        rig.run(10);
        rig.node.check_links(rig.now, 1450, Some(RouterLoss::default()), false, Load::Normal);
    }
    let echoed: BTreeSet<_> =
        rig.sent.iter().filter_map(|(.., packet)| Some(Echo::parse_ip(packet)?.to)).collect();
    assert_eq!((echoed, rig.node.routers(rig.now)), ([rig.wire.outside.address].into(), Routers::Up));
    // These routers return no echo.
    let warnings: Vec<_> = rig.node.link_warnings().collect();
    assert!(matches!(&warnings[..], [only] if only.contains("router 203.0.113.129 ")), "{warnings:?}");
}

#[test]
fn each_bfd_session_has_a_source_port_of_its_own() {
    let mut rig = Rig::new();
    rig.run(2000);
    let controls = rig.sent.iter().filter(|(.., packet)| Control::parse_ip(packet).is_some());
    let sources: BTreeSet<_> =
        controls.map(|(.., packet)| udp::Datagram::parse_ip(packet).unwrap().from).collect();
    assert_eq!(Vec::from_iter(sources.iter().map(|source| source.port())), [49_152, 49_153]);
}

#[test]
fn forged_arp_does_not_keep_a_session_down_after_a_dip() {
    let mut rig = Rig::new();
    rig.run(2000);
    for (is_cut, millis, routers) in [(true, 100, Routers::Awaited), (false, 1100, Routers::Up)] {
        rig.is_cut = is_cut;
        for _ in 0..millis {
            rig.forge_arp();
            rig.run(1);
            assert_eq!(rig.hops[0].mac, Some(ROUTER));
        }
        assert_eq!(rig.node.routers(rig.now), routers);
    }
    let is_trial = |packet| {
        Control::parse_ip(packet).is_some_and(|(.., it)| it.my_discriminator != rig.hops[0].discriminator)
    };
    assert!(rig.sent.iter().all(|(to, _, packet)| *to != THIEF || is_trial(packet)));
}

/// It has another Ethernet address, and sessions of its own.
#[test]
fn a_standby_router_is_followed_as_soon_as_it_answers_bfd() {
    const STANDBY: Mac = [2, 0, 0, 0, 0, 2];
    let mut rig = Rig::new();
    rig.run(2000);
    (rig.mac, rig.routers) =
        (STANDBY, [3, 4].map(|discriminator| Session::new(discriminator, 10 * MILLISECOND, 6)));
    rig.routers.iter_mut().for_each(|router| router.permit(Permit::Up));
    for _ in 0..15 {
        rig.forge_arp_from(STANDBY);
        rig.run(10);
    }
    assert_eq!((rig.hops[0].mac, rig.hops[0].up), (Some(STANDBY), true));
    rig.run(3000);
    assert!(rig.hops.iter().all(|hop| hop.mac == Some(STANDBY) && hop.up));
}

#[test]
fn a_router_that_is_back_within_two_seconds_ousts_a_host_that_answered_bfd_in_its_place() {
    let (mut rig, mut thief) = (Rig::new(), Session::new(3, 10 * MILLISECOND, 6));
    thief.permit(Permit::Up);
    rig.run(2000);
    for (is_cut, millis, expected) in [(true, 500, THIEF), (false, 1100, ROUTER), (false, 3000, ROUTER)] {
        rig.is_cut = is_cut;
        for _ in 0..millis {
            let elapsed = rig.now.since(Time::default());
            for (.., payload) in rig.sent.drain(..).filter(|(to, ..)| *to == THIEF) {
                Control::parse_ip(&payload).inspect(|(.., control)| thief.handle(elapsed, control));
            }
            while let Some(control) = thief.poll(elapsed) {
                rig.send_bfd(Side::Inside, THIEF, &control);
            }
            rig.forge_arp();
            rig.run(1);
        }
        assert_eq!((rig.hops[0].mac, rig.hops[0].up), (Some(expected), true), "after {millis} ms");
    }
}

#[test]
fn a_stall_of_the_node_is_not_part_of_its_wait_for_a_router() {
    for stalls_again in [false, true] {
        let mut rig = Rig::new();
        rig.run(2000);
        rig.stall(100);
        for side in [Side::Inside, Side::Outside] {
            let down = rig.routers[side as usize].poll(rig.now.since(Time::default())).unwrap();
            let your_discriminator = rig.hops[side as usize].discriminator;
            rig.send_bfd(side, ROUTER, &Control { your_discriminator, ..down });
        }
        rig.is_cut = true;
        rig.run(1);
        if stalls_again {
            rig.stall(100);
        }
        rig.run(45);
        assert_eq!(rig.node.routers(rig.now), Routers::Awaited, "{stalls_again}");
        rig.run(10);
        assert_eq!(rig.node.routers(rig.now), Routers::Lost, "{stalls_again}");
    }
}

#[test]
fn the_first_node_to_have_a_stalled_router_back_leaves_the_others_time() {
    let mut rig = Rig::new();
    rig.run(2000);
    rig.is_cut = true;
    rig.run(300);
    rig.is_cut = false;
    while rig.node.routers(rig.now) == Routers::Lost {
        rig.run(1);
    }
    rig.run(95);
    assert_eq!(rig.node.routers(rig.now), Routers::Awaited);
    rig.run(10);
    assert_eq!(rig.node.routers(rig.now), Routers::Up);
}

#[test]
fn an_impostor_that_keeps_answering_arp_does_not_keep_the_router_out() {
    let mut rig = Rig::new();
    for _ in 0..5000 {
        rig.forge_arp();
        rig.run(1);
    }
    assert!(rig.hops[0].mac == Some(ROUTER) && rig.hops[0].up, "the impostor has the node's output");
}

#[test]
fn an_impostor_with_many_addresses_only_delays_the_router_at_the_start_or_after_an_outage() {
    let mut rig = Rig::new();
    for (is_cut, millis) in [(false, 5000), (true, 4000), (false, 6000)] {
        rig.is_cut = is_cut;
        for _ in 0..millis / 10 {
            (0..40).for_each(|last| rig.forge_arp_from([2, 0, 0, 0, 1, last]));
            rig.run(10);
        }
        assert!(is_cut || rig.hops[0].mac == Some(ROUTER) && rig.hops[0].up);
    }
}

/// The router's answer names the session, and comes from its own address.
#[test]
fn an_impostor_that_passes_the_nodes_frames_on_does_not_keep_its_output() {
    let mut rig = Rig::new();
    for _ in 0..3000 {
        rig.forge_arp();
        rig.run(1);
        for (.., payload) in rig.sent.drain(..).filter(|(to, ..)| *to == THIEF) {
            let elapsed = rig.now.since(Time::default());
            Control::parse_ip(&payload).inspect(|(.., control)| rig.routers[0].handle(elapsed, control));
        }
    }
    assert!(rig.hops[0].mac == Some(ROUTER) && rig.hops[0].up);
}

/// A limit: the routers' network is trusted. With the two addresses exchanged, this is a router and an impostor that came too late.
#[test]
fn the_first_host_to_bring_bfd_up_keeps_the_session() {
    let (mut rig, mut thief) = (Rig::new(), Session::new(3, 10 * MILLISECOND, 6));
    thief.permit(Permit::Up);
    for _ in 0..5000 {
        let elapsed = rig.now.since(Time::default());
        for (.., payload) in rig.sent.drain(..).filter(|(to, ..)| *to == THIEF) {
            Control::parse_ip(&payload).inspect(|(.., control)| thief.handle(elapsed, control));
        }
        while let Some(control) = thief.poll(elapsed) {
            rig.send_bfd(Side::Inside, THIEF, &control);
        }
        rig.run(1);
    }
    assert!(rig.hops[0].up);
    assert_eq!(rig.hops[0].mac, Some(THIEF));
}

/// Every node is in the same state. The routers answer ARP if they are `there`, and these next hops send packets.
fn carry(rig: &mut Rig, millis: u32, is_there: bool, senders: &[usize]) -> Forwarding {
    for _ in 0..millis / 10 {
        rig.run(10);
        let sessions = Vec::from_iter(rig.wire.sessions().map(|(side, _, _, ends)| (side, ends)));
        for (side, ends) in sessions.into_iter().filter(|_| is_there) {
            let theirs = match ends {
                Ends::V4 { own, router } => Ends::V4 { own: router, router: own },
                Ends::V6 { own, router } => Ends::V6 { own: router, router: own },
            };
            let (_, ether_type, payload) = theirs.answer(ROUTER, ROUTER, ends.own());
            rig.node.handle(rig.now, &LinkFrame { side, source: ROUTER, ether_type, payload });
        }
        senders.iter().for_each(|&hop| rig.node.note_sender(rig.now, hop));
        rig.node.check_links(rig.now, 1450, Some(RouterLoss::MOST), false, Load::Normal);
    }
    rig.node.forwarding(rig.now, true)
}

/// Whether each side has a router, and whether one is in doubt.
fn verdict(forwarding: Forwarding) -> (bool, bool) {
    (forwarding.on_each_side, forwarding.is_doubtful)
}

fn without_bfd(mut rig: Rig) -> Rig {
    carry(&mut rig, 2000, true, &[]);
    rig.is_cut = true;
    rig
}

#[test]
fn a_router_without_bfd_is_lost_only_once_its_packets_stop_too_and_is_back_with_them() {
    let mut rig = without_bfd(Rig::new());
    assert_eq!(verdict(carry(&mut rig, 300, true, &[0, 1])), (true, false));
    assert_eq!(verdict(carry(&mut rig, 5000, true, &[0, 1])), (true, false));
    assert!(rig.node.sessions().iter().all(|it| !it.up && it.serves(it.side)));
    assert_eq!(verdict(carry(&mut rig, 200, true, &[0])), (true, true));
    assert_eq!(verdict(carry(&mut rig, 800, true, &[0])), (false, false));
    carry(&mut rig, 3000, false, &[]);
    assert_eq!(verdict(carry(&mut rig, 20, true, &[0, 1])), (true, false));
}

#[test]
fn packets_that_were_on_their_way_or_that_cannot_be_answered_keep_no_router() {
    let mut rig = without_bfd(Rig::new());
    assert!(!carry(&mut rig, 120, true, &[0, 1]).on_each_side);
    assert!(!carry(&mut rig, 1100, false, &[0, 1]).on_each_side);
}

#[test]
fn a_router_that_has_turned_bfd_off_is_not_lost_while_it_answers() {
    let mut rig = without_bfd(Rig::new());
    let (.., seen) = rig.sent.iter().rev().find_map(|(.., payload)| Control::parse_ip(payload)).unwrap();
    for side in [Side::Inside, Side::Outside] {
        let your_discriminator = rig.hops[side as usize].discriminator;
        rig.send_bfd(side, ROUTER, &Control { state: State::AdminDown, your_discriminator, ..seen });
    }
    assert_eq!(verdict(carry(&mut rig, 5000, true, &[])), (true, true));
    assert_eq!(verdict(carry(&mut rig, 20, true, &[0, 1])), (true, false));
    assert_eq!(rig.node.bfd_warnings(rig.now).filter(|it| it.contains("AdminDown")).count(), 2);
    // It has been restarted, and has no routes yet.
    assert_eq!(verdict(carry(&mut rig, 2000, false, &[])), (false, false));
    assert_eq!(verdict(carry(&mut rig, 100, true, &[])), (false, false));
}

#[test]
fn it_is_lost_if_its_echoes_stop_too() {
    let mut rig = without_bfd(Rig::new());
    let (.., seen) = rig.sent.iter().rev().find_map(|(.., payload)| Control::parse_ip(payload)).unwrap();
    for side in [Side::Inside, Side::Outside] {
        let your_discriminator = rig.hops[side as usize].discriminator;
        rig.send_bfd(side, ROUTER, &Control { state: State::AdminDown, your_discriminator, ..seen });
    }
    for _ in 0..200 {
        carry(&mut rig, 10, true, &[]);
        for (_, ether_type, payload) in std::mem::take(&mut rig.sent) {
            if Echo::parse_ip(&payload).is_some() {
                rig.node
                    .handle(rig.now, &LinkFrame { side: Side::Inside, source: ROUTER, ether_type, payload });
            }
        }
    }
    assert_eq!(verdict(carry(&mut rig, 100, true, &[])), (true, true));
    assert_eq!(verdict(carry(&mut rig, 300, true, &[])), (false, false));
    assert_eq!(verdict(carry(&mut rig, 20, true, &[0, 1])), (true, false));
}

/// The inside router runs no BGP, and the outside one never answers it.
#[test]
fn a_router_with_no_bgp_session_starves_a_node_that_it_sends_nothing() {
    let mut rig = Rig::with(|wire| (wire.asn, wire.outside.routers[0].asn) = (Some(65_000), Some(65_001)));
    let starved = |it: Forwarding| Vec::from_iter(it.starved.into_iter().map(|(_, cut)| cut));
    assert!(matches!(starved(carry(&mut rig, 2000, true, &[]))[..], [Cut::Routes(Side::Outside, _)]));
    assert_eq!(Vec::from_iter(rig.hops.iter().map(|it| it.lacks_bgp)), [false, true]);
    assert_eq!(starved(carry(&mut rig, 20, true, &[1])), []);
    assert_eq!(starved(carry(&mut rig, 900, true, &[])), []);
    assert_eq!(starved(carry(&mut rig, 200, true, &[])).len(), 1);
}

#[test]
fn packets_to_a_peer_count_but_are_not_told_again() {
    let [mut busy, mut idle] = [Rig::new(), Rig::new()].map(without_bfd);
    let senders = carry(&mut busy, 500, true, &[0, 1]).senders;
    assert!(!carry(&mut idle, 500, true, &[]).on_each_side);
    for (tag, expected) in senders.into_iter().zip([false, true]) {
        idle.node.note_peers_sender(idle.now, tag);
        let forwarding = carry(&mut idle, 10, true, &[]);
        assert_eq!((forwarding.on_each_side, forwarding.senders), (expected, vec![]));
    }
}

#[test]
fn each_family_and_each_router_is_lost_by_itself() {
    let cut = |side, route: &str| Cut::Routes(side, [route.parse().unwrap()].into_iter().collect());
    let mut rig = without_bfd(with_ipv6());
    let forwarding = carry(&mut rig, 500, true, &[0, 2, 3]);
    assert_eq!((forwarding.on_each_side, forwarding.lost), (true, vec![cut(Side::Outside, "0.0.0.0/0")]));
    assert!(!rig.node.forwarding(rig.now, false).on_each_side, "IPv6 is of no use to this function");

    let mut rig = Rig::with(|wire| {
        wire.inside.routers[0].routes = vec!["100.64.0.0/10".parse().unwrap()];
        for n in 1..=2 {
            let (address, routes) =
                ([203, 0, 113, 1 + n].into(), vec![format!("10.{n}.0.0/16").parse().unwrap()]);
            wire.inside.routers.push(Router { address, routes, ..wire.inside.routers[0].clone() });
        }
    });
    carry(&mut rig, 2000, true, &[1]);
    assert_eq!(rig.node.lost_routes(), [cut(Side::Inside, "10.2.0.0/16")]);
}

#[test]
fn a_worker_names_the_router_and_the_family_of_packets_that_come_without_bfd_on_any_wire() {
    let wire = with_ipv6().wire;
    let control = Session::new(9, MILLISECOND, 3).poll(Duration::ZERO).unwrap();
    let to_ip = |to| control.to_ip([198, 19, 0, 1].into(), to, 49_152).to_vec();
    let packets = [
        (ethernet::IPV4, to_ip([198, 18, 0, 1].into()), vec![1]),
        (ethernet::IPV4, to_ip(wire.outside.address), vec![]),
        (ethernet::IPV6, control.to_ipv6(ROUTER_IPV6, "2001:db9::1".parse().unwrap(), 49_152), vec![3]),
    ];
    for ((ether_type, packet, expected), is_bare) in packets.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut ingress = Ingress::new(&wire);
        ingress.set_next_hops(
            &[NextHop { mac: Some(ROUTER), up: false, discriminator: 1, lacks_bgp: false }; 4],
        );
        let link = ethernet::header(crate::mac_for(wire.outside.address), ROUTER, *ether_type);
        let mut datagram = [&vxlan::header(wire.outside.vni.unwrap())[..], &link, packet].concat();
        if is_bare {
            let frame = (wire.interface_number(Side::Outside), &datagram[vxlan::HEADER_LEN..]);
            ingress.packets_in_frames([(frame.0, [frame.1])], drop);
        } else {
            let (from, datagrams) = (wire.outside.routers[0].tunnel.unwrap(), datagram.chunks_mut(2048));
            ingress.packets([keel_io::Train { from, stamp: Duration::ZERO, datagrams }].into_iter(), drop);
        }
        assert_eq!(&Vec::from_iter(ingress.take_senders(crate::now())), expected, "{is_bare}");
    }
}

const OWN_IPV6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 1, 0, 0, 0, 10);
const ROUTER_IPV6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 1, 0, 0, 0, 1);

/// Its routers have IPv6 addresses, and run BFD only over IPv4.
fn with_ipv6() -> Rig {
    Rig::with(|wire| {
        for network in [&mut wire.inside, &mut wire.outside] {
            (network.ipv6_address, network.routers[0].ipv6_address) = (Some(OWN_IPV6), Some(ROUTER_IPV6));
        }
    })
}

#[test]
fn a_router_is_found_by_neighbour_discovery_and_then_may_ask_from_its_link_local_address() {
    use ndp::Kind::{Advertisement, Solicitation};
    let (mut rig, link_local) = (with_ipv6(), "fe80::1".parse().unwrap());
    let mut exchange = |from: Mac, kind, source, target| {
        let payload = ndp::Message { kind, source, destination: OWN_IPV6, target }.to_ip(from);
        rig.node.handle(
            rig.now,
            &LinkFrame { side: Side::Inside, source: from, ether_type: ethernet::IPV6, payload },
        );
        rig.run(1);
        let sent =
            rig.sent.drain(..).filter_map(|(to, _, payload)| Some((to, ndp::Message::parse_ip(&payload)?)));
        (
            Vec::from_iter(sent.map(|(to, it)| (to, it.kind, it.destination, it.target))),
            rig.hops.get(2).and_then(|hop| hop.mac),
        )
    };
    let question =
        ([0x33, 0x33, 0xff, 0, 0, 1], Solicitation, "ff02::1:ff00:1".parse().unwrap(), ROUTER_IPV6);
    assert_eq!(exchange(ROUTER, Solicitation, link_local, OWN_IPV6), (vec![question; 2], None));
    assert_eq!(exchange(ROUTER, Advertisement, link_local, ROUTER_IPV6), (vec![], Some(ROUTER)));
    assert_eq!(
        exchange(ROUTER, Solicitation, link_local, OWN_IPV6).0,
        [(ROUTER, Advertisement, link_local, OWN_IPV6)]
    );
    assert_eq!(exchange(ROUTER, Solicitation, link_local, "2001:db8:0:2::a".parse().unwrap()).0, []);
    assert_eq!(exchange(THIEF, Solicitation, link_local, OWN_IPV6), (vec![], Some(ROUTER)));
}

#[test]
fn a_session_in_ipv6_alone_gives_a_side_no_router() {
    let all_up =
        with_ipv6().node.sessions().into_iter().map(|it| crate::Bfd { up: true, is_lost: false, ..it });
    let serving: Vec<_> =
        all_up.filter(|it| it.serves(Side::Inside)).map(|it| (it.side, it.router.is_ipv4())).collect();
    assert_eq!(serving, [(Side::Inside, true)]);
}

#[test]
fn a_node_without_its_ipv6_sessions_has_lost_its_routers_unless_every_node_has() {
    for (usual, expected) in [(0, Routers::Lost), (u8::MAX, Routers::Up)] {
        let mut rig = with_ipv6();
        for _ in 0..200 {
            rig.run(10);
            rig.node.check_links(
                rig.now,
                1450,
                Some(RouterLoss { routers: 0, all: usual, latest: 0 }),
                false,
                Load::Normal,
            );
        }
        assert_eq!(
            (rig.node.routers(rig.now), rig.node.down()),
            (expected, vec![(ROUTER_IPV6, 0).into(); 2])
        );
        let lost = [Side::Inside, Side::Outside]
            .map(|side| Cut::Routes(side, ["::/0".parse().unwrap()].into_iter().collect()));
        assert_eq!(rig.node.lost_routes(), if usual > 0 { &lost[..] } else { &[] });
    }
}

#[test]
fn the_kernel_keeps_ipv6_floods_from_bfd_and_gives_workers_only_what_is_in_transit() {
    let wire = with_ipv6().wire;
    // A bare frame has no outer headers, so these two read the start of the VXLAN header instead.
    let outer = |step| match step {
        keel_io::Instruction::SourceAddress | keel_io::Instruction::SourcePort => {
            keel_io::Instruction::Word(0)
        }
        other => other,
    };
    let program =
        Vec::from_iter(crate::classify::vxlan_sockets(&wire, 4, &[1, 2, 3, 4]).into_iter().map(outer));
    let [worker, sessions, discovery, ignored] = [1, 4, 5, 6];
    let control = Session::new(9, MILLISECOND, 3).poll(Duration::ZERO).unwrap();
    let bfd = |to: &str, your_discriminator| {
        Control { your_discriminator, ..control }.to_ipv6(ROUTER_IPV6, to.parse().unwrap(), 49_152)
    };
    let ask = |target| {
        ndp::Message {
            kind: ndp::Kind::Solicitation,
            source: ROUTER_IPV6,
            destination: ndp::solicited_node(target).0,
            target,
        }
        .to_ip(ROUTER)
    };
    let mut forwarded = bfd("2001:db8:0:1::a", 3);
    keel_packet::ipv6::decrement_hop_limit(&mut forwarded);
    for (packet, socket) in [
        (bfd("2001:db8:0:1::a", 3), sessions),
        (bfd("2001:db8:0:1::a", 0), discovery),
        (ask(OWN_IPV6), discovery),
        (ask(ROUTER_IPV6), ignored),
        (bfd("2001:db8:0:1::a", 7), ignored),
        (forwarded, ignored),
        (bfd("2001:db9:0:1::a", 3), worker),
        (bfd("2001:db8:0:2::a", 3), worker),
        (bfd("2001:db8:0:1:1::a", 3), worker),
        (bfd("2001:db8:0:1::b", 3), worker),
    ] {
        let datagram =
            [&[127, 0, 0, 1], &crate::framing(&wire.inside, ROUTER, ethernet::IPV6)[4..], &packet].concat();
        assert_eq!(keel_io::choose(&program, &datagram), socket, "{packet:02x?}");
    }
}
