//! Flows that a fault keeps beyond their timeouts: how they wake, and how new flows take their room (rule 9). Each test tries every kind of flow.

use std::collections::BTreeSet;
use std::net::{Ipv6Addr, SocketAddrV4, SocketAddrV6};

use keel_functions::{DropReason, FlowEvent, Realm, Wide};
use keel_state::{Cut, Formats, Side};

use crate::ipv6::packets as v6;
use crate::nat64::embedded;
use crate::partial_outages::routes;
use crate::realms::{self, with_realms};
use crate::rig::{Connection, PASS, Rig};
use crate::wire::{self, CLIENT, SERVER, Tcp, subscriber, udp};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Nat44,
    SharedPort,
    Firewall,
    Ipv6,
    Nat64,
    DsLite,
    Realm,
}

const TRANSLATED: [Kind; 5] = [Kind::Nat44, Kind::SharedPort, Kind::Nat64, Kind::DsLite, Kind::Realm];
const ALL: [Kind; 7] =
    [Kind::Nat44, Kind::SharedPort, Kind::Firewall, Kind::Ipv6, Kind::Nat64, Kind::DsLite, Kind::Realm];

struct Scene {
    rig: Rig<Wide>,
    kind: Kind,
}

impl Kind {
    fn settings(self, changes: &str) -> String {
        let own = match self {
            Self::Firewall => return format!("nat.enabled = false\n{changes}"),
            Self::SharedPort => "nat.mapping = 'endpoint-independent'\nnat.filtering = 'address-dependent'",
            _ => "",
        };
        with_realms(&format!("ipv6.nat64.prefixes = ['2001:db8:64::/96']\n{own}\n{changes}"))
    }
}

impl Scene {
    fn new(kind: Kind, changes: &str) -> Self {
        Self { rig: Rig::in_layout(1, &kind.settings(changes)), kind }
    }

    /// Subscriber `n` sends from a `port`. Returns the answer that the server would send.
    fn send(&mut self, n: u8, port: u16) -> Result<Vec<u8>, DropReason> {
        let (home, plain) = (v6::home(n, 0, port), udp(subscriber(n.into(), port), SERVER));
        let packet = match self.kind {
            Kind::Nat44 | Kind::SharedPort | Kind::Firewall => plain,
            Kind::Ipv6 => v6::udp(home, v6::SERVER),
            Kind::Nat64 => v6::udp(home, embedded(SERVER)),
            Kind::DsLite => realms::from(Realm::Softwire(*home.ip()), &plain),
            Kind::Realm => realms::from(Realm::Numbered(300), &plain),
        };
        let left = self.rig.send(Side::Inside, &packet)?;
        if self.kind != Kind::Ipv6 {
            return Ok(udp(SERVER, wire::ends(&left).0));
        }
        let source = Ipv6Addr::from(<[u8; 16]>::try_from(&left[8..24]).unwrap());
        Ok(v6::udp(v6::SERVER, SocketAddrV6::new(source, port, 0, 0)))
    }

    fn lets_in(&mut self, answer: &[u8]) -> bool {
        self.rig.send(Side::Outside, answer).is_ok()
    }

    /// Two nodes die, and stay dead until every flow has slept through its port's rest.
    fn fall_asleep(&mut self) {
        let flows = self.rig.live_flows();
        self.rig.pair.set_cuts(&[Cut::Suspected]);
        [301.0, 125.0].into_iter().for_each(|it| self.rig.wait(it));
        assert_eq!((self.rig.live_flows(), self.rig.sleepers()), (0, flows), "{:?}", self.kind);
    }
}

