//! Every check on a source or a destination, for every kind of subscriber and every form of packet. docs/features/firewall.md has the table.

use std::net::IpAddr;
use std::net::SocketAddr::{self, V4, V6};

use keel_functions::DropReason::{self, *};
use keel_functions::Wide;
use keel_state::ShardId;
use keel_state::Side::{self, Inside, Outside};

use crate::ipv6::packets as v6;
use crate::rig::{PASS, Rig};
use crate::ways::{WAYS, Way, source_of, udp, with_all_ways};
use crate::wire::Tcp;
use crate::{fragments, icmp_errors, wire};

/// One kind of address, in IPv4 and in IPv6.
type Kind = [&'static str; 2];

const STRANGER: Kind = ["192.0.2.1", "2001:db8:f00::1"];
const LINK_LOCAL: Kind = ["169.254.1.1", "fe80::1"];
const NO_HOSTS: [Kind; 6] = [
    ["224.0.0.9", "ff0e::9"],
    ["255.255.255.255", "ff02::1"],
    ["0.0.0.0", "::"],
    ["0.1.2.3", "::1.2.3.4"],
    ["127.1.2.3", "::1"],
    LINK_LOCAL,
];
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
    Syn,
    Ping,
    Tunnel,
    /// It is in `firewall.pass_protocols`.
    Untracked,
}

const SCTP: u8 = 132;

impl Form {
    /// Gives a datagram the protocol of this form, if that has no ports.
    fn of(self, mut packet: Vec<u8>) -> Vec<u8> {
        let protocol = match self {
            Self::Tunnel => v6::ESP,
            Self::Untracked => SCTP,
            _ => return packet,
        };
        if packet[0] >> 4 == 4 {
            return wire::edit_ip(&packet, |ip| ip.protocol = protocol.into());
        }
        packet[6] = protocol;
        packet
    }

