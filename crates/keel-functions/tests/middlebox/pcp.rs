//! PCP and NAT-PMP. The messages are made and read here, by the RFCs' diagrams.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::DropReason::{NoFlow, NoPcpRequest, Rule};
use keel_functions::{Plan, Realm, Wide};
use keel_state::Cut;
use keel_state::Side::{Inside, Outside};

use crate::forwards::{external, wait};
use crate::realms::{self, with_realms};
use crate::rig::{Connection, PASS, Rig, settings};
use crate::wire::{CLIENT, SERVER, Tcp, ends, subscriber, udp, udp_with, with_port};

pub const ON: &str = "pcp.address = '192.0.0.9'\n";
const PCP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 0, 9), 5351);
const PREFER_FAILURE: [u8; 4] = [2, 0, 0, 0];
const NOT_AUTHORIZED: u8 = 2;
const OVER_QUOTA: u8 = 10;

/// A MAP of UDP.
pub fn map(inside: SocketAddrV4, suggested: u16, lifetime_s: u32) -> Vec<u8> {
    let [own, any] = [*inside.ip(), Ipv4Addr::UNSPECIFIED].map(|it| it.to_ipv6_mapped().octets());
    let ports = [inside.port(), suggested].map(u16::to_be_bytes).concat();
    [&[2, 1, 0, 0][..], &lifetime_s.to_be_bytes(), &own, b"twelve bytes", &[17, 0, 0, 0], &ports, &any]
        .concat()
}

fn edited(mut request: Vec<u8>, at: usize, byte: u8) -> Vec<u8> {
    request[at] = byte;
    request
}

/// The answer, after which a takeover follows.
fn ask(rig: &mut Rig, from: SocketAddrV4, request: &[u8]) -> Vec<u8> {
    let (left, dropped) = rig.outcome(Inside, &udp_with(from, PCP, request));
    let [(Inside, answer)] = &left[..] else { panic!("{dropped:?}") };
    assert_eq!((ends(answer), answer[29], dropped), ((PCP, from), request[1] | 0x80, None));
    rig.take_over();
    answer[28..].to_vec()
}

fn number(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0, |sum, &byte| sum << 8 | u32::from(byte))
}

/// The external end and the lifetime, or the result code.
pub fn granted(rig: &mut Rig, request: &[u8]) -> Result<(SocketAddrV4, u32), u8> {
    let answer = ask(rig, SocketAddrV4::new(number(&request[20..24]).into(), 5350), request);
    assert_eq!(answer[24..42], request[24..42]);
    let external = SocketAddrV4::new(number(&answer[56..60]).into(), number(&answer[42..44]) as u16);
    if answer[3] == 0 { Ok((external, number(&answer[4..8]))) } else { Err(answer[3]) }
}

fn stranger(port: u16) -> SocketAddrV4 {
    with_port(SERVER, port)
}

#[test]
fn a_mapping_leads_anybody_in_until_its_lease_ends_and_its_port_then_rests() {
    let mut rig = Rig::new(&format!("{ON} pcp.max_lifetime_s = 100\n timeouts.udp_s = 30"));
    assert_eq!(granted(&mut rig, &map(CLIENT, 5000, 9999)), Ok((external(5000), 100)));
    assert_eq!(
        (rig.inbound(&udp(stranger(1), external(5000))), rig.open(CLIENT)),
        (Ok(CLIENT), Ok(external(5000)))
    );
    wait(&mut rig, 90);
    assert_eq!(granted(&mut rig, &map(CLIENT, 0, 50)), Ok((external(5000), 50)));
    wait(&mut rig, 48);
    assert_eq!(rig.inbound(&udp(stranger(2), external(5000))), Ok(CLIENT));
    wait(&mut rig, 4);
    assert_eq!(rig.inbound(&udp(stranger(3), external(5000))), Err(NoFlow));
    assert_eq!(rig.inbound(&udp(stranger(2), external(5000))), Ok(CLIENT), "a flow goes on");
    wait(&mut rig, 100);
    assert_ne!(granted(&mut rig, &map(subscriber(8, 1), 5000, 1)).unwrap().0, external(5000));
    rig.apply("");
    wait(&mut rig, 300);
    assert_eq!(rig.records(), []);
}