#[test]
fn a_flow_whose_keepalive_is_lost_in_a_short_fault_sleeps_for_one_timeout_after_it() {
    for (kind, is_failover) in ALL.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let mut it = Scene::new(kind, "");
        let [woken, left] = [1, 2].map(|port| it.send(1, port).unwrap());
        it.rig.wait(290.0);
        if is_failover {
            it.rig.pair.fail_over();
            it.rig.wait(0.01);
        } else {
            it.rig.pair.set_cuts(&[routes(Side::Inside, "10.0.0.0/8")]);
            it.rig.pair.set_cuts(&[]);
        }
        [11.0, 288.0].into_iter().for_each(|seconds| it.rig.wait(seconds));
        assert_eq!((it.rig.sleepers(), it.lets_in(&woken), it.lets_in(&left)), (2, false, false), "{kind:?}");
        assert_eq!(it.send(1, 1), Ok(woken.clone()));
        assert!(it.lets_in(&woken));
        it.rig.wait(2.0);
        let flows =
            Vec::from_iter(it.rig.records().into_iter().filter(|it| it.is_flow()).map(|it| it.packets()));
        assert_eq!(flows, [3], "{kind:?}: the other's port has had its rest");
    }
}

#[test]
fn so_it_does_in_a_full_table_if_the_fault_is_seen_only_after_its_deadline() {
    for kind in ALL {
        let mut it = Scene::new(kind, "flows.max = 64");
        let answer = it.send(1, 1).unwrap();
        it.rig.wait(100.0);
        (2..100).for_each(|n| _ = it.send(n, 1));
        [199.9, 0.15, 0.2].into_iter().for_each(|seconds| it.rig.wait(seconds));
        it.rig.pair.set_cuts(&[Cut::Suspected]);
        [1.0, 1.0].into_iter().for_each(|seconds| it.rig.wait(seconds));
        assert_eq!(it.rig.sleepers(), 1, "{kind:?}");
        assert_eq!(it.send(1, 1), Ok(answer), "{kind:?}");
    }
}

#[test]
fn a_sleeper_wakes_only_by_todays_rules() {
    for kind in ALL {
        let mut it = Scene::new(kind, "");
        let answers = [1, 2].map(|port| it.send(1, port).unwrap());
        it.fall_asleep();
        assert_eq!(it.send(1, 1).as_ref(), Ok(&answers[0]));
        it.rig.apply(&kind.settings("firewall.rules = [{ action = 'drop' }]"));
        assert_eq!([1, 2].map(|port| it.send(1, port).err()), [None, Some(DropReason::Rule)], "{kind:?}");
        assert_eq!(answers.each_ref().map(|answer| it.lets_in(answer)), [true, false], "{kind:?}");
    }
}

#[test]
fn none_wakes_by_rules_that_are_known_to_be_replaced() {
    let mut it = Scene::new(Kind::Nat44, "");
    it.send(1, 1).unwrap();
    it.fall_asleep();
    it.rig.pair.owner_mut().function_mut().require_policy(9);
    assert_eq!(it.send(1, 1), Err(DropReason::OldPolicy));
}

#[test]
fn rejudge_and_kill_reach_a_sleeper_so_that_no_partition_brings_it_back() {
    for (kind, is_killed) in ALL.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let mut it = Scene::new(kind, "");
        let answer = it.send(1, 1).unwrap();
        it.fall_asleep();
        if is_killed {
            it.rig.end_flows(|flow| flow.state_name() == "asleep");
        } else {
            it.rig.apply(&kind.settings("firewall.rules = [{ action = 'drop' }]"));
            assert_eq!(it.rig.rejudge(), 1);
        }
        it.rig.pair.end_partition(std::time::Duration::from_hours(24));
        assert_eq!((it.rig.sleepers(), it.lets_in(&answer)), (0, false), "{kind:?}");
    }
}

#[test]
fn a_flow_that_wakes_is_in_the_log_of_flows() {
    for kind in TRANSLATED {
        let mut it = Scene::new(
            kind,
            "log.directory = 'unused'\nlog.collector = 'unused:4739'\nsubscribers.log_flows = true",
        );
        let logged = |it: &mut Scene| {
            let reports = it.rig.pair.take_reports();
            Vec::from_iter(reports.iter().filter_map(|(_, it)| Some(FlowEvent::from_report(it)?.flow())))
        };
        it.send(1, 1).unwrap();
        let opened = logged(&mut it);
        it.fall_asleep();
        logged(&mut it);
        (0..2).for_each(|_| _ = it.send(1, 1).unwrap());
        assert_eq!((opened.len(), logged(&mut it)), (1, opened), "{kind:?}");
    }
}

