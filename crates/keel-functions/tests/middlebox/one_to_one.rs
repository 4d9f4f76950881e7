//! 1:1 NAT, and ranges of forwarded ports.

use std::net::SocketAddrV4;

use etherparse::IpNumber;
use keel_functions::DropReason::{InboundShare, NoFlow, PoolFull, Rule, TunnelTaken};
use keel_functions::Happening::{Assigned, Released};
use keel_functions::Plan;
use keel_state::Side::{Inside, Outside};

use crate::deterministic::{is_wholly_logged, logged};
use crate::forwards::{external, wait};
use crate::icmp_errors::error;
use crate::rig::{Rig, settings};
use crate::wire::{CLIENT, SERVER, TTL, Tcp, edit_ip, ping, pong, subscriber, udp, with_port};

const POOL: &str = "log.directory = 'unused'\n nat.pool = ['198.18.0.1', '198.18.0.2']\n";
const RANGE: &str =
    "{ protocol = 'udp', external = '198.18.0.1:1000', inside = '100.64.0.7:5000', ports = 100 }";

fn given_to(subscriber: &str) -> String {
    format!("{POOL} nat.one_to_one = [{{ external = '198.18.0.1', inside = '{subscriber}' }}]\n")
}

fn aged(packet: &[u8]) -> Vec<u8> {
    edit_ip(packet, |ip| ip.time_to_live -= 1)
}

fn gre(from: SocketAddrV4, to: SocketAddrV4) -> Vec<u8> {
    edit_ip(&udp(SERVER, SERVER), |ip| {
        (ip.protocol, ip.source, ip.destination) = (IpNumber(47), from.ip().octets(), to.ip().octets())
    })
}

#[test]
fn every_port_and_protocol_passes_both_ways_with_one_event() {
    let mut rig = Rig::new(&given_to("100.64.0.7"));
    rig.tend_runs();
    for port in [1, 80, 1024, 5000, 65535] {
        let (own, other) = (with_port(CLIENT, port), with_port(SERVER, 7));
        assert_eq!(rig.inbound(&Tcp::syn(1).between(SERVER, external(port))), Ok(own));
        assert_eq!(rig.open(own), Ok(external(port)));
        assert_eq!(rig.outbound(&ping(own, SERVER)), Ok(external(port)));
        rig.take_over();
        assert_eq!(rig.outbound(&Tcp::syn(9).ack(2).between(own, SERVER)), Ok(external(port)));
        assert_eq!(rig.inbound(&udp(other, external(port))), Ok(own));
        assert_eq!(rig.inbound(&pong(SERVER, external(port))), Ok(own));
    }
    assert_eq!(rig.send(Outside, &ping(SERVER, external(0))), Ok(aged(&ping(SERVER, CLIENT))));
    let left = rig.send(Inside, &pong(CLIENT, SERVER)).unwrap();
    assert_eq!(left, aged(&pong(external(0), SERVER)));
    let about = |packet: &[u8], ttl| error([10, 0, 0, 1].into(), [11, 0], 0, packet, ttl);
    assert_eq!(rig.send(Outside, &about(&left, TTL)), Ok(about(&aged(&pong(CLIENT, SERVER)), TTL - 1)));
    assert_eq!(rig.send(Outside, &gre(SERVER, external(0))), Ok(aged(&gre(SERVER, CLIENT))));
    assert_eq!(rig.send(Inside, &gre(CLIENT, SERVER)), Ok(aged(&gre(external(0), SERVER))));
    assert!((0..50).all(|n| rig.open(subscriber(100 + n, 1)).unwrap().ip() != external(0).ip()));
    let events = logged(&mut rig);
    assert_eq!(Vec::from_iter(events.into_iter().filter(|it| it.1 == 7)), [(Assigned, 7, 0, Some(1))]);
    assert!(is_wholly_logged(&rig));

    rig.apply(POOL);
    for _ in 0..7600 / 5 {
        rig.tend_runs();
        logged(&mut rig);
        rig.wait(5.0);
    }
    assert_eq!(rig.records(), []);
}

#[test]
fn the_rules_still_apply() {
    let rules = "firewall.rules = [{ action = 'drop', destination_ports = 23 }]";
    let mut rig = Rig::new(&(given_to("100.64.0.7") + rules));
    assert_eq!(rig.inbound(&udp(SERVER, external(23))), Err(Rule));
    assert_eq!(rig.outbound(&udp(CLIENT, with_port(SERVER, 23))), Err(Rule));
    assert_eq!(rig.records(), []);
}

