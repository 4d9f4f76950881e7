//! PCP and NAT-PMP. The messages are made and read here, by the RFCs' diagrams.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::DropReason::{NoFlow, NoPcpRequest, Rule};
use keel_functions::{Plan, Realm, Wide};
use keel_state::Side::{Inside, Outside};

use crate::forwards::{external, wait};
use crate::realms::{self, with_realms};
use crate::rig::{Rig, settings};
use crate::wire::{CLIENT, SERVER, ends, subscriber, udp, udp_with, with_port};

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
    assert_eq!(ask(&mut rig, CLIENT, &[0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0])[3], 0);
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
        (map(with_port(CLIENT, 0), 0, 99), NOT_AUTHORIZED),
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