#[test]
fn sleepers_fill_no_quota_of_flows_and_need_a_place_in_it_to_wake() {
    for kind in ALL {
        let mut it = Scene::new(kind, "subscribers.flow_limit = 32");
        (1..=32).for_each(|port| _ = it.send(1, port).unwrap());
        it.fall_asleep();
        (101..132).chain([1]).for_each(|port| _ = it.send(1, port).unwrap());
        assert_eq!(
            [2, 132].map(|port| it.send(1, port)),
            [Err(DropReason::Quota), Err(DropReason::Quota)],
            "{kind:?}"
        );
        assert_eq!(it.rig.sleepers(), 31);
    }
}

/// Fills what `limit` leaves with flows, and lets them sleep. Then as many other flows open at once, and no more.
fn expect_room_to_change_hands(
    kind: Kind,
    limit: &str,
    old: fn(u16) -> (u8, u16),
    new: fn(u16) -> (u8, u16),
) {
    let fill = |it: &mut Scene, flow: fn(u16) -> (u8, u16)| {
        (0..).map(flow).take_while(|&(n, port)| it.send(n, port).is_ok()).count()
    };
    let mut it = Scene::new(kind, limit);
    let room = fill(&mut it, old);
    assert!(room > 1, "{kind:?} with {limit}");
    it.fall_asleep();
    it.rig.take_over();
    assert_eq!(fill(&mut it, new), room, "{kind:?} with {limit}");
    assert_eq!((it.rig.live_flows(), it.rig.sleepers()), (room, 0));
}

#[test]
fn a_burst_takes_its_subscribers_ports_from_sleepers_at_once() {
    for kind in TRANSLATED {
        expect_room_to_change_hands(kind, "nat.block_limit = 2", |it| (1, 1 + it), |it| (1, 1000 + it));
    }
}

/// A block has more sleepers than one transaction could end.
#[test]
fn so_it_takes_other_subscribers_blocks() {
    let limit = "nat.first_port = 64512\nnat.port_block = 256\nsubscribers.new_flows_per_s = 1000\nlog.directory = 'unused'";
    for kind in TRANSLATED {
        expect_room_to_change_hands(
            kind,
            limit,
            |it| ((it / 256) as u8, 1 + it),
            |it| (9 + (it / 256) as u8, 1 + it),
        );
    }
}

#[test]
fn and_their_records_and_entries() {
    for kind in ALL {
        expect_room_to_change_hands(kind, "flows.max = 96", |it| (it as u8, 1), |it| (100 + it as u8, 1));
        expect_room_to_change_hands(
            kind,
            "subscribers.max = 8",
            |it| ((it / 3) as u8, 1 + it),
            |it| (9 + (it / 3) as u8, 1 + it),
        );
    }
}

#[test]
fn no_sleeper_gives_way_to_a_flow_that_is_refused_anyway_or_has_other_room() {
    for kind in TRANSLATED {
        let mut it = Scene::new(kind, "nat.block_limit = 1\nsubscribers.flow_limit = 40");
        (1..=20).for_each(|port| _ = it.send(1, port).unwrap());
        it.fall_asleep();
        let opened = (100..200).filter(|&port| it.send(1, port).is_ok()).count();
        assert_eq!((opened, it.rig.sleepers()), (40, 20), "{kind:?}");
    }
}