#[test]
fn an_address_changes_hands_port_by_port_as_each_has_rested() {
    let (mut rig, next) = (Rig::new(&given_to("100.64.0.7")), subscriber(8, 5000));
    rig.tend_runs();
    rig.open(CLIENT).unwrap();
    rig.send(Inside, &gre(CLIENT, SERVER)).unwrap();
    logged(&mut rig);
    rig.apply(&given_to("100.64.0.8"));
    assert_eq!(rig.open(with_port(next, 80)), Ok(external(80)));
    let ending = [(Assigned, 7, 4992, None), (Assigned, 7, 0, None), (Released, 7, 0, Some(1))];
    assert_eq!(logged(&mut rig), [&ending[..], &[(Assigned, 8, 80, None)]].concat());
    assert_eq!(rig.inbound(&udp(SERVER, external(5000))), Ok(CLIENT));
    rig.end_flows(|it| it.inside().ip() == CLIENT.ip());
    wait(&mut rig, 100);
    assert_eq!(rig.open(next), Err(PoolFull));
    assert!(matches!(rig.send(Inside, &gre(next, SERVER)), Err(PoolFull | TunnelTaken)));
    assert_eq!(rig.inbound(&udp(SERVER, external(5000))), Err(NoFlow));
    wait(&mut rig, 30);
    assert_eq!(rig.inbound(&udp(SERVER, external(5000))), Ok(next));
    rig.tend_runs();
    assert!(logged(&mut rig).contains(&(Assigned, 8, 0, Some(1))) && is_wholly_logged(&rig));
}

#[test]
fn a_scan_takes_no_more_than_the_outsides_share_of_the_table() {
    let mut rig = Rig::new(&(given_to("100.64.0.7") + "flows.max = 2000"));
    rig.tend_runs();
    let fates = Vec::from_iter((1..2000).map(|port| rig.inbound(&udp(SERVER, external(port)))));
    assert!(fates[0].is_ok() && fates[1998] == Err(InboundShare));
    assert!(rig.records().len() <= 510, "{}", rig.records().len());
}

#[test]
fn a_range_is_forwarded_port_for_port_and_keeps_no_record_for_an_idle_one() {
    let mut rig = Rig::new(&format!("{POOL} nat.forwards = [{RANGE}]"));
    for skipped in [0, 23, 24, 99] {
        assert_eq!(
            rig.inbound(&udp(SERVER, external(1000 + skipped))),
            Ok(with_port(CLIENT, 5000 + skipped))
        );
        rig.take_over();
    }
    assert_eq!(rig.open(with_port(CLIENT, 5050)), Ok(external(1050)));
    let events = Vec::from_iter(logged(&mut rig).iter().map(|it| (it.1, it.2)));
    assert_eq!(events, [(7, 1000), (7, 1023), (7, 1024), (7, 1088)]);
    for packet in
        [udp(SERVER, external(999)), udp(SERVER, external(1100)), Tcp::syn(1).between(SERVER, external(1000))]
    {
        assert_eq!(rig.inbound(&packet), Err(NoFlow));
    }
    assert!((1..2000).all(|port| rig.open(with_port(CLIENT, port)).unwrap().port() >= 1152));
    for _ in 0..450 {
        rig.wait(1.0);
        logged(&mut rig);
    }
    assert!(rig.records().iter().all(|it| it.counts_identifications()));
}

