//! What subscribers, strangers, an operator and faults do to one cluster.
//!
//! Each story has only a few hosts, protocols and ports, and changes a few settings far more often than the rest. So the same ends
//! meet again and again, under each policy and in each state.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

use keel_functions::{DropReason, Forward, Outcome, Protocol, Realm, SessionEvent};
use keel_state::Side::{self, Inside, Outside};
use keel_state::{Format, Formats};
use rand::prelude::*;

use crate::cluster::Cluster;
use crate::draft::{self, Draft, FORWARDS, LAYOUT, ONE_TO_ONE, PCP, SMALL_TABLE};
use crate::judge::{Fate, Flow, Judge, Port, State, Tally};
use crate::packet::{Packet, Segment, Step, embedded, has_ports, is_tunnel};
use crate::rig::settings;
use crate::terms::{Ends, Terms};
use crate::{meanwhile, wire};

const ACTIONS: usize = 500;
/// Groups of hosts that can get in each other's way, each host after its realm or the end of its softwire.
const HOSTS: [&[(&str, &str)]; 5] = [
    &[("", "100.64.0.1"), ("", "100.64.0.2")],
    &[("", "100.64.0.1"), ("", "100.65.0.1")],
    &[("300", "100.64.0.1"), ("301", "100.64.0.1")],
    &[("", "2001:db8:100::1"), ("", "2001:db8:100:1::1"), ("", "2001:db8:200::1")],
    &[
        ("2001:db8:100::1", "192.168.1.2"),
        ("2001:db8:100:1::1", "192.168.1.2"),
        ("2001:db8:200::1", "172.16.0.2"),
    ],
];
const IPV4_GROUPS: usize = 3;
/// For each group, the settings that decide most about its flows.
const WEIGHTY: [&[&str]; 5] = [
    &[FORWARDS, LAYOUT, ONE_TO_ONE],
    &[FORWARDS, "nat.bypass", "0.translate", "0.pool", "0.prefixes", "subscribers.prefixes"],
    &["subscribers.realms", "2.pool", "2.prefixes"],
    &["ipv6.nat64", "ipv6.prefixes", "1.translate", "1.pool"],
    &["ipv6.ds_lite", "ipv6.prefixes", "1.translate", "1.pool"],
];
const WEIGHTY_FOR_ALL: [&str; 6] =
    ["nat.pool", "nat.pools", "nat.exclude", "nat.mapping", "nat.filtering", "firewall.rules"];
/// Each story has the first, and some of the others. The third may become a realm's.
const SERVERS: [&str; 4] = ["192.0.2.1", "192.0.2.2", "10.9.0.1", "2001:db8:f00::1"];

pub struct Story {
    random: StdRng,
    is_printed: bool,
    /// Whether its failovers are faults, after which flows sleep, or planned moves.
    pub has_faults: bool,
    cluster: Cluster,
    judge: Judge,
    draft: Draft,
    earlier_drafts: Vec<Draft>,
    hosts: Vec<(Option<Realm>, IpAddr)>,
    servers: Vec<&'static str>,
    protocols: Vec<Protocol>,
    favourite_keys: Vec<String>,
    connections: u32,
    /// Whether the cluster may still have a lease that the policy no longer allows.
    has_forbidden_lease: bool,
    /// Each subscriber's last customer, and whether its session is open.
    customers: BTreeMap<String, (u32, bool)>,
}