#[test]
fn expiry_makes_room_ahead_of_the_flows_that_open_in_a_large_table_that_is_nearly_full() {
    let mut rig = Rig::new("flows.max = 80000\nnat.pool = ['198.18.0.0/28']");
    let open = |rig: &mut Rig, flows: std::ops::Range<u32>| {
        flows.for_each(|it| _ = rig.open(subscriber(it % 500, 1 + (it / 500) as u16)).unwrap())
    };
    open(&mut rig, 0..60_000);
    rig.wait(200.0);
    open(&mut rig, 60_000..70_900);
    rig.pair.set_cuts(&[Cut::Suspected]);
    [101.0, 199.0, 1.0, 116.0].into_iter().for_each(|it| rig.wait(it));
    assert_eq!(rig.sleepers(), 70_900, "none gives way while no flow opens");
    open(&mut rig, 70_900..71_200);
    assert_eq!(rig.sleepers(), 70_900, "nor does a packet wait for one to");
    (0..60).for_each(|_| rig.wait(0.25));
    let has_slept_longer = |it: &&keel_functions::Flow| it.is_asleep() && it.inside().port() <= 120;
    assert_eq!((rig.sleepers(), rig.records().iter().filter(has_slept_longer).count()), (70_300, 60_000));
}

#[test]
fn a_crowd_of_sleepers_is_removed_over_half_a_minute_and_none_wakes_meanwhile() {
    let mut rig = Rig::new("flows.max = 8000");
    let flow = |number: u32| subscriber(number % 100, 1 + (number / 100) as u16);
    (0..6000).for_each(|it| _ = rig.open(flow(it)).unwrap());
    rig.wait(290.0);
    rig.pair.fail_over();
    [0.01, 11.0, 288.0, 2.0].into_iter().for_each(|it| rig.wait(it));
    assert!((5500..6000).contains(&rig.sleepers()), "{}", rig.sleepers());
    rig.open(flow(5999)).unwrap();
    let opened = rig.records().into_iter().find(|it| it.is_flow() && it.inside() == flow(5999));
    assert_eq!(opened.unwrap().packets(), 1);
    rig.wait(29.0);
    assert_eq!(rig.sleepers(), 0);
}

#[test]
fn sleepers_do_not_count_towards_the_records_from_which_a_subscriber_is_metered() {
    let burst = |it: &mut Scene, first: u16| (first..).take_while(|&port| it.send(1, port).is_ok()).count();
    for kind in ALL {
        let mut it = Scene::new(kind, "subscribers.new_flows_per_s = 10");
        let allowed = burst(&mut it, 1);
        it.fall_asleep();
        assert_eq!(burst(&mut it, 1000), allowed, "{kind:?}");
    }
}

#[test]
fn a_sleepers_port_goes_to_no_other_flow_before_its_rest_is_over() {
    for kind in TRANSLATED {
        let mut it = Scene::new(kind, "nat.block_limit = 1");
        (1..=64).for_each(|port| _ = it.send(1, port).unwrap());
        it.rig.pair.set_cuts(&[Cut::Suspected]);
        [301.0, 119.0].into_iter().for_each(|seconds| it.rig.wait(seconds));
        assert_eq!((it.send(1, 100), it.rig.sleepers()), (Err(DropReason::Quota), 64), "{kind:?}");
        it.rig.wait(1.5);
        assert!(it.send(1, 100).is_ok());
        assert_eq!(it.rig.sleepers(), 63);
    }
}

#[test]
fn a_shared_port_rests_from_the_end_of_its_last_flow_though_a_sleeper_outlasts_that() {
    let mut rig = Rig::new("nat = { mapping = 'endpoint-independent', port_block = 1, block_limit = 1 }");
    rig.open(CLIENT).unwrap();
    rig.wait(200.0);
    rig.outbound(&udp(CLIENT, wire::with_port(SERVER, 9))).unwrap();
    rig.pair.set_cuts(&[Cut::Suspected]);
    [101.0, 150.0].into_iter().for_each(|it| rig.wait(it));
    rig.end_flows(|it| !it.is_asleep());
    for (seconds, is_free) in [(119.0, false), (2.0, true)] {
        rig.wait(seconds);
        assert_eq!(rig.open(wire::with_port(CLIENT, 1)).is_ok(), is_free);
    }
}

