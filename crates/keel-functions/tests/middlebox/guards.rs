//! Every check on a source or a destination, for every kind of subscriber and every form of packet. docs/addresses.md has the table.

use std::net::{IpAddr, SocketAddr};

use keel_functions::DropReason::{self, *};
use keel_functions::Wide;
use keel_state::ShardId;
use keel_state::Side::{self, Inside, Outside};

use crate::ipv6::packets as v6;
use crate::rig::{PASS, Rig};
use crate::ways::{WAYS, Way, source_of, udp, with_all_ways};
use crate::{fragments, icmp_errors, wire};

/// One kind of address, in IPv4 and in IPv6.
type Kind = [&'static str; 2];

const STRANGER: Kind = ["192.0.2.1", "2001:db8:f00::1"];
const MULTICAST: Kind = ["224.0.0.9", "ff0e::9"];
const NO_HOST: Kind = ["255.255.255.255", "fe80::1"];
/// In IPv6 nobody is translated.
const TRANSLATED: Kind = ["100.64.0.99", "2001:db8:100:6300::1"];
const UNTRANSLATED: Kind = ["100.65.0.99", "2001:db8:100:6300::1"];
const POOL: Kind = ["198.18.0.1", "2001:db8:64::c000:201"];
const AFTR: Kind = ["192.0.0.1", "2001:db8:af::1"];
const ROUTER: Kind = ["203.0.113.1", "2001:db8:eee::1"];
const ROUTER_AMONG_SUBSCRIBERS: Kind = ["100.64.0.1", "2001:db8:100::1"];

fn like(end: SocketAddr, kind: Kind) -> SocketAddr {
    SocketAddr::new(kind[usize::from(end.is_ipv6())].parse().unwrap(), end.port())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Whole,
    Parked,
    Fragments,
    Tunnel,
}

/// A subscriber who has a flow to the server.
struct Scene {
    rig: Rig<Wide>,
    way: Way,
    form: Form,
    external: SocketAddr,
}

impl Scene {
    fn new(way: Way, form: Form) -> Self {
        let mut rig = Rig::<Wide>::in_layout(1, &with_all_ways("flows.max = 1000"));
        let routers = [ROUTER, ROUTER_AMONG_SUBSCRIBERS].concat().into_iter();
        let routers = routers.map(|it| it.parse::<IpAddr>().unwrap()).collect();
        rig.pair.transact(ShardId(0), |function, _| function.set_infrastructure(routers));
        rig.pair.parks = form == Form::Parked;
        let first = way.wrap(&udp(way.client(), way.name_for(way.server()), b"hello"));
        let external = source_of(&rig.send(Inside, &first).unwrap());
        let mut scene = Self { rig, way, form, external };
        assert_eq!(scene.send(Inside, way.client(), way.server()), PASS, "{way:?}, {form:?}");
        scene
    }

    /// NAT64 carries no tunnels.
    fn all() -> impl Iterator<Item = Self> {
        let forms = [Form::Whole, Form::Parked, Form::Fragments, Form::Tunnel];
        let all = WAYS.into_iter().flat_map(move |way| forms.map(|form| (way, form)));
        all.filter(|&it| it != (Way::Nat64, Form::Tunnel)).map(|(way, form)| Self::new(way, form))
    }

    fn send(&mut self, side: Side, from: SocketAddr, to: SocketAddr) -> Result<(), DropReason> {
        let whole = udp(from, if side == Inside { self.way.name_for(to) } else { to }, &[7; 600]);
        let packets = match (self.form, from.is_ipv6()) {
            (Form::Whole | Form::Parked, _) => vec![whole],
            (Form::Fragments, false) => fragments::pieces(&whole, 400),
            (Form::Fragments, true) => v6::pieces(&whole, 400),
            (Form::Tunnel, false) => vec![wire::edit_ip(&whole, |ip| ip.protocol = v6::ESP.into())],
            (Form::Tunnel, true) => vec![[&whole[..6], &[v6::ESP], &whole[7..]].concat()],
        };
        self.pass(side, &packets).map(drop)
    }

    /// The first packet that leaves, out of its envelope.
    fn pass(&mut self, side: Side, packets: &[Vec<u8>]) -> Result<Vec<u8>, DropReason> {
        let (mut left, mut dropped) = (Vec::new(), None);
        for packet in packets {
            let packet = if side == Inside { self.way.wrap(packet) } else { packet.clone() };
            // The node where it arrives may be the one to drop it.
            keel_state::NetworkFunction::steer(self.rig.pair.owner().function(), side, &packet)?;
            let outcome = self.rig.outcome(side, &packet);
            left.extend(outcome.0);
            dropped = dropped.or(outcome.1);
        }
        assert_eq!(left.is_empty(), dropped.is_some(), "{:?}, {:?}: {dropped:?}", self.way, self.form);
        dropped.map_or(Ok(()), Err)?;
        let (left_by, first) = left.remove(0);
        Ok(if (side, left_by) == (Outside, Inside) { self.way.unwrap(&first).to_vec() } else { first })
    }

    #[track_caller]
    fn expect(&mut self, side: Side, from: SocketAddr, to: SocketAddr, due: Result<(), DropReason>) {
        assert_eq!(self.send(side, from, to), due, "{:?}, {:?}: {from} to {to}", self.way, self.form);
    }
}

#[test]
fn sources_from_inside_also_of_a_hairpin() {
    for mut scene in Scene::all() {
        let (way, client, server) = (scene.way, scene.way.client(), scene.way.server());
        for to in [server, like(server, UNTRANSLATED)] {
            scene.expect(Inside, client, to, PASS);
            for kind in [STRANGER, MULTICAST, NO_HOST, POOL, AFTR, ROUTER] {
                scene.expect(Inside, like(client, kind), to, Err(NotASubscriber));
            }
            // In a realm the same address is another host's.
            if ![Way::DsLite, Way::Numbered].contains(&way) {
                scene.expect(Inside, like(client, ROUTER_AMONG_SUBSCRIBERS), to, Err(Infrastructure));
            }
        }
    }
}

#[test]
fn destinations_from_inside() {
    for mut scene in Scene::all() {
        let (client, server) = (scene.way.client(), scene.way.server());
        let mut table = vec![(MULTICAST, NotUnicast), (NO_HOST, NotUnicast), (ROUTER, Infrastructure)];
        match scene.way {
            Way::Ipv6 => table.push((AFTR, UnsupportedProtocol)),
            _ => table.extend([(AFTR, BetweenSubscribers), (TRANSLATED, BetweenSubscribers)]),
        }
        for (kind, reason) in table {
            scene.expect(Inside, client, like(server, kind), Err(reason));
        }
    }
}

#[test]
fn sources_from_outside() {
    for mut scene in Scene::all() {
        let (server, external) = (scene.way.server(), scene.external);
        scene.expect(Outside, server, external, PASS);
        let spoofed = [TRANSLATED, UNTRANSLATED, POOL, AFTR].map(|kind| (kind, SpoofedSource));
        let others = [(MULTICAST, NotUnicast), (NO_HOST, NotUnicast), (ROUTER, Infrastructure)];
        for (kind, reason) in spoofed.into_iter().chain(others) {
            // A NAT64 prefix has no tunnels.
            let is_unsupported = (scene.way, scene.form, kind) == (Way::Ipv6, Form::Tunnel, POOL);
            let reason = if is_unsupported { UnsupportedProtocol } else { reason };
            scene.expect(Outside, like(server, kind), external, Err(reason));
        }
    }
}

#[test]
fn destinations_from_outside() {
    for mut scene in Scene::all() {
        let (server, external) = (scene.way.server(), scene.external);
        let (reason, hidden) =
            if server.is_ipv6() { (NotASubscriber, POOL) } else { (NotInPool, TRANSLATED) };
        for kind in [STRANGER, MULTICAST, NO_HOST, AFTR, ROUTER, hidden] {
            scene.expect(Outside, server, like(external, kind), Err(reason));
        }
    }
}

/// "Time exceeded", which is a router's advice, or else "port unreachable".
fn error(from: SocketAddr, is_advice: bool, about: &[u8]) -> [Vec<u8>; 1] {
    [match from.ip() {
        IpAddr::V4(from) => {
            icmp_errors::error(from, if is_advice { [11, 0] } else { [3, 3] }, 0, about, wire::TTL)
        }
        IpAddr::V6(from) => v6::error(&from, if is_advice { (3, 0, 0) } else { (1, 4, 0) }, about),
    }]
}

#[test]
fn senders_of_errors() {
    for mut scene in Scene::all().filter(|it| [Form::Whole, Form::Tunnel].contains(&it.form)) {
        let (way, form, client, server) = (scene.way, scene.form, scene.way.client(), scene.way.server());
        let in_form = |mut packet: Vec<u8>| match (form, packet[0] >> 4) {
            (Form::Tunnel, 4) => wire::edit_ip(&packet, |ip| ip.protocol = v6::ESP.into()),
            (Form::Tunnel, _) => (packet[6] = v6::ESP, packet).1,
            _ => packet,
        };
        let left = scene.pass(Inside, &[in_form(udp(client, way.name_for(server), b"hello"))]).unwrap();
        let came = scene.pass(Outside, &[in_form(udp(server, scene.external, b"hello"))]).unwrap();
        let mut expect = |side, kind, is_advice, due: Result<(), DropReason>| {
            let (end, about) = if side == Inside { (client, &came) } else { (server, &left) };
            let verdict = scene.pass(side, &error(like(end, kind), is_advice, about)).map(drop);
            assert_eq!(verdict, due, "{way:?}, {form:?}: from {kind:?}, {side:?}");
        };
        for side in [Inside, Outside] {
            [STRANGER, ROUTER].into_iter().for_each(|kind| {
                expect(
                    side,
                    kind,
                    true,
                    match (side, way) {
                        (Inside, Way::DsLite) => Err(NotASubscriber),
                        _ => PASS,
                    },
                )
            });
        }
        for is_advice in [false, true] {
            for kind in [MULTICAST, NO_HOST] {
                expect(Outside, kind, is_advice, Err(NotUnicast));
                expect(
                    Inside,
                    kind,
                    is_advice,
                    Err(if way == Way::DsLite { NotASubscriber } else { NotUnicast }),
                );
            }
            for kind in [POOL, AFTR] {
                expect(Outside, kind, is_advice, Err(SpoofedSource));
                // A realm's routers may have any addresses, and none of those is seen outside.
                expect(
                    Inside,
                    kind,
                    is_advice,
                    if way == Way::Numbered { PASS } else { Err(NotASubscriber) },
                );
            }
            expect(Outside, UNTRANSLATED, is_advice, Err(SpoofedSource));
            let may_be_router = is_advice && server.is_ipv4();
            expect(Outside, TRANSLATED, is_advice, if may_be_router { PASS } else { Err(SpoofedSource) });
        }
        // All the hosts in a tunnel are one subscriber's.
        expect(Inside, TRANSLATED, false, if way == Way::DsLite { PASS } else { Err(BadIcmpError) });
    }
}

#[test]
fn an_error_about_a_hairpin_comes_from_a_subscriber_and_passes() {
    for way in WAYS {
        let mut scene = Scene::new(way, Form::Whole);
        let neighbour = like(way.server(), UNTRANSLATED);
        let came = scene.pass(Inside, &[udp(way.client(), way.name_for(neighbour), b"hello")]).unwrap();
        let (left, dropped) = scene.rig.outcome(Inside, &error(neighbour, false, &came)[0]);
        assert_eq!((Vec::from_iter(left.iter().map(|it| it.0)), dropped), (vec![Inside], None), "{way:?}");
    }
}