#[test]
fn only_its_own_client_renews_or_ends_a_mapping() {
    let mut rig = Rig::new(ON);
    let (own, _) = granted(&mut rig, &map(CLIENT, 0, 99)).unwrap();
    assert_eq!(granted(&mut rig, &edited(map(CLIENT, 0, 0), 24, 0)), Err(NOT_AUTHORIZED));
    assert_eq!(ask(&mut rig, subscriber(8, 1), &map(CLIENT, 0, 0))[3], 12);
    assert_eq!(ask(&mut rig, CLIENT, &[0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0])[3], NOT_AUTHORIZED);
    assert_eq!(rig.inbound(&udp(stranger(1), own)), Ok(CLIENT));
    assert_eq!(granted(&mut rig, &map(CLIENT, 0, 0)).map(|it| it.1), Ok(0));
    assert_eq!(rig.inbound(&udp(stranger(2), own)), Err(NoFlow));
}

#[test]
fn a_port_that_is_not_its_own_is_not_given() {
    let mut rig = Rig::new(ON);
    let others = rig.open(subscriber(8, 1)).unwrap();
    let in_use = rig.open(with_port(CLIENT, 1)).unwrap();
    for (inside, port) in [(2, 80), (3, others.port()), (4, others.port() ^ 1), (5, in_use.port())] {
        let request = map(with_port(CLIENT, inside), port, 99);
        assert_eq!(granted(&mut rig, &[&request[..], &PREFER_FAILURE].concat()), Err(11));
        assert_ne!(granted(&mut rig, &request).unwrap().0.port(), port);
    }
}

#[test]
fn a_subscriber_has_a_quota_and_the_rules_apply() {
    let mut rig = Rig::new(&format!(
        "{ON} pcp.mapping_limit = 2\n firewall.rules = [{{ action = 'drop', direction = 'in' }}]"
    ));
    let results = [1, 2, 3, 1].map(|port| granted(&mut rig, &map(with_port(CLIENT, port), 0, 99)));
    assert_eq!(results.map(|it| it.err()), [None, None, Some(OVER_QUOTA), None]);
    assert_eq!(rig.inbound(&udp(SERVER, results[0].unwrap().0)), Err(Rule));
    assert!(granted(&mut rig, &map(subscriber(8, 1), 0, 99)).is_ok());
}