#[test]
fn no_sleeper_keeps_a_retired_address() {
    let mut rig = Rig::new("");
    rig.open(CLIENT).unwrap();
    rig.pair.set_cuts(&[Cut::Suspected]);
    rig.wait(1000.0);
    rig.apply("nat.pool = ['198.18.0.2']");
    rig.wait(6.0);
    assert_eq!(rig.records(), []);
}

#[test]
fn a_syn_begins_a_new_connection_in_place_of_a_sleeping_one() {
    let mut tcp = Connection::established("");
    tcp.rig.pair.set_cuts(&[Cut::Suspected]);
    tcp.rig.wait(10_000.0);
    assert_eq!(tcp.client(Tcp::syn(900_000_000)), PASS);
    assert!(tcp.server(Tcp::at(5_000_001).ack(1_000_001).data(1)).is_err());
}

#[test]
fn flows_from_before_an_upgrade_get_a_whole_timeout_during_it_and_after() {
    for is_finished in [false, true] {
        let mut rig = Rig::new("");
        rig.pair.use_format(Formats::RUNTIME.oldest);
        let externals = [1, 2].map(|port| {
            rig.wait(0.001);
            rig.open(subscriber(1, port)).unwrap()
        });
        rig.wait(250.0);
        if is_finished {
            rig.pair.finish_upgrade();
        }
        rig.pair.set_cuts(&[routes(Side::Inside, "0.0.0.0/0")]);
        rig.wait(2.0);
        rig.take_over();
        rig.pair.set_cuts(&[]);
        rig.wait(299.0);
        assert!(externals.iter().all(|&it| rig.inbound(&udp(SERVER, it)).is_ok()), "{is_finished}");
    }
}

#[test]
fn a_sleeper_that_wakes_to_a_shorter_timeout_ends_by_that() {
    let mut tcp = Connection::established("timeouts.tcp_transitory_s = 1");
    tcp.rig.pair.set_cuts(&[Cut::Suspected]);
    tcp.rig.wait(10_000.0);
    assert_eq!(tcp.client(Tcp::rst(1_000_001)), PASS);
    tcp.rig.wait(2.0);
    assert_eq!(tcp.state(), "resting");
}

#[test]
fn sleepers_keep_no_filtering_that_has_been_made_stricter() {
    let with =
        |filtering: &str| format!("nat.mapping = 'endpoint-independent'\nnat.filtering = '{filtering}'");
    let stranger = "198.19.5.5:9".parse().unwrap();
    for called in [SERVER, wire::with_port(SERVER, 7)] {
        let mut rig = Rig::new(&with("endpoint-independent"));
        [SERVER, wire::with_port(SERVER, 9)]
            .iter()
            .for_each(|&to| _ = rig.outbound(&udp(CLIENT, to)).unwrap());
        rig.pair.set_cuts(&[Cut::Suspected]);
        rig.wait(301.0);
        rig.apply(&with("address-and-port-dependent"));
        let external = rig.outbound(&udp(CLIENT, called)).unwrap();
        assert_eq!(
            [called, stranger].map(|it| rig.inbound(&udp(it, external)).is_ok()),
            [true, false],
            "{called}"
        );
        assert_eq!((rig.live_flows(), rig.sleepers()), (1, 0));
    }
}

#[test]
fn no_sleeper_wakes_on_the_port_of_a_forward_that_has_been_removed() {
    let forward = "{ protocol = 'udp', external = '198.18.0.1:80', inside = '100.64.0.7:5000' }";
    let mut rig = Rig::new(&format!("nat.forwards = [{forward}]"));
    let forwarded = rig.open(CLIENT).unwrap();
    assert_eq!(forwarded.port(), 80);
    rig.pair.set_cuts(&[Cut::Suspected]);
    rig.wait(301.0);
    rig.apply("");
    assert_ne!(rig.open(CLIENT).unwrap(), forwarded);
    assert!(rig.inbound(&udp(SERVER, forwarded)).is_err());
}