#[test]
fn what_cannot_work_is_refused() {
    let forwards =
        |second: &str| format!("{POOL} nat.forwards = [{RANGE}, {{ protocol = 'udp', {second} }}]");
    let twice = |entry| {
        given_to("100.64.0.7")
            .replace("}]", &format!("}}, {{ {entry} }}]"))
            .replace("'198.18.0.2']", "'198.18.0.2/31']")
    };
    for (changes, words) in [
        (given_to("100.64.0.6/31"), "`inside` has 2"),
        (given_to("10.0.0.1"), "not in `subscribers.prefixes`"),
        (given_to("100.64.0.7").replace("external = '198.18.0.1'", "external = '198.18.0.9'"), "in no pool"),
        (given_to("100.64.0.7") + "nat.exclude = ['198.18.0.1']", "is excluded"),
        (given_to("100.64.0.7") + &format!("nat.forwards = [{RANGE}]"), "ports already"),
        (twice("external = '198.18.0.1', inside = '100.64.0.8'"), "198.18.0.1 twice"),
        (twice("external = '198.18.0.2', inside = '100.64.0.7'"), "100.64.0.7"),
        (forwards("external = '198.18.0.1:1099', inside = '100.64.0.7:9'"), "choose another port"),
        (
            forwards("external = '198.18.0.1:900', inside = '100.64.0.7:9', ports = 101"),
            "choose another port",
        ),
        (forwards("external = '198.18.0.1:1100', inside = '100.64.0.8:9'"), "1088-1151 go to one subscriber"),
        (forwards("external = '198.18.0.1:80', inside = '100.64.0.7:5099'"), "shares its inside ports"),
        (forwards("external = '198.18.0.1:65000', inside = '100.64.0.7:9', ports = 537"), "lower it to 536"),
    ] {
        let error = Plan::new(settings(&changes), 1).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_flood_moves_nobody_off_an_address_that_is_fixed() {
    let fixed = "nat.pool = ['198.18.0.0/29']
        nat.one_to_one = [{ external = '198.18.0.1', inside = '100.64.9.1' }]
        nat.pools = [{ name = 'a', addresses = ['198.18.8.0/30'] }]
        subscribers.classes = [{ name = 'a', prefixes = ['100.64.0.0/29'], pool = 'a', deterministic = [
            { inside = '100.64.0.0/29', external = '198.18.8.0/30' } ] }]";
    let plan = Plan::new(settings(fixed), 1).unwrap();
    for (address, may) in [([198, 18, 0, 1], false), ([198, 18, 8, 1], false), ([198, 18, 0, 2], true)] {
        let address = address.into();
        assert_eq!(
            [plan.check_may_avoid(address, &[]).is_ok(), plan.needed_among(&[address]).is_empty()],
            [may; 2]
        );
    }
}

#[test]
fn an_address_that_the_policy_comes_to_need_leaves_the_others_avoided() {
    let [first, second, third, last] = [0, 1, 2, 3].map(|it| std::net::Ipv4Addr::new(198, 18, 0, it));
    let forward =
        "nat.forwards = [{ protocol = 'udp', external = '198.18.0.0:80', inside = '100.64.0.9:80' }]";
    for (change, needed, left) in [
        (forward, first, vec![first, last]),
        ("nat.one_to_one = [{ external = '198.18.0.1', inside = '100.64.0.9' }]", second, vec![last]),
        ("nat.exclude = ['198.18.0.3']", third, vec![third]),
    ] {
        let plan = Plan::new(settings(&format!("nat.pool = ['198.18.0.0/30']\n{change}")), 1).unwrap();
        let avoided = [first, second, third];
        assert_eq!(Vec::from_iter(plan.needed_among(&avoided).iter().map(|it| it.0)), [needed]);
        assert_eq!(plan.avoiding(&avoided).unwrap().addresses_for(*CLIENT.ip()), left);
    }
}

#[test]
fn the_blocks_that_callers_fill_in_a_range_are_not_of_its_subscribers_limit() {
    let range = "nat.block_limit = 2
        nat.forwards = [{ protocol = 'udp', external = '198.18.0.1:50000', inside = '100.64.0.7:50000', ports = 500 }]\n";
    let layout = "nat.pools = [{ name = 'a', addresses = ['198.18.8.0'] }]
        subscribers.classes = [{ name = 'a', prefixes = ['100.64.0.0/29'], pool = 'a', block_limit = 2, deterministic = [
            { inside = '100.64.0.0/29', external = '198.18.8.0', ports = 64 } ] }]";
    let laid_out = range.replace("198.18.0.1", "198.18.8.0") + layout;
    for (changes, address, own) in [(range, "198.18.0.1", 128), (&laid_out, "198.18.8.0", 192)] {
        let mut rig = Rig::new(changes);
        for port in 50000..50500 {
            rig.inbound(&udp(SERVER, format!("{address}:{port}").parse().unwrap())).unwrap();
        }
        assert_eq!((1..300).filter(|&port| rig.open(with_port(CLIENT, port)).is_ok()).count(), own);
    }
}

#[test]
fn the_blocks_that_are_kept_for_a_range_are_not_free_for_others() {
    let mut rig = Rig::new(
        "nat.pool = ['198.18.0.0/31']
        nat.forwards = [{ protocol = 'udp', external = '198.18.0.1:2048', inside = '100.64.0.7:2048', ports = 63488 }]",
    );
    assert_eq!((10..600).filter(|&n| rig.open(subscriber(n, 1)).is_err()).count(), 0);
    let (owner, shard) = (rig.pair.owner(), keel_state::ShardId(0));
    let usage = owner.store(shard).unwrap().derived().usage(owner.function().plan(), shard);
    assert_eq!(usage.blocks_taken, 590 + 992);
}

#[test]
fn an_excluded_address_may_be_blackholed() {
    let mut rig = Rig::new(POOL);
    let plan = rig.apply(&format!("{POOL} nat.exclude = ['198.18.0.1']"));
    let address = [198, 18, 0, 1].into();
    assert_eq!((plan.check_may_avoid(address, &[]), plan.needed_among(&[address])), (Ok(()), vec![]));
}

#[test]
fn a_flood_at_a_pools_address_that_has_no_shard_is_counted_and_may_be_blackholed() {
    let small = "nat.pools = [{ name = 'small', addresses = ['198.18.4.0/31'] }]
        subscribers.classes = [{ name = 'small', prefixes = ['100.64.0.9'], pool = 'small' }]";
    let file = format!("{POOL} nat.exclude = ['198.18.0.1']\n{small}");
    let (mut rig, plan) = (Rig::sharded(1, &file), Plan::new(settings(&file), 1).unwrap());
    rig.pair.functions_mut().for_each(|it| it.remember_drops());
    for (address, is_ours) in [([198, 18, 0, 1], true), ([198, 18, 4, 1], true), ([198, 18, 9, 9], false)] {
        let packet = udp(SERVER, SocketAddrV4::new(address.into(), 5000));
        (0..1000).for_each(|_| assert!(rig.inbound(&packet).is_err()));
        let counted = rig.pair.owner_mut().function_mut().take_drop_counts().by_address;
        assert_eq!(counted.iter().any(|it| it.0 == address.into()), is_ours, "{address:?}");
        assert_eq!(plan.check_may_avoid(address.into(), &[]).is_ok(), is_ours, "{address:?}");
    }
}

#[test]
fn a_tunnel_that_has_moved_gets_no_second_flow_when_its_former_address_becomes_its_own() {
    let (mut rig, former) = (Rig::new(&format!("{POOL} nat.exclude = ['198.18.0.2']")), external(0));
    rig.send(Inside, &gre(CLIENT, SERVER)).unwrap();
    rig.apply(&format!("{POOL} nat.exclude = ['198.18.0.1']"));
    rig.end_flows(|_| true);
    rig.send(Inside, &gre(CLIENT, SERVER)).unwrap();
    rig.apply(&given_to("100.64.0.7"));
    assert_eq!(rig.send(Outside, &gre(SERVER, former)), Err(NoFlow));

    // Both of its records then rest, and the caller takes the keys of both.
    rig.end_flows(|_| true);
    assert_eq!(rig.send(Outside, &gre(SERVER, former)), Ok(aged(&gre(SERVER, CLIENT))));
    assert_eq!(rig.send(Inside, &gre(CLIENT, SERVER)), Ok(aged(&gre(former, SERVER))));
    rig.end_flows(|_| true);
    assert_eq!(rig.live_flows(), 0);
}

/// As the manual has it.
#[test]
fn an_address_that_is_excluded_and_cleared_first_is_soon_all_its_new_owners() {
    let mut rig = Rig::new(&format!("{POOL} nat.exclude = ['198.18.0.2']"));
    let had = rig.open(subscriber(8, 5000)).unwrap();
    rig.apply(&format!("{POOL} nat.exclude = ['198.18.0.1']"));
    rig.end_flows(|_| true);
    assert_ne!(rig.open(subscriber(8, 5000)).unwrap().ip(), had.ip());
    rig.apply(&given_to("100.64.0.7"));
    for _ in 0..125 {
        rig.wait(1.0);
        rig.open(subscriber(8, 5000)).unwrap();
        logged(&mut rig);
    }
    rig.tend_runs();
    assert_eq!(rig.open(with_port(CLIENT, had.port())), Ok(had));
}

#[test]
fn a_range_and_a_whole_address_know_when_a_port_of_theirs_is_taken() {
    let taken = |rig: &Rig| {
        let (owner, plan) = (rig.pair.owner(), rig.pair.owner().function().plan());
        let of_range = |(shard, range)| owner.store(shard)?.derived().taken_port_of(plan, &range, &mut 0);
        plan.ranges().find_map(of_range).map(|it| it.external)
    };
    let pool = "nat.pool = ['198.18.0.1', '198.18.0.2']\n";
    for (user, is_whole) in [CLIENT, subscriber(8, 1)].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::new(pool);
        let used = rig.open(user).unwrap();
        let (address, first) = (used.ip(), with_port(used, used.port() - 100));
        rig.apply(&match is_whole {
            true => format!("{pool} nat.one_to_one = [{{ external = '{address}', inside = '100.64.0.7' }}]"),
            false => format!("{pool} nat.forwards = [{{ protocol = 'udp', external = '{first}', inside = '100.64.0.7:9', ports = 101 }}]"),
        });
        let port = taken(&rig).unwrap();
        assert_eq!(
            (port.port() / 64, rig.inbound(&udp(with_port(SERVER, 1), port))),
            (used.port() / 64, Err(NoFlow))
        );
        rig.end_flows(|_| true);
        wait(&mut rig, 125);
        assert!(rig.inbound(&udp(SERVER, port)).is_ok());
        assert_eq!(taken(&rig), None);
    }
}