    fn packets(self, side: Side, from: SocketAddr, to: SocketAddr) -> Vec<Vec<u8>> {
        let whole = udp(from, to, &[7; 600]);
        let (echo, asker) = if side == Inside { (128, from) } else { (129, to) };
        match (self, from, to) {
            (Self::Fragments, V4(_), _) => fragments::pieces(&whole, 400),
            (Self::Fragments, ..) => v6::pieces(&whole, 400),
            (Self::Syn, V4(from), V4(to)) => vec![Tcp::syn(1).between(from, to)],
            (Self::Syn, V6(from), V6(to)) => vec![v6::tcp(&Tcp::syn(1), from, to)],
            (Self::Ping, V4(from), V4(to)) if side == Inside => vec![wire::ping(from, to)],
            (Self::Ping, V4(from), V4(to)) => vec![wire::pong(from, to)],
            (Self::Ping, V6(from), V6(to)) => {
                vec![v6::icmp(from.ip(), to.ip(), (echo, 0, u32::from(asker.port()) << 16), b"hello")]
            }
            _ => vec![self.of(whole)],
        }
    }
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
        let mut rig = Rig::<Wide>::in_layout(
            1,
            &with_all_ways(&format!("flows.max = 1000\nfirewall.pass_protocols = [{SCTP}]")),
        );
        let routers = [ROUTER, ROUTER_AMONG_SUBSCRIBERS].concat().into_iter();
        let routers = routers.map(|it| it.parse::<IpAddr>().unwrap()).collect();
        rig.pair.transact(ShardId(0), |function, _| function.set_infrastructure(routers));
        rig.pair.parks = form == Form::Parked;
        let with_ports = if [Form::Syn, Form::Ping].contains(&form) { form } else { Form::Whole };
        let first = way.wrap(&with_ports.packets(Inside, way.client(), way.name_for(way.server()))[0]);
        let external = source_of(&rig.send(Inside, &first).unwrap());
        let mut scene = Self { rig, way, form, external };
        assert_eq!(scene.send(Inside, way.client(), way.server()), PASS, "{way:?}, {form:?}");
        scene
    }

    /// NAT64 carries no tunnels, and only what has a flow can be translated.
    fn all() -> impl Iterator<Item = Self> {
        use Form::*;
        let forms = [Whole, Parked, Fragments, Syn, Ping, Tunnel];
        let all = WAYS.into_iter().flat_map(move |way| forms.map(|form| (way, form)));
        (all.filter(|&it| it != (Way::Nat64, Tunnel)))
            .chain([(Way::Untranslated, Untracked), (Way::Ipv6, Untracked)])
            .map(|(way, form)| Self::new(way, form))
    }

    fn send(&mut self, side: Side, from: SocketAddr, to: SocketAddr) -> Result<(), DropReason> {
        let packets = self.form.packets(side, from, if side == Inside { self.way.name_for(to) } else { to });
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
        if (side, self.form, dropped) == (Inside, Form::Untracked, Some(DropReason::UnsupportedProtocol)) {
            // A subscriber may be told that SCTP cannot cross.
            left.retain(|(by, it)| *by == Outside || keel_packet::ip::protocol(it) == Some(SCTP));
        }
        assert_eq!(left.is_empty(), dropped.is_some(), "{:?}, {:?}: {dropped:?}", self.way, self.form);
        dropped.map_or(Ok(()), Err)?;
        let (left_by, first) = left.remove(0);
        Ok(if (side, left_by) == (Outside, Inside) { self.way.unwrap(&first).to_vec() } else { first })
    }

    /// A packet of its flow as each side gets it, for an error from there to quote.
    fn quotes(&mut self) -> [Vec<u8>; 2] {
        let (way, form) = (self.way, self.form);
        let left = self.pass(Inside, &form.packets(Inside, way.client(), way.name_for(way.server())));
        [self.pass(Outside, &form.packets(Outside, way.server(), self.external)), left].map(Result::unwrap)
    }

    fn all_that_can_be_quoted() -> impl Iterator<Item = Self> {
        Self::all().filter(|it| ![Form::Parked, Form::Fragments].contains(&it.form))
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
        let is_udp = [Form::Whole, Form::Parked, Form::Fragments].contains(&scene.form);
        let forward = (is_udp && server.is_ipv4()).then(|| SocketAddr::new(like(server, POOL).ip(), 80));
        for to in [server, like(server, UNTRANSLATED)].into_iter().chain(forward) {
            scene.expect(Inside, client, to, PASS);
            for kind in [STRANGER, POOL, AFTR, ROUTER].into_iter().chain(NO_HOSTS) {
                scene.expect(Inside, like(client, kind), to, Err(NotASubscriber));
            }
            // In a realm the same address is another host's.
            if ![Way::DsLite, Way::Numbered].contains(&way) {
                let is_unsupported = (way, scene.form) == (Way::Untranslated, Form::Untracked);
                let reason = if is_unsupported { UnsupportedProtocol } else { Infrastructure };
                scene.expect(Inside, like(client, ROUTER_AMONG_SUBSCRIBERS), to, Err(reason));
            }
        }
    }
}

#[test]
fn destinations_from_inside() {
    for mut scene in Scene::all() {
        let (client, server) = (scene.way.client(), scene.way.server());
        let mut table = Vec::from(NO_HOSTS.map(|kind| (kind, NotUnicast)));
        table.push((ROUTER, Infrastructure));
        match scene.way {
            Way::Ipv6 => table.push((AFTR, UnsupportedProtocol)),
            _ => table.extend([(AFTR, BetweenSubscribers), (TRANSLATED, BetweenSubscribers)]),
        }
        for (kind, reason) in table {
            // No address of a NAT64 prefix stands for these.
            let has_no_name =
                scene.way == Way::Nat64 && ["0.", "127."].iter().any(|it| kind[0].starts_with(it));
            scene.expect(
                Inside,
                client,
                like(server, kind),
                Err(if has_no_name { Untranslatable } else { reason }),
            );
        }
    }
}