#[test]
fn sleepers_take_nothing_from_the_share_of_callers() {
    let callers_let_in = |sleepers: u32| {
        let mut rig =
            Rig::new("nat.enabled = false\nflows.max = 4000\nfirewall.rules = [{ action = 'accept' }]");
        (0..sleepers).for_each(|it| _ = rig.open(subscriber(it % 100, 1 + (it / 100) as u16)).unwrap());
        rig.pair.set_cuts(&[Cut::Suspected]);
        rig.wait(301.0);
        let call = |&number: &u32| {
            let (caller, called) =
                (SocketAddrV4::new((0xc613_0000 + number).into(), 9), subscriber(number % 100, 8443));
            rig.wait(0.001);
            rig.inbound(&udp(caller, called)).is_ok()
        };
        (0..2000).filter(call).count()
    };
    let usual = callers_let_in(0);
    assert!((800..=1000).contains(&usual), "{usual}");
    assert_eq!([2000, 3400].map(callers_let_in), [usual; 2]);
}

#[test]
fn nor_do_the_entries_of_subscribers_that_have_only_sleepers() {
    let callers_let_in = |sleepers: u32, awake: u32| {
        let mut rig = Rig::new("nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]");
        (0..sleepers)
            .for_each(|it| [1, 2].into_iter().for_each(|port| _ = rig.open(subscriber(it, port)).unwrap()));
        rig.pair.set_cuts(&[Cut::Suspected]);
        rig.wait(301.0);
        (0..awake).for_each(|it| _ = rig.open(subscriber(it, 1 + 2 * (it % 2) as u16)).unwrap());
        rig.take_over();
        let call = |&number: &u32| {
            rig.wait(0.001);
            rig.inbound(&udp(SERVER, subscriber(5000 + number, 8443))).is_ok()
        };
        (0..1000).filter(call).count()
    };
    for (awake, usual) in [(0, 500), (400, 400)] {
        assert_eq!([0, 1000, 1700, 2000].map(|sleepers| callers_let_in(sleepers, awake)), [usual; 4]);
    }
}

#[test]
fn once_half_of_an_address_is_taken_a_home_uses_its_sleepers_ports_before_another_block() {
    for (homes, takes_more) in [(4, true), (40, false)] {
        let mut rig = Rig::new("nat.port_block = 16\nnat.first_port = 64512");
        rig.pair.set_cuts(&[Cut::Suspected]);
        // Each has one long flow, and never more than ten ports that are live or have yet to rest.
        for port in 2..60 {
            for home in 0..homes {
                [1, port].into_iter().for_each(|port| _ = rig.open(subscriber(home, port)).unwrap());
            }
            rig.wait(60.0);
        }
        let blocks = BTreeSet::from_iter(
            rig.records().iter().filter(|it| it.is_flow()).map(|it| it.external().port() / 16),
        );
        assert_eq!(blocks.len() > homes as usize, takes_more, "{} blocks for {homes} homes", blocks.len());
        assert!((100..120).all(|home| rig.open(subscriber(home, 1)).is_ok()));
    }
}