#[test]
fn nat_pmp_names_the_address_maps_and_ends_all() {
    let mut rig = Rig::new(ON);
    assert_eq!(ask(&mut rig, CLIENT, &[0, 0]), [0, 128, 0, 0, 0, 0, 0, 0, 198, 18, 0, 1]);
    wait(&mut rig, 200);
    let answer = ask(&mut rig, CLIENT, &[0, 1, 0, 0, 0x13, 0x88, 0x20, 0, 0, 0, 0, 60]);
    assert_eq!((&answer[..4], &answer[8..]), (&[0, 129, 0, 0][..], &[0x13, 0x88, 0x20, 0, 0, 0, 0, 60][..]));
    assert!((200..205).contains(&number(&answer[4..8])), "the epoch goes on through takeovers");
    assert_eq!(rig.inbound(&udp(stranger(1), external(0x2000))), Ok(CLIENT));
    ask(&mut rig, CLIENT, &[0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    assert_eq!(rig.inbound(&udp(stranger(2), external(0x2000))), Err(NoFlow));
}

#[test]
fn peer_tells_a_flows_end_and_prolongs_it_within_its_timeout() {
    let mut rig = Rig::new(&format!("{ON} timeouts.udp_s = 30"));
    let remote = [&SERVER.port().to_be_bytes()[..], &[0, 0], &SERVER.ip().to_ipv6_mapped().octets()].concat();
    let peer = [edited(map(CLIENT, 0, 999), 1, 2), remote].concat();
    let (own, lifetime_s) = granted(&mut rig, &peer).unwrap();
    wait(&mut rig, 20);
    assert_eq!((granted(&mut rig, &peer), lifetime_s), (Ok((own, 30)), 30));
    wait(&mut rig, 20);
    assert_eq!([stranger(1), SERVER].map(|it| rig.inbound(&udp(it, own))), [Err(NoFlow), Ok(CLIENT)]);
    rig.apply(&format!("{ON} firewall.rules = [{{ action = 'drop' }}]"));
    assert_eq!(granted(&mut rig, &edited(peer, 41, 1)), Err(NOT_AUTHORIZED));
}

#[test]
fn a_forward_of_the_policy_is_reported_and_cannot_be_ended() {
    let forward =
        "nat.forwards = [{ protocol = 'udp', external = '198.18.0.1:53', inside = '100.64.0.7:5000' }]";
    let mut rig = Rig::new(&(ON.to_owned() + forward));
    assert_eq!(granted(&mut rig, &map(CLIENT, 0, 9)), Ok((external(53), 9)));
    assert_eq!(granted(&mut rig, &map(CLIENT, 0, 0)), Err(NOT_AUTHORIZED));
}

#[test]
fn a_mapping_ends_with_pcp_or_at_an_operators_word_and_keeps_a_retired_address_until_then() {
    let ways: [fn(&mut Rig); 2] = [|rig| drop(rig.apply("")), |rig| rig.end_flows(|it| it.is_lease())];
    for end in ways {
        let mut rig = Rig::new(ON);
        let (own, _) = granted(&mut rig, &map(CLIENT, 0, 999)).unwrap();
        end(&mut rig);
        assert_eq!(rig.inbound(&udp(SERVER, own)), Err(NoFlow));
    }
    let mut rig = Rig::new(ON);
    let before = granted(&mut rig, &map(CLIENT, 0, 999));
    rig.apply(&format!("{ON} nat.pool = ['198.18.0.2']"));
    assert_eq!(granted(&mut rig, &map(CLIENT, 0, 999)), before);
    rig.end_flows(|it| it.is_lease());
    wait(&mut rig, 10);
    assert_eq!(granted(&mut rig, &map(CLIENT, 0, 999)).map(|it| *it.0.ip()), Ok([198, 18, 0, 2].into()));
}

#[test]
fn a_mapping_keeps_to_a_layout() {
    let layout = "nat.pools = [{ name = 'a', addresses = ['198.18.8.0'] }]
        subscribers.classes = [{ name = 'a', prefixes = ['100.64.0.0/29'], pool = 'a', deterministic = [
            { inside = '100.64.0.0/29', external = '198.18.8.0', ports = 1024 } ] }]";
    let mut rig = Rig::new(&(ON.to_owned() + layout));
    for (inside, suggested) in [(1, 2000), (2, 60000), (3, 9000)] {
        let port = granted(&mut rig, &map(with_port(CLIENT, inside), suggested, 99)).unwrap().0.port();
        assert_eq!((port / 1024, port == suggested), (8, inside == 3));
    }
}

#[test]
fn what_is_wrong_or_not_supported_has_its_own_result() {
    let (mut rig, sound) = (Rig::new(ON), map(CLIENT, 0, 99));
    let cases = [
        (edited(sound.clone(), 0, 1), 1),
        (map(with_port(CLIENT, 0), 0, 99), 9),
        (sound[..40].to_vec(), 3),
        (edited(sound.clone(), 1, 9), 4),
        ([&sound[..], &[1, 0, 0, 16], &[0; 16]].concat(), 5),
        ([&sound[..], &[200, 0, 0, 4]].concat(), 6),
        (edited(sound.clone(), 36, 132), 9),
    ];
    for (request, result) in cases {
        assert_eq!(ask(&mut rig, CLIENT, &request)[3], result);
    }
    for packet in
        [udp_with(CLIENT, PCP, &edited(sound.clone(), 1, 0x81)), udp_with(CLIENT, with_port(PCP, 1), &sound)]
    {
        assert_eq!(rig.outcome(Inside, &packet), (vec![], Some(NoPcpRequest)));
    }
    assert_eq!(rig.outcome(Outside, &udp_with(SERVER, PCP, &sound)).0, []);
    assert_eq!(rig.records().len(), 1, "only the epoch");
    assert!(
        Plan::new(settings("pcp.address = '198.18.0.1'"), 1).unwrap_err().to_string().contains("pcp.address")
    );
}

#[test]
fn a_realm_is_told_that_it_may_not_map() {
    let (mut rig, realm) = (Rig::<Wide>::in_layout(1, &with_realms(ON)), Realm::Numbered(300));
    let (left, _) = rig.outcome(Inside, &realms::from(realm, &udp_with(CLIENT, PCP, &map(CLIENT, 0, 9))));
    let answer = &left[0].1[left[0].1.len() - 88..];
    assert_eq!((answer[31], &left[0].1), (NOT_AUTHORIZED, &realms::to(realm, answer)));
}

const TCP: u8 = 6;
const FULL_CONE: &str = "nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'\n";

/// A PEER of TCP, for the flow between `inside` and [`SERVER`].
fn peer(inside: SocketAddrV4, suggested: u16) -> Vec<u8> {
    let remote = [&SERVER.port().to_be_bytes()[..], &[0, 0], &SERVER.ip().to_ipv6_mapped().octets()].concat();
    [edited(edited(map(inside, suggested, 99), 1, 2), 36, TCP), remote].concat()
}

/// NAT-PMP's address for a `home`, and the epoch.
fn pmp_address(rig: &mut Rig, home: SocketAddrV4) -> (Ipv4Addr, u32) {
    let answer = ask(rig, home, &[0, 0]);
    assert_eq!(answer[3], 0);
    (number(&answer[8..12]).into(), number(&answer[4..8]))
}

/// The result, the port and the epoch of NAT-PMP's mapping of a `home`'s UDP port, for which it suggests the same.
fn pmp_map(rig: &mut Rig, home: SocketAddrV4, lifetime_s: u32) -> (u8, u16, u32) {
    let port = home.port().to_be_bytes();
    let answer = ask(rig, home, &[&[0, 1, 0, 0][..], &port, &port, &lifetime_s.to_be_bytes()].concat());
    (answer[3], number(&answer[10..12]) as u16, number(&answer[4..8]))
}

#[test]
fn peer_wakes_a_connection_that_sleeps() {
    for suggests_its_port in [false, true] {
        let mut it = Connection::established(&format!("{ON} timeouts.tcp_s = 300"));
        let own = it.flow().external();
        it.rig.pair.set_cuts(&[Cut::Suspected]);
        wait(&mut it.rig, 310);
        assert_eq!(it.state(), "asleep");
        let request = peer(CLIENT, if suggests_its_port { own.port() } else { 0 });
        assert_eq!(granted(&mut it.rig, &request), Ok((own, 99)));
        assert_eq!(it.server(Tcp::at(5_000_001).ack(1_000_001).data(5)), PASS);
        assert_eq!(it.client(Tcp::at(1_000_001).ack(5_000_006).data(5)), PASS);
    }
}

#[test]
fn the_flow_of_a_peer_has_no_connection_until_a_syn_begins_one() {
    for opener in [Inside, Outside] {
        let mut rig = Rig::new(ON);
        let (own, _) = granted(&mut rig, &peer(CLIENT, 0)).unwrap();
        let mut send = |side, segment: Tcp| match side {
            Inside => rig.outbound(&segment.between(CLIENT, SERVER)) == Ok(own),
            Outside => rig.inbound(&segment.between(SERVER, own)) == Ok(CLIENT),
        };
        for segment in [Tcp::syn(7).ack(0), Tcp::syn(7).ack(1), Tcp::at(0).ack(1), Tcp::rst(0).ack(1)] {
            assert!(!send(Outside, segment));
        }
        assert!(send(opener, Tcp::syn(70_000)) && send(opener.opposite(), Tcp::syn(900).ack(70_001)));
        assert!(send(opener, Tcp::at(70_001).ack(901).data(9)));
    }
}

#[test]
fn peer_and_map_get_the_ports_of_closed_connections() {
    let mut rig = Rig::new(&format!("{ON} nat.block_limit = 1\n nat.port_block = 4"));
    for inside in (1..=4).map(|port| with_port(CLIENT, port)) {
        let own = rig.outbound(&Tcp::syn(0).between(inside, stranger(80))).unwrap();
        for (theirs, ours) in
            [(Tcp::syn(0).ack(1), Tcp::fin(1).ack(1)), (Tcp::fin(1).ack(2), Tcp::at(2).ack(2))]
        {
            rig.inbound(&theirs.between(stranger(80), own)).unwrap();
            rig.outbound(&ours.between(inside, stranger(80))).unwrap();
        }
    }
    assert!(granted(&mut rig, &peer(CLIENT, 0)).is_ok());
    assert!(granted(&mut rig, &edited(map(with_port(CLIENT, 80), 0, 99), 36, TCP)).is_ok());
}

#[test]
fn a_former_caller_is_shut_out_with_the_mapping_and_draws_no_other() {
    let untranslated = "subscribers.classes = [{ name = 'a', prefixes = ['100.64.0.7'], translate = false }]";
    for (kind, then) in [("", ""), (FULL_CONE, ""), (FULL_CONE, &format!("{ON}{untranslated}"))] {
        let mut rig = Rig::new(&format!("{ON}{kind}"));
        let (own, _) = granted(&mut rig, &edited(map(CLIENT, 0, 99), 36, TCP)).unwrap();
        rig.inbound(&Tcp::syn(1000).between(SERVER, own)).unwrap();
        rig.outbound(&Tcp::rst(0).ack(1001).between(CLIENT, SERVER)).unwrap();
        rig.apply(&format!("{kind}{then}"));
        let before = rig.records();
        assert!(rig.inbound(&Tcp::syn(900_000).between(SERVER, own)).is_err());
        assert_eq!(rig.records(), before);
    }
}

#[test]
fn rejudging_ends_the_mappings_and_the_callers_of_those_who_may_have_none() {
    let untranslated = "subscribers.classes = [{ name = 'a', prefixes = ['100.64.0.7'], translate = false }]";
    for then in ["", &format!("{ON}{untranslated}")] {
        let mut rig = Rig::new(ON);
        let (own, _) = granted(&mut rig, &map(CLIENT, 0, 99)).unwrap();
        assert_eq!((rig.inbound(&udp(stranger(1), own)), rig.open(CLIENT)), (Ok(CLIENT), Ok(own)));
        assert_eq!(rig.rejudge(), 0);
        rig.apply(then);
        assert_eq!(rig.rejudge(), 2);
        assert_eq!([stranger(1), SERVER].map(|it| rig.inbound(&udp(it, own))), [Err(NoFlow), Ok(CLIENT)]);
    }
}

#[test]
fn a_home_is_put_on_the_address_that_nat_pmp_has_named() {
    let pool = format!("{ON} nat.pool = ['198.18.0.0/30']\n");
    let mut rig = Rig::new(&pool);
    rig.apply(&format!("{pool} nat.exclude = ['198.18.0.1']"));
    let homes = Vec::from_iter((1..=40).map(|n| subscriber(n, 5000)));
    let told = Vec::from_iter(homes.iter().map(|&home| pmp_address(&mut rig, home).0));
    wait(&mut rig, 200);
    for (at, (&home, address)) in homes.iter().zip(told).enumerate() {
        if at % 2 == 0 {
            rig.open(with_port(home, 1)).unwrap();
        }
        let (_, port, epoch_s) = pmp_map(&mut rig, home, 99);
        assert_eq!(rig.inbound(&udp(SERVER, SocketAddrV4::new(address, port))), Ok(home));
        assert!(epoch_s >= 200);
    }
}

#[test]
fn the_epoch_begins_again_for_a_client_whose_mapping_has_moved_or_was_taken_away() {
    const POOL: &str = "nat.pool = ['198.18.0.0/30']\n";
    let ways: [fn(&mut Rig, Ipv4Addr); 3] = [
        |rig, address| drop(rig.apply(&format!("{ON}{POOL} nat.exclude = ['{address}']"))),
        |rig, _| rig.end_flows(|it| it.is_lease() && it.inside() == CLIENT),
        |rig, _| {
            rig.apply(POOL);
            wait(rig, 35);
            rig.apply(&format!("{ON}{POOL}"));
        },
    ];
    for (at, change) in ways.into_iter().enumerate() {
        let (mut rig, other) = (Rig::new(&format!("{ON}{POOL}")), subscriber(8, 5000));
        let [(address, _), _] = [CLIENT, other].map(|it| pmp_address(&mut rig, it));
        assert_eq!([CLIENT, other].map(|it| pmp_map(&mut rig, it, 7000).0), [0; 2]);
        wait(&mut rig, 1205);
        assert!(pmp_map(&mut rig, CLIENT, 7000).2 >= 1205);
        change(&mut rig, address);
        assert_eq!(pmp_map(&mut rig, CLIENT, 7000).2, 0, "{at}");
        assert!(at != 1 || pmp_address(&mut rig, other).1 >= 1205, "its neighbours need not map again");
    }
}

#[test]
fn a_client_with_another_nonce_is_told_how_long_the_mapping_lasts() {
    let mut rig = Rig::new(ON);
    let (own, _) = granted(&mut rig, &map(CLIENT, 0, 120)).unwrap();
    wait(&mut rig, 20);
    let answer = ask(&mut rig, CLIENT, &edited(map(CLIENT, 0, 120), 24, 0));
    assert_eq!(answer[3], NOT_AUTHORIZED);
    assert!((99..=100).contains(&number(&answer[4..8])));
    let (result, port, _) = pmp_map(&mut rig, CLIENT, 60);
    assert_eq!((result, port, pmp_map(&mut rig, CLIENT, 0).0), (0, own.port(), NOT_AUTHORIZED));
}

#[test]
fn nat_pmp_ends_all_that_it_can_and_says_if_a_port_stays_open() {
    let forward =
        "nat.forwards = [{ protocol = 'udp', external = '198.18.0.1:53', inside = '100.64.0.7:53' }]";
    for (changes, has_pcps, result) in
        [("", false, 0), ("", true, NOT_AUTHORIZED), (forward, false, NOT_AUTHORIZED)]
    {
        let mut rig = Rig::new(&format!("{ON}{changes}"));
        assert!(!has_pcps || granted(&mut rig, &map(with_port(CLIENT, 1), 0, 99)).is_ok());
        let (_, port, _) = pmp_map(&mut rig, CLIENT, 99);
        assert_eq!(pmp_map(&mut rig, with_port(CLIENT, 0), 0).0, result);
        assert_eq!(rig.inbound(&udp(SERVER, external(port))), Err(NoFlow));
    }
}

#[test]
fn a_suggested_address_of_ipv6_is_only_a_hint() {
    let (mut rig, request) = (Rig::new(ON), edited(map(CLIENT, 5000, 99), 44, 0x20));
    assert_eq!(granted(&mut rig, &[&request[..], &PREFER_FAILURE].concat()), Err(11));
    assert_eq!(granted(&mut rig, &request), Ok((external(5000), 99)));
}

#[test]
fn a_mapping_is_renewed_and_ended_beside_a_forward_of_its_inside_port() {
    let mut rig = Rig::new(ON);
    let (own, _) = granted(&mut rig, &map(CLIENT, 0, 99)).unwrap();
    rig.apply(&format!(
        "{ON} nat.forwards = [{{ protocol = 'udp', external = '198.18.0.1:53', inside = '{CLIENT}' }}]"
    ));
    assert_eq!(granted(&mut rig, &map(CLIENT, 0, 99)), Ok((own, 99)));
    assert_eq!(granted(&mut rig, &map(CLIENT, 0, 0)).map(|it| it.1), Ok(0));
    assert_eq!([own, external(53)].map(|it| rig.inbound(&udp(SERVER, it))), [Err(NoFlow), Ok(CLIENT)]);
}

#[test]
fn a_mapping_that_must_move_stays_if_its_renewal_is_refused() {
    let pool = format!("{ON} nat.pool = ['198.18.0.0/30']\n");
    let mut rig = Rig::new(&pool);
    let (own, _) = granted(&mut rig, &map(CLIENT, 5000, 99)).unwrap();
    rig.apply(&format!("{pool} nat.exclude = ['{}']", own.ip()));
    let mut request = [&map(CLIENT, 5000, 99)[..], &PREFER_FAILURE].concat();
    request[56..60].copy_from_slice(&own.ip().octets());
    assert_eq!(granted(&mut rig, &request), Err(11));
    assert_eq!(rig.inbound(&udp(SERVER, own)), Ok(CLIENT));
}

#[test]
fn sleepers_give_way_to_map_and_peer() {
    for request in [map(CLIENT, 0, 99), edited(peer(CLIENT, 0), 36, 17)] {
        let mut rig = Rig::new(&format!("{ON} nat.block_limit = 1\n nat.port_block = 4"));
        (1..=4).for_each(|port| _ = rig.open(with_port(CLIENT, port)).unwrap());
        rig.pair.set_cuts(&[Cut::Suspected]);
        wait(&mut rig, 430);
        assert_eq!(rig.sleepers(), 4);
        assert!(granted(&mut rig, &request).is_ok());
    }
}

#[test]
fn the_flow_of_a_peer_has_a_whole_timeout_and_so_does_not_seem_silent() {
    let mut rig = Rig::new(ON);
    let (own, _) = granted(&mut rig, &edited(peer(CLIENT, 0), 36, 17)).unwrap();
    let flow = crate::rig::explain(&mut rig, Outside, &udp(SERVER, own)).flow.unwrap();
    assert!(flow.expires_in_ms > 299_000);
}

#[test]
fn nat_pmp_is_not_told_the_port_of_another_clients_mapping_on_a_former_address() {
    const POOL: &str = "nat.pool = ['198.18.0.0/30']\n";
    let mut rig = Rig::new(&format!("{ON}{POOL}"));
    let (own, _) = granted(&mut rig, &map(CLIENT, 0, 120)).unwrap();
    rig.apply(&format!("{ON}{POOL} nat.exclude = ['{}']", own.ip()));
    assert_ne!(pmp_address(&mut rig, CLIENT).0, *own.ip());
    assert_eq!(pmp_map(&mut rig, CLIENT, 60).0, NOT_AUTHORIZED);
}

#[test]
fn the_epoch_begins_again_when_a_forward_goes_that_was_granted_as_a_mapping() {
    let forward = |port| {
        format!(
            "{ON}nat.forwards = [{{ protocol = 'udp', external = '198.18.0.1:{port}', inside = '{CLIENT}' }}]"
        )
    };
    for (asked_for, next, goes_on) in [
        (CLIENT, ON.to_owned(), false),
        (CLIENT, forward(54), false),
        (CLIENT, forward(53) + "\ntimeouts.udp_s = 99", true),
        (with_port(CLIENT, 6000), ON.to_owned(), true),
    ] {
        let mut rig = Rig::new(&forward(53));
        assert_eq!(pmp_map(&mut rig, asked_for, 7000).0, 0);
        wait(&mut rig, 20);
        rig.apply(&next);
        assert_eq!(pmp_address(&mut rig, CLIENT).1 >= 20, goes_on, "{next}");
        wait(&mut rig, 5);
        assert!(pmp_address(&mut rig, CLIENT).1 >= 5);
    }
}

#[test]
#[should_panic = "new flows leave from the excluded address"]
fn open_bug_a_mapped_ports_new_flows_leave_an_excluded_address() {
    let stay = ["per-flow", "endpoint-independent"].map(|kind| {
        let settings = format!("{ON}nat.pool = ['198.18.0.0/30']\nnat.mapping = '{kind}'\n");
        let mut rig = Rig::new(&settings);
        (kind == "per-flow").then(|| granted(&mut rig, &map(CLIENT, 0, 7200)).unwrap());
        let own = rig.open(CLIENT).unwrap();
        rig.apply(&format!("{settings}nat.exclude = ['{}']", own.ip()));
        rig.outbound(&udp(CLIENT, stranger(9))).unwrap().ip() == own.ip()
    });
    assert_eq!(stay, [false; 2], "new flows leave from the excluded address");
}