#[test]
fn sources_from_outside() {
    for mut scene in Scene::all() {
        let (server, external) = (scene.way.server(), scene.external);
        scene.expect(Outside, server, external, PASS);
        let spoofed = [TRANSLATED, UNTRANSLATED, POOL, AFTR].map(|kind| (kind, SpoofedSource));
        // The answer to a ping opens nothing.
        let from_router = if scene.form == Form::Ping { NoFlow } else { Infrastructure };
        let others = NO_HOSTS.map(|kind| (kind, NotUnicast)).into_iter().chain([(ROUTER, from_router)]);
        for (kind, reason) in spoofed.into_iter().chain(others) {
            // A NAT64 prefix has no such protocols.
            let is_unsupported = (scene.way, kind) == (Way::Ipv6, POOL)
                && [Form::Tunnel, Form::Untracked].contains(&scene.form);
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
        for kind in [STRANGER, AFTR, ROUTER, hidden].into_iter().chain(NO_HOSTS) {
            let is_unsupported = (scene.form, kind) == (Form::Untracked, TRANSLATED);
            let reason = if is_unsupported { UnsupportedProtocol } else { reason };
            scene.expect(Outside, server, like(external, kind), Err(reason));
        }
    }
}

#[test]
fn a_firewall_for_all_addresses_takes_none_that_is_no_hosts_for_a_subscriber() {
    let mut rig = Rig::new(&format!(
        "nat.enabled = false\n subscribers.prefixes = ['0.0.0.0/0']
         firewall = {{ rules = [{{ action = 'accept' }}], pass_protocols = [{SCTP}] }}"
    ));
    let (client, server) = (wire::CLIENT.into(), wire::SERVER.into());
    for form in [Form::Whole, Form::Syn, Form::Tunnel, Form::Untracked] {
        for (kind, due) in NO_HOSTS.map(|it| (it, Err(NotUnicast))).into_iter().chain([(TRANSLATED, PASS)]) {
            for (side, from, to) in
                [(Inside, like(client, kind), server), (Outside, server, like(client, kind))]
            {
                let verdict = rig.send(side, &form.packets(side, from, to)[0]).map(drop);
                assert_eq!(verdict, due, "{form:?}: {from} to {to}");
            }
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
    for mut scene in Scene::all_that_can_be_quoted() {
        let (way, form, client, server) = (scene.way, scene.form, scene.way.client(), scene.way.server());
        let [came, left] = scene.quotes();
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
            for kind in NO_HOSTS {
                let due = |end: SocketAddr| {
                    if is_advice && kind == LINK_LOCAL && end.is_ipv4() { PASS } else { Err(NotUnicast) }
                };
                expect(Outside, kind, is_advice, due(server));
                expect(
                    Inside,
                    kind,
                    is_advice,
                    if way == Way::DsLite { Err(NotASubscriber) } else { due(client) },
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
fn an_error_goes_only_to_the_sender_of_what_it_quotes() {
    for mut scene in Scene::all_that_can_be_quoted() {
        let (way, form, [came, left]) = (scene.way, scene.form, scene.quotes());
        for (side, from, about) in [(Inside, way.client(), came), (Outside, way.server(), left)] {
            for kind in [TRANSLATED, UNTRANSLATED, AFTR, ROUTER].into_iter().chain(NO_HOSTS) {
                let astray = match (from.ip(), like(from, kind).ip()) {
                    (IpAddr::V6(from), IpAddr::V6(to)) => v6::icmp(&from, &to, (3, 0, 0), &about),
                    (_, IpAddr::V4(to)) => {
                        wire::edit_ip(&error(from, true, &about)[0], |ip| ip.destination = to.octets())
                    }
                    _ => unreachable!(),
                };
                assert!(scene.pass(side, &[astray]).is_err(), "{way:?}, {form:?}: to {kind:?}, {side:?}");
            }
            scene.pass(side, &error(from, true, &about)).unwrap();
        }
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