/// Of 64 blocks the last 8 are the reserve, which a subscriber that has many gets none of.
#[test]
fn neighbours_give_way_to_a_greedy_subscriber_only_if_that_gets_it_a_block() {
    for (quiet_before, passes) in [(0, false), (20, true)] {
        let mut rig = Rig::new("nat.port_block = 4\nnat.first_port = 65280");
        let is_quiet = |rig: &mut Rig, home| rig.open(subscriber(home, 1)).is_ok();
        assert!((100..100 + quiet_before).all(|home| is_quiet(&mut rig, home)));
        let greedy =
            |rig: &mut Rig| (1..).take_while(|&port| rig.open(subscriber(1, port)).is_ok()).count() as u16;
        let ports = greedy(&mut rig);
        assert!((200..204).all(|home| is_quiet(&mut rig, home)));
        rig.pair.set_cuts(&[Cut::Suspected]);
        // Another that never sleeps keeps a block of the reserve too.
        for _ in 0..3 {
            rig.open(subscriber(2, 1)).unwrap();
            (1..=ports).for_each(|port| _ = rig.open(subscriber(1, port)).unwrap());
            rig.wait(150.0);
        }
        let sleepers = rig.sleepers();
        assert_eq!(rig.open(subscriber(1, 999)).is_ok(), passes);
        assert_eq!(
            (sleepers, sleepers - rig.sleepers()),
            (quiet_before as usize + 4, if passes { 6 } else { 0 })
        );
    }
}

#[test]
fn but_no_flow_that_is_owed_the_time_of_an_outage_gives_way_while_a_block_is_free() {
    let mut rig = Rig::new("nat.port_block = 16\nnat.first_port = 64512");
    let ends = Vec::from_iter((0..40).flat_map(|home| (1..=16).map(move |port| subscriber(home, port))));
    let externals = Vec::from_iter(ends.iter().map(|&it| rig.open(it).unwrap()));
    rig.pair.set_cuts(&[Cut::of_side(Side::Outside)]);
    (0..10).for_each(|_| rig.wait(60.0));
    (0..10).for_each(|home| _ = rig.open(subscriber(home, 99)).unwrap());
    rig.pair.set_cuts(&[]);
    rig.wait(10.0);
    assert_eq!(Vec::from_iter(externals.iter().map(|&it| rig.inbound(&udp(SERVER, it)).unwrap())), ends);
}

#[test]
fn no_more_sleepers_keep_their_room_for_a_rest_than_the_limit_on_resting_ports() {
    for kind in TRANSLATED {
        let mut it = Scene::new(kind, "flows.max = 200\nnat.resting_limit = 10");
        let old = (1..=200).filter(|&n| it.send(n, 1).is_ok()).count();
        it.rig.pair.set_cuts(&[Cut::Suspected]);
        [301.0, 5.0].into_iter().for_each(|seconds| it.rig.wait(seconds));
        assert_eq!(it.rig.sleepers(), old, "{kind:?}");
        let mut opens = |n| {
            it.rig.wait(0.1);
            it.send(n, 2).is_ok()
        };
        let new = (1..=200).filter(|&n| opens(n)).count();
        let resting = it.rig.records().into_iter().filter(|it| it.is_resting()).count();
        assert!(resting == 10 && new >= old - 10, "{kind:?}: {new} of {old}, and {resting} rest");
    }
}

/// Subscriber 1 has filled its only block, and so many others have a flow each. All have slept for five seconds.
fn asleep_at_a_block_limit(neighbours: u8) -> Scene {
    let mut it = Scene::new(Kind::Nat44, "nat.block_limit = 1\nnat.resting_limit = 10");
    (2..2 + neighbours).for_each(|n| _ = it.send(n, 1).unwrap());
    (1..100).for_each(|port| _ = it.send(1, port));
    it.rig.pair.set_cuts(&[Cut::Suspected]);
    [301.0, 5.0].into_iter().for_each(|seconds| it.rig.wait(seconds));
    it
}

#[test]
fn no_neighbours_sleeper_is_put_to_rest_for_a_subscriber_at_its_block_limit() {
    let mut it = asleep_at_a_block_limit(50);
    let before = it.rig.sleepers();
    let opened = (100..200).filter(|&port| it.send(1, port).is_ok()).count();
    assert_eq!(it.rig.sleepers(), before - opened);
}

#[test]
#[should_panic = "it gets no port"]
fn open_bug_sleepers_keep_no_more_ports_for_a_rest_than_the_limit_on_resting_ones() {
    let mut it = asleep_at_a_block_limit(0);
    assert!((100..200).any(|port| it.send(1, port).is_ok()), "it gets no port");
}