impl Story {
    pub fn new(seed: u64, format: Format, is_printed: bool) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        // Only a cluster without it can turn its firewall off.
        let has_ipv6 = seed % 10 != 8;
        let (shards, keys, mut draft) = (
            random.random_range(1..=2),
            draft::keys(),
            Draft::new(has_ipv6, !seed.is_multiple_of(3), random),
        );
        for key in &keys {
            let mut next = draft.clone();
            next.change(key, &[], random);
            let is_tried =
                random.random_bool(if key.starts_with(char::is_numeric) && !key.ends_with("prefixes") {
                    0.15
                } else {
                    0.8
                });
            if is_tried && Cluster::plan_for(settings(&next.text()), shards).is_some() {
                draft = next;
            }
        }
        let realm = |it: &str| it.parse().map(Realm::Numbered).or(it.parse().map(Realm::Softwire)).ok();
        let groups = Vec::from_iter(
            (0..random.random_range(1..4))
                .map(|_| random.random_range(0..if has_ipv6 { HOSTS.len() } else { IPV4_GROUPS })),
        );
        let hosts = groups.iter().flat_map(|&it| HOSTS[it]);
        let hosts = hosts.map(|(its, address)| (realm(its), address.parse().unwrap())).collect();
        let protocols = {
            use Protocol::*;
            [Tcp, Tcp, Tcp, Tcp, Udp, Udp, Udp, Icmp, Gre, Gre, Esp, SixInFour]
                .choose_multiple(random, 3)
                .copied()
                .collect()
        };
        let mut favourite_keys = Vec::from_iter(keys.choose_multiple(random, 2).cloned());
        favourite_keys.extend((!has_ipv6).then(|| "firewall.enabled".to_owned()));
        for group in groups {
            let weighty = WEIGHTY[group].choose_multiple(random, 2).chain(WEIGHTY_FOR_ALL.choose(random));
            favourite_keys.extend(weighty.flat_map(|it| [it.to_string(), it.to_string()]));
        }
        let servers = SERVERS.into_iter().filter(|&it| it == SERVERS[0] || random.random_bool(0.4)).collect();
        let story = Self {
            random: StdRng::from_rng(random),
            is_printed,
            has_faults: false,
            cluster: Cluster::new(
                Cluster::plan_for(settings(&draft.text()), shards).unwrap(),
                shards,
                format,
            ),
            judge: Judge::new(Terms::new(settings(&draft.text())), format == Formats::RUNTIME.newest),
            draft,
            earlier_drafts: Vec::new(),
            hosts,
            servers,
            protocols,
            favourite_keys,
            connections: 0,
            has_forbidden_lease: false,
            customers: BTreeMap::new(),
        };
        story.say(format_args!("{shards} shards are founded with\n{}", story.draft.text()));
        story
    }

    /// Returns what happened in it, and the most bytes that one packet or command wrote.
    pub fn tell(mut self) -> (BTreeSet<String>, Tally, usize) {
        for _ in 0..ACTIONS {
            match self.random.random_range(0..100) {
                // Fills and resizes have taken so long that the next flows would soon be due.
                _ if self.cluster.now() % 10.0 > 1.5 => self.wait(),
                0..3 => self.use_ftp(),
                3..6 => self.use_pcp(),
                6..8 => self.use_peer(),
                8..25 => self.open_any(),
                25..68 => self.return_to_a_flow(),
                68..71 => self.account(),
                71 => self.make_room(),
                72..84 => self.change_settings(),
                84..86 => self.roll_back(),
                86..89 => self.kill_some(),
                89..91 => self.release(),
                91..95 if self.favourite_keys.iter().any(|it| it == "ipv6.prefixes") => self.wait(),
                95 => self.change_subscriber_length(),
                _ => self.fail(),
            }
            self.compare();
        }
        self.fall_silent();
        (self.judge.occasions, self.judge.tally, self.cluster.rig.pair.largest_write())
    }

    fn say(&self, what: std::fmt::Arguments<'_>) {
        if self.is_printed {
            println!("{:8.3} {what}", self.cluster.now());
        }
    }

    fn note(&mut self, occasion: &str) {
        self.say(format_args!("{occasion}"));
        self.judge.occasions.insert(occasion.to_owned());
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }

    fn read_log(&mut self) {
        self.judge.set_time(self.cluster.now());
        let left_over = std::mem::take(&mut self.judge.may_go_on);
        if !left_over.is_empty() {
            self.cluster.kill(&left_over);
            self.judge.end(&left_over);
        }
        // In the middle of a wait, flows may be about to fall asleep.
        if self.cluster.now() % 10.0 < 3.0 {
            self.judge.check_sleepers(&self.cluster.flows(true));
        }
        let events = self.cluster.deliver_log();
        events
            .0
            .iter()
            .for_each(|it| self.say(format_args!("    {:?} {} {}", it.happening, it.block, it.subscriber)));
        self.judge.read_log(events, self.cluster.is_switching_log());
    }

    /// The cluster must have exactly the judge's flows.
    fn compare(&mut self) {
        self.read_log();
        let (has, should) = (
            self.cluster.flows(false),
            HashSet::from_iter(self.judge.live().map(|it| (it.ends, it.external))),
        );
        assert!(should.is_subset(&has), "flows are lost: {:?}", should.difference(&has));
        assert!(has.is_subset(&should), "flows should have ended: {:?}", has.difference(&should));
    }

    /// Sends one packet, and has it judged. Returns it as it left, after the side that it left by.
    fn send(&mut self, side: Side, packet: Packet) -> Option<(Side, Packet)> {
        let aftr = self.judge.terms.aftr().unwrap_or(Ipv6Addr::UNSPECIFIED);
        let bytes = packet.bytes(aftr);
        let explained = self.cluster.explain(side, &bytes);
        explained.room.inspect(|room| self.judge.check_room(room));
        // Only the owner's drops are seen.
        self.cluster.rig.pair.parks =
            self.random.random_bool(0.3) && matches!(explained.outcome, Outcome::Forwarded { .. });
        let woken = self.cluster.woken();
        let (left, dropped) = self.cluster.rig.outcome(side, &bytes);
        let has_woken = self.cluster.woken() > woken;
        assert!(side == Inside || !has_woken, "a far end has woken a flow");
        let is_told = left.iter().map(|(by, _)| *by).eq([side]);
        match (side, dropped) {
            (Outside, Some(_)) => assert!(left.is_empty(), "the outside is told of a drop"),
            (Inside, Some(DropReason::Rejected | DropReason::NoFlow)) if is_told => {
                self.judge.check_notice(packet);
                self.note(&format!("told of {dropped:?}"));
            }
            _ => {}
        }
        let (exit, fate) = match (dropped, &left[..]) {
            (Some(reason), _) => (side, Err(reason)),
            (None, [(exit, bytes)]) => (*exit, Ok(packet.left_as(bytes, aftr))),
            _ => panic!("{} packets left for {packet:?}, and no drop was counted", left.len()),
        };
        self.say(format_args!(
            "{side:?} {packet:?}\n             {:?}",
            fate.map(|it| (exit, it.realm, it.from, it.to))
        ));

        let is_looped = matches!(explained.outcome, Outcome::Forwarded { hairpin: true, .. });
        let mut first_half = fate;
        if is_looped {
            // The middle of a hairpin is on no wire, but its flow can be asked for.
            let from = self.cluster.explain(side, &bytes).flow.map_or(packet.from, |it| it.external);
            first_half =
                Ok(Packet { from, to: self.judge.terms.far_end(packet.to).1, realm: None, ..packet });
        }
        assert!(agrees(&explained.outcome, first_half), "`explain` said {:?}", explained.outcome);
        match side {
            Inside => self.judge.outbound(packet, first_half, has_woken),
            Outside if self.judge.is_hairpin(packet.from) => assert!(fate.is_err(), "its source is forged"),
            Outside => self.judge.inbound(packet, fate),
        }
        if let Ok(middle) = first_half {
            assert_eq!(
                is_looped,
                side == Inside && self.judge.is_hairpin(middle.to),
                "whether it is a hairpin"
            );
            if is_looped {
                self.judge.inbound(middle, fate);
                self.note(if fate.is_ok() { "hairpin" } else { "half a hairpin" });
            }
        }
        assert!(
            fate.is_err() || exit == if is_looped { Inside } else { side.opposite() },
            "it left by the wrong side"
        );
        self.read_log();
        fate.ok().map(|left| (exit, left))
    }

    /// Sends a packet, and for as long as they arrive has each end in turn answer by the next of the `steps`.
    fn exchange(&mut self, side: Side, packet: Packet, steps: &[Step]) {
        let mut arrived = self.send(side, packet);
        for &step in steps {
            arrived = arrived.and_then(|(side, packet)| self.send_as_host(side, packet.answer(step)));
        }
        self.kill(|it| it.is_unclear || matches!(it.state, State::Answered | State::Closing));
    }

    /// A host that is answered by a NAT64 prefix which is no longer listed has given that up.
    fn send_as_host(&mut self, side: Side, packet: Packet) -> Option<(Side, Packet)> {
        let prefix = self.judge.terms.far_end(packet.to).0;
        prefix
            .is_none_or(|it| self.judge.terms.nat64_prefixes().contains(&it))
            .then(|| self.send(side, packet))?
    }

    /// A packet from `side`, without its segment. `None` if no host would send it.
    fn packet(&mut self, side: Side, ends: Ends, external: SocketAddr) -> Option<Packet> {
        let Ends { protocol, realm, inside, remote } = ends;
        if side == Outside {
            let packet = Packet { protocol, realm: None, from: remote, to: external, segment: None };
            return (remote.is_ipv4() == external.is_ipv4()).then_some(packet);
        }
        let mut prefixes = self.judge.terms.nat64_prefixes();
        if prefixes.is_empty() {
            prefixes.extend(self.judge.live().find(|it| it.ends == ends).and_then(|it| it.prefix));
        }
        let to = embedded(prefixes.choose(&mut self.random).copied().filter(|_| ends.is_nat64()), remote);
        let has_way = !matches!(realm, Some(Realm::Softwire(_))) || self.judge.terms.aftr().is_some();
        (has_way && inside.is_ipv4() == to.is_ipv4() && inside.ip() != to.ip()).then_some(Packet {
            protocol,
            realm,
            from: inside,
            to,
            segment: None,
        })
    }

    /// Has `side` try to open a flow, which is mostly answered.
    fn open(&mut self, side: Side, ends: Ends, external: SocketAddr) {
        let Some(mut packet) = self.packet(side, ends, external) else { return };
        if !has_ports(ends.protocol) {
            packet.to.set_port(0);
            packet.from.set_port(if is_tunnel(ends.protocol) { 0 } else { packet.from.port().max(1) });
        }
        self.connections += 1;
        let syn = Segment { step: Step::Syn, connection: self.connections, is_clients: true };
        packet.segment = (ends.protocol == Protocol::Tcp).then_some(syn);
        let steps: &[Step] = match self.random.random_range(0..8) {
            0 => &[],
            1 => &[Step::Refusal],
            2..5 if packet.segment.is_some() => {
                &[Step::SynAck, Step::Ack, Step::Fin, Step::FinAck, Step::LastAck]
            }
            _ => &[Step::SynAck, Step::Ack],
        };
        self.exchange(side, packet, steps);
    }

    fn any_server(&mut self) -> SocketAddr {
        SocketAddr::new(
            self.servers.choose(&mut self.random).unwrap().parse().unwrap(),
            self.pick(&[7000, 7000, 7000, 7000, 7000, 7000, 53, 53, 21, 69]),
        )
    }

    /// The external ends of flows, ended ones too, and of forwards.
    fn externals(&self, is_chosen: impl Fn(&Flow) -> bool) -> Vec<SocketAddr> {
        let whole =
            self.judge.terms.settings.nat.one_to_one.iter().map(|it| (it.external.first(), 500).into());
        let forwards = self.judge.terms.forwards.iter().map(|it| it.external.into()).chain(whole);
        self.judge.flows.iter().filter(|it| is_chosen(it)).map(|it| it.external).chain(forwards).collect()
    }

    fn open_any(&mut self) {
        let (realm, address) = *self.hosts.choose(&mut self.random).unwrap();
        let protocol = *self.protocols.choose(&mut self.random).unwrap();
        let protocol = if address.is_ipv6() && is_tunnel(protocol) { Protocol::Udp } else { protocol };
        let inside = SocketAddr::new(address, self.pick(&[5000, 5000, 5000, 500]));
        let mut ends = Ends { protocol, realm, inside, remote: self.any_server() };
        match self.random.random_range(0..10) {
            0 => self.open(Outside, ends, inside),
            1..3 if let Some(address) = self.judge.terms.whole_address(&ends) => {
                self.open(Outside, ends, (address, inside.port()).into());
            }
            1..4 if !self.judge.terms.forwards.is_empty() => {
                let forward = *self.judge.terms.forwards.choose(&mut self.random).unwrap();
                self.open(Outside, Ends { protocol: forward.protocol, ..ends }, forward.external.into());
            }
            4 => {
                let others = self.externals(|it| it.ends.protocol == protocol);
                ends.remote = others.choose(&mut self.random).copied().unwrap_or(ends.remote);
                self.open(Inside, ends, inside);
            }
            _ => self.open(Inside, ends, inside),
        }
    }

    /// A new control connection names a port, and the server calls that.
    fn use_ftp(&mut self) {
        let (realm, address) = *self.hosts.choose(&mut self.random).unwrap();
        let remote = SocketAddr::new(SERVERS[0].parse().unwrap(), 21);
        let ends = Ends { protocol: Protocol::Tcp, realm, inside: (address, 4000).into(), remote };
        let Some(packet) = self.packet(Inside, ends, ends.inside) else { return };
        self.connections += 1;
        let syn = Segment { step: Step::Syn, connection: self.connections, is_clients: true };
        self.exchange(Inside, Packet { segment: Some(syn), ..packet }, &[Step::SynAck, Step::Ack]);
        let is_it = |it: &&Flow| (it.ends, it.connection, it.state) == (ends, syn.connection, State::Open);
        let Some(control) = self.judge.live().find(is_it).cloned() else { return };

        let command = format!("EPRT |{}|{address}|5000|\r\n", if address.is_ipv4() { 1 } else { 2 });
        let packet = Packet { segment: Some(Segment { step: Step::Ack, ..syn }), ..packet };
        let aftr = self.judge.terms.aftr().unwrap_or(Ipv6Addr::UNSPECIFIED);
        self.cluster.rig.pair.parks = self.random.random_bool(0.3);
        let woken = self.cluster.woken();
        let left = self.cluster.rig.send(Inside, &packet.bytes_with(aftr, command.as_bytes())).unwrap();
        let text = str::from_utf8(&left[40..]).unwrap();
        self.say(format_args!("{command:?} leaves as {text:?}"));
        let parts = Vec::from_iter(text.split('|'));
        let external = (text != command).then(|| format!("{}:{}", parts[2], parts[3]).parse().unwrap());
        self.judge.ftp_command(&control, 5000, external, self.cluster.woken() > woken);
        self.read_log();
        self.kill(|it| it.ends == ends);
        if let Some(external) = external.filter(|_| self.random.random_bool(0.8)) {
            self.open(Outside, Ends { remote: (remote.ip(), 20).into(), ..ends }, external);
        }
    }

    /// A host maps a port, uses it, and gives it up.
    fn use_pcp(&mut self) {
        let (Some(pcp), (None, IpAddr::V4(address))) =
            (self.judge.terms.settings.pcp, *self.hosts.choose(&mut self.random).unwrap())
        else {
            return;
        };
        let (protocol, inside) =
            (self.pick(&[Protocol::Tcp, Protocol::Udp]), SocketAddrV4::new(address, self.pick(&[5000, 500])));
        let suggested = self
            .externals(|_| true)
            .choose(&mut self.random)
            .map_or(0, |it| it.port() ^ self.pick(&[0, 1, 4]));
        let ask = |story: &mut Self, lifetime_s| {
            let external = story.ask_pcp(pcp.address, (protocol, inside), suggested, lifetime_s, None);
            external.ok().map(|it| Forward::new(protocol, it, inside))
        };
        let (ends, granted) = (
            Ends { protocol, realm: None, inside: inside.into(), remote: self.any_server() },
            ask(self, 200),
        );
        if !self.judge.lease(&ends, granted) {
            return;
        }
        self.read_log();
        self.fail();
        let (granted, called) = (granted.unwrap(), Ends { remote: self.any_server(), ..ends });
        self.open(Outside, called, granted.external.into());
        self.open(Inside, ends, granted.external.into());
        if self.random.random_bool(0.7) {
            assert!(ask(self, 0).is_some(), "a mapping cannot be ended");
        } else {
            self.turn_pcp_off_under(granted, called);
        }
        self.judge.end_lease(granted);
    }

    /// Its former caller tries again, and so does another, before the lease has noticed.
    fn turn_pcp_off_under(&mut self, lease: Forward, called: Ends) {
        let (with, mut without) = (self.draft.clone(), self.draft.clone());
        without.remove(PCP);
        self.has_forbidden_lease = true;
        assert!(self.apply(without), "PCP cannot be turned off");
        self.note(if self.has_forbidden_lease { "PCP is turned off" } else { "--rejudge ends a lease" });
        for remote in [called.remote, self.any_server()] {
            self.judge.end_lease(lease);
            self.open(Outside, Ends { remote, ..called }, lease.external.into());
        }
        self.has_forbidden_lease = false;
        self.cluster.rig.end_flows(|it| it.is_lease());
        self.judge.end_lease(lease);
        self.apply(with);
    }

    /// A host asks by PEER for a flow that is live, sleeps, has ended or is new.
    fn use_peer(&mut self) {
        let has_way =
            |it: &&Flow| it.ends.realm.is_none() && has_ports(it.ends.protocol) && !it.is_invitation();
        let sleeper = self.judge.sleepers().filter(has_way).choose(&mut self.random);
        let flow = sleeper.or(self.judge.flows.iter().filter(has_way).choose(&mut self.random));
        let (Some(pcp), Some(mut ends)) = (self.judge.terms.settings.pcp, flow.map(|it| it.ends)) else {
            return;
        };
        if self.random.random_bool(0.3) {
            ends.remote = self.any_server();
        }
        let (SocketAddr::V4(inside), SocketAddr::V4(remote)) = (ends.inside, ends.remote) else { return };
        let is_open = self
            .judge
            .live()
            .chain(self.judge.sleepers())
            .all(|it| it.ends != ends || it.state == State::Open);
        if !is_open
            || self.judge.terms.subscriber(&ends).is_none()
            || !self.judge.terms.class(&ends).translates
        {
            return;
        }
        let woken = self.cluster.woken();
        let answer = self.ask_pcp(pcp.address, (ends.protocol, inside), 0, 1, Some(remote));
        self.judge.peer(ends, answer, self.cluster.woken() > woken);
        self.read_log();
        // It has no connection, which other tests begin.
        self.kill(|it| it.ends == ends && it.state == State::Unanswered);
    }

    /// Sends a MAP, or a PEER if there is a `remote` end. Returns the external end, or else the result code if there is an answer.
    fn ask_pcp(
        &mut self,
        server: Ipv4Addr,
        (protocol, inside): (Protocol, SocketAddrV4),
        suggested: u16,
        lifetime_s: u8,
        remote: Option<SocketAddrV4>,
    ) -> Result<SocketAddrV4, Option<u8>> {
        let of_peer = remote
            .map(|it| [&it.port().to_be_bytes()[..], &[0; 2], &it.ip().to_ipv6_mapped().octets()].concat());
        let request = [
            &[2, 1 + u8::from(remote.is_some()), 0, 0, 0, 0, 0, lifetime_s][..],
            &inside.ip().to_ipv6_mapped().octets(),
            &[7; 12],
            &[protocol as u8, 0, 0, 0],
            &[inside.port(), suggested].map(u16::to_be_bytes).concat(),
            &[0; 16],
            &of_peer.unwrap_or_default(),
        ];
        let request = wire::udp_with(inside, SocketAddrV4::new(server, 5351), &request.concat());
        self.cluster.rig.pair.parks = false;
        let (left, _) = self.cluster.rig.outcome(Inside, &request);
        let answer = &left.first().filter(|(_, it)| it[9] == Protocol::Udp as u8).ok_or(None)?.1[28..];
        let port = u16::from_be_bytes([answer[42], answer[43]]);
        let external = SocketAddrV4::new(<[u8; 4]>::try_from(&answer[56..60]).unwrap().into(), port);
        self.say(format_args!(
            "PCP says {} and {external} for {protocol} {inside} to {remote:?}, {lifetime_s} s",
            answer[3]
        ));
        if answer[3] == 0 { Ok(external) } else { Err(Some(answer[3])) }
    }

    /// Goes on with a flow that is live, closed or resting, or uses its ports again.
    fn return_to_a_flow(&mut self) {
        let Some(flow) = self.judge.flows.choose(&mut self.random).cloned() else { return self.open_any() };
        let (side, choice) = (self.pick(&[Inside, Outside]), self.random.random_range(0..10));
        // Nothing is sent on the flow that lets FTP's server call.
        if choice < 2 || flow.is_invitation() {
            let remote = self.any_server();
            return self.open(side, Ends { remote, ..flow.ends }, flow.external);
        } else if choice < 4 || flow.state != State::Open {
            return self.open(side, flow.ends, flow.external);
        }
        let Some(packet) = self.packet(side, flow.ends, flow.external) else { return };
        let (step, answers): (_, &[Step]) = match choice {
            4 => (Step::Reset, &[]),
            5 => (Step::Fin, &[Step::FinAck, Step::LastAck]),
            6 | 7 => (Step::Ack, &[]),
            _ => (Step::Ack, &[Step::Ack]),
        };
        let segment = Segment { step, connection: flow.connection, is_clients: side == flow.opener };
        self.exchange(
            side,
            Packet { segment: (packet.protocol == Protocol::Tcp).then_some(segment), ..packet },
            answers,
        );
    }

    fn kill(&mut self, is_chosen: impl Fn(&Flow) -> bool) {
        let chosen = Vec::from_iter(
            self.judge.live().chain(self.judge.sleepers()).filter(|it| is_chosen(it)).map(|it| it.ends),
        );
        if !chosen.is_empty() {
            self.say(format_args!("keel flows kill: {chosen:?}"));
            self.cluster.kill(&chosen);
            self.judge.end(&chosen);
            self.finish_ending();
        }
    }

    fn finish_ending(&mut self) {
        if self.cluster.has_overdue_flows() {
            self.wait();
        }
    }

    fn kill_some(&mut self) {
        let Some(flow) = self.judge.live().chain(self.judge.sleepers()).choose(&mut self.random).cloned()
        else {
            return;
        };
        match self.random.random_range(0..3) {
            0 => self.kill(|it| it.ends == flow.ends),
            1 => self.kill(|it| it.subscriber == flow.subscriber),
            _ => self.kill(|it| it.external == flow.external),
        }
    }

    /// A BNG reports on a subscriber that has a flow. It has lost some Stops, and repeats others.
    fn account(&mut self) {
        let Some(flow) = self.judge.live().choose(&mut self.random).cloned() else { return };
        let (last, is_open) = self.customers.get(&flow.subscriber).copied().unwrap_or((0, false));
        let (event, customer, occasion) = match self.random.random_range(0..3) {
            0 if last > 1 => (SessionEvent::Stop, last - 1, "a repeated Stop"),
            1 if is_open => (SessionEvent::Stop, last, "a Stop ends flows"),
            _ => (SessionEvent::Start, last + 1, if is_open { "a Start ends flows" } else { "a Start" }),
        };
        self.note(occasion);
        self.cluster.account(flow.ends, event, customer);
        if customer >= last {
            self.customers.insert(flow.subscriber.clone(), (customer, event == SessionEvent::Start));
        }
        if customer >= last && is_open {
            self.judge.note_change_of_customer(&flow.subscriber);
            let theirs =
                self.judge.live().chain(self.judge.sleepers()).filter(|it| it.subscriber == flow.subscriber);
            self.judge.end(&Vec::from_iter(theirs.map(|it| it.ends)));
            self.finish_ending();
        }
    }

    /// As after a flood.
    fn make_room(&mut self) {
        let strays = self.cluster.strays();
        for flow in self.judge.live().filter(|it| strays.contains(&it.ends)) {
            let has_opened = flow.ends.protocol == Protocol::Tcp && flow.state == State::Open;
            assert!(flow.opener == Outside && !has_opened, "{flow:?} is taken for a flood's");
        }
        if !strays.is_empty() {
            self.note("strays make room");
            self.kill(|it| strays.contains(&it.ends));
        }
    }

    /// Returns whether `keel apply` took it. If that asks for `--rejudge`, it is given that.
    fn apply(&mut self, draft: Draft) -> bool {
        let changed =
            Vec::from_iter(draft::keys().into_iter().filter(|it| draft.get(it) != self.draft.get(it)));
        let settings = settings(&draft.text());
        let Some((steps, needs_rejudge)) = self.cluster.steps_to(settings.clone()) else { return false };
        let hosts = HOSTS[..2].concat().into_iter().map(|(_, address)| address.parse().unwrap());
        let moved = self.cluster.moved_by(steps.last().unwrap(), hosts);
        if !moved.is_empty() {
            self.note("a subscriber follows its address");
        }
        for key in changed {
            self.say(format_args!("keel apply: {key} = {}", draft.get(&key)));
            self.judge.occasions.insert(key);
        }
        self.earlier_drafts.push(std::mem::replace(&mut self.draft, draft));
        let was_small = self.judge.terms.settings.flows.max == SMALL_TABLE;
        self.cluster.apply(steps);
        if was_small {
            // A shard uses its new room only once it has been resized.
            self.cluster.finish_work();
        }
        self.judge.set_time(self.cluster.now());
        self.judge.apply(Terms::new(settings));
        self.tend_log();
        if needs_rejudge || self.random.random_bool(0.2) {
            let (ended, was_called) = meanwhile::rejudge(&mut self.cluster.rig, &moved);
            if was_called {
                self.note("a moving subscriber is called");
            }
            let forbidden =
                self.judge.rejudge(&moved) + usize::from(std::mem::take(&mut self.has_forbidden_lease));
            self.note(if forbidden > 0 { "--rejudge ends flows" } else { "--rejudge" });
            self.read_log();
            self.finish_ending();
            self.compare();
            assert_eq!(ended, forbidden, "the number that --rejudge shows");
        }
        true
    }

    fn tend_log(&mut self) {
        for _ in 0..20 {
            if self.cluster.is_switching_log() {
                self.cluster.switch_log();
            }
            self.read_log();
            if !self.cluster.is_switching_log() {
                return;
            }
        }
        assert_eq!(
            self.judge.terms.settings.flows.max, SMALL_TABLE,
            "the log is not switched, though there is room"
        );
    }

    fn change_settings(&mut self) {
        let externals = self.externals(|it| it.port != Port::Untranslated);
        let keys = if self.random.random_bool(0.7) { self.favourite_keys.clone() } else { draft::keys() };
        for _ in 0..3 {
            let mut draft = self.draft.clone();
            for _ in 0..self.pick(&[1, 1, 2, 5]) {
                draft.change(&self.pick(&keys), &externals, &mut self.random);
            }
            if self.apply(draft) {
                return;
            }
        }
    }

    fn roll_back(&mut self) {
        if let Some(draft) = self.earlier_drafts.iter().rev().take(3).choose(&mut self.random) {
            self.apply(draft.clone());
        }
    }

    /// As ipv6.md says: the prefix is removed, and added again.
    fn change_subscriber_length(&mut self) {
        let (mut without, mut with) = (self.draft.clone(), self.draft.clone());
        without.set_homes(None);
        with.set_homes(Some(self.pick(&[56, 64])));
        _ = self.apply(without) && self.apply(with);
    }

    fn release(&mut self) {
        let draining = self.cluster.release();
        self.say(format_args!("retired addresses are released, but for {draining:?}"));
        self.read_log();
        self.judge.release_all_but(&draining);
    }

    fn fail(&mut self) {
        if self.random.random_bool(0.8) {
            self.note("failover");
            self.cluster.fail_over();
            if self.has_faults {
                self.cluster.note_fault();
                self.judge.set_time(self.cluster.now());
                self.judge.note_fault();
            }
        } else {
            self.note("new backup");
            self.cluster.refill_backup();
        }
    }

    /// Until the next whole ten seconds.
    fn wait(&mut self) {
        self.cluster.finish_work();
        for _ in self.cluster.now() as u64 % 10..10 {
            self.cluster.tick();
            self.cluster.take_up_forwards();
            self.tend_log();
        }
    }

    /// With no forwards and no packets, everything must come to an end.
    fn fall_silent(&mut self) {
        self.wait();
        let mut draft = self.draft.clone();
        // A subscriber that loses its fixed address may go to a shard in which a small pool has none.
        [FORWARDS, LAYOUT, ONE_TO_ONE, PCP, "0.pool"].into_iter().for_each(|it| draft.remove(it));
        assert!(self.apply(draft), "forwards cannot be removed");
        // An address's counters of identifications belong to no flow, and last for a timeout of their own.
        // What FTP's gateway knows of a connection outlasts that by up to a minute.
        let ftp_s = if self.judge.occasions.contains("FTP opens a port") { 60.0 } else { 0.0 };
        let last = self.cluster.now() + draft::LONGEST_TIMEOUT_S + ftp_s;
        while !self.judge.is_empty() || self.cluster.now() < last && !self.cluster.records().is_empty() {
            self.wait();
            self.compare();
        }
        self.release();
        self.cluster.assert_is_empty();
        self.judge.assert_every_block_is_released();
    }
}

fn agrees(explained: &Outcome, fate: Fate) -> bool {
    match (explained, fate) {
        (Outcome::Dropped { counter, .. }, Err(reason)) => {
            *counter == format!("drop_{}", <&str>::from(reason))
        }
        (&Outcome::Forwarded { source, destination, port_is_drawn, .. }, Ok(left)) => {
            destination == left.to && source.ip() == left.from.ip() && (port_is_drawn || source == left.from)
        }
        _ => false,
    }
}
