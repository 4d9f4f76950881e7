//! A subscriber that is short of ports uses those of its closed connections again.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use keel_functions::DropReason::{self, PoolFull, Quota};

use crate::rig::Rig;
use crate::wire::{SERVER, Tcp, subscriber, with_port};

const FOUR_PORTS: &str = "nat.port_block = 4\n nat.block_limit = 1\n";

pub fn open(rig: &mut Rig, from: SocketAddrV4, to: SocketAddrV4) -> Result<SocketAddrV4, DropReason> {
    let external = rig.outbound(&Tcp::syn(100).between(from, to))?;
    assert_eq!(rig.inbound(&Tcp::syn(500).ack(101).between(to, external)), Ok(from));
    rig.outbound(&Tcp::at(101).ack(501).between(from, to))
}

/// All but the last acknowledgement, which is returned.
pub fn nearly_close(rig: &mut Rig, from: SocketAddrV4, to: SocketAddrV4) -> Vec<u8> {
    let external = rig.outbound(&Tcp::fin(101).ack(501).between(from, to)).unwrap();
    rig.inbound(&Tcp::fin(501).ack(102).between(to, external)).unwrap();
    Tcp::at(102).ack(502).between(from, to)
}

/// The `n`th connection of the first subscriber, each to a server of its own.
fn visit(rig: &mut Rig, n: u16) -> Result<SocketAddrV4, DropReason> {
    let (from, to) = (subscriber(1, n), with_port(SERVER, n));
    open(rig, from, to)?;
    let last = nearly_close(rig, from, to);
    rig.outbound(&last)
}

#[test]
fn any_number_of_connections_can_follow_each_other_and_none_takes_a_live_ones_port() {
    for kind in
        ["per-flow'", "endpoint-independent'", "endpoint-independent'\n nat.filtering = 'address-dependent'"]
    {
        let mut rig = Rig::new(&format!("{FOUR_PORTS} nat.mapping = '{kind}"));
        let (kept, mut used) = (open(&mut rig, subscriber(1, 999), SERVER).unwrap(), BTreeSet::new());
        for n in 1..100 {
            used.insert(visit(&mut rig, n).unwrap());
            if n % 10 == 0 {
                rig.take_over();
            }
        }
        assert_eq!((used.len(), used.contains(&kept)), (3, false));
        assert_eq!(rig.inbound(&Tcp::at(501).ack(101).between(SERVER, kept)), Ok(subscriber(1, 999)));
        (0..400).for_each(|_| rig.wait(1.0));
        assert!(rig.records().iter().all(|it| it.external() == kept), "nothing is left of them");
    }
}

#[test]
fn a_connection_that_was_reset_or_has_not_finished_keeps_its_port() {
    let mut rig = Rig::new(FOUR_PORTS);
    (1..=2).for_each(|n| rig.open_and_close(subscriber(1, n)).unwrap());
    let lasts = [3, 4].map(|n| {
        open(&mut rig, subscriber(1, n), SERVER).unwrap();
        nearly_close(&mut rig, subscriber(1, n), SERVER)
    });
    assert_eq!(visit(&mut rig, 5), Err(Quota));
    let freed = rig.outbound(&lasts[1]).unwrap();
    assert_eq!(open(&mut rig, subscriber(1, 6), SERVER), Err(Quota), "the server may be in TIME-WAIT");
    assert_eq!(visit(&mut rig, 5), Ok(freed));
}

#[test]
fn a_port_that_rests_goes_back_only_to_its_own_subscriber() {
    let mut rig = Rig::new("nat.port_block = 4\n nat.first_port = 65532");
    (1..=4).for_each(|n| _ = visit(&mut rig, n).unwrap());
    (0..250).for_each(|_| rig.wait(1.0));
    assert!(rig.records().iter().all(|it| it.is_resting()));
    assert_eq!(open(&mut rig, subscriber(2, 1), SERVER), Err(PoolFull));
    assert!(visit(&mut rig, 5).is_ok());
}

#[test]
fn closed_connections_are_found_among_many_other_flows() {
    let mut rig = Rig::new("nat.port_block = 128\n nat.block_limit = 1");
    (1..=128).for_each(|n| _ = visit(&mut rig, n).unwrap());
    (0..30_000).for_each(|n| _ = rig.open(subscriber(2 + n / 100, n as u16)).unwrap());
    for n in 129..600 {
        assert!(visit(&mut rig, n).is_ok());
        rig.wait(0.002);
    }
}

#[test]
fn no_server_sees_the_same_ends_within_a_minute_whoever_has_had_the_port_since() {
    let (mut rig, mut ports) = (Rig::new(FOUR_PORTS), 1..);
    for _ in 0..2 {
        let mut seen = BTreeSet::new();
        for server in [1, 2, 3].into_iter().cycle().take(40) {
            let (from, to) = (subscriber(1, ports.next().unwrap()), with_port(SERVER, server));
            let Ok(external) = open(&mut rig, from, to) else { continue };
            assert!(seen.insert((external, to)), "{to} sees {external} again");
            let last = nearly_close(&mut rig, from, to);
            rig.outbound(&last).unwrap();
            rig.take_over();
        }
        assert_eq!(seen.len(), 12);
        crate::forwards::wait(&mut rig, 62);
    }
    assert_eq!(rig.records().len(), 4);
}

#[test]
fn what_is_remembered_of_reused_ports_stays_within_the_subscribers_limits() {
    for (limits, most) in [("", 4 + 16), ("subscribers = { flow_limit = 4, closed_limit = 9 }", 9)] {
        let mut rig = Rig::new(&format!("{FOUR_PORTS}{limits}"));
        (1..200).for_each(|n| _ = visit(&mut rig, n).unwrap());
        assert_eq!(rig.records().len(), most, "{limits}");
    }
}

#[test]
fn nor_does_one_see_them_if_the_closed_connections_port_rests_by_then() {
    for kind in ["per-flow", "endpoint-independent"] {
        let mut rig = Rig::new(&format!("{FOUR_PORTS}nat.mapping = '{kind}'\ntimeouts.tcp_transitory_s = 5"));
        for n in 1..=4 {
            open(&mut rig, subscriber(1, n), SERVER).unwrap();
            let last = nearly_close(&mut rig, subscriber(1, n), SERVER);
            rig.outbound(&last).unwrap();
        }
        for seconds in [8, 50] {
            crate::forwards::wait(&mut rig, seconds);
            assert_eq!(open(&mut rig, subscriber(1, 5), SERVER), Err(Quota), "{kind}");
        }
        crate::forwards::wait(&mut rig, 4);
        assert_eq!(open(&mut rig, subscriber(1, 5), SERVER).is_ok(), kind == "per-flow");
    }
}

/// The first subscriber has closed connections on all the ports of three blocks but one in each, and its limit has become one block.
fn beyond_a_lowered_limit(class: &str) -> Rig {
    let limited = |limit| format!("nat.port_block = 4\nnat.block_limit = {limit}\n{class}");
    let mut rig = Rig::new(&limited(3));
    let (from, to) = (|n| subscriber(1, n), |n| with_port(SERVER, n));
    let opened = (1..).map_while(|n| open(&mut rig, from(n), to(n)).ok()).count() as u16;
    rig.end_flows(|it| it.external().port() % 4 == 0 && it.external().port() / 4 != 501);
    (0..122).for_each(|_| rig.wait(1.0));
    for n in 1..=opened {
        if rig.records().iter().any(|it| it.is_flow() && it.remote() == to(n)) {
            let last = nearly_close(&mut rig, from(n), to(n));
            rig.outbound(&last).unwrap();
        }
    }
    rig.apply(&limited(1));
    rig
}

fn held_ports(rig: &mut Rig) -> BTreeSet<SocketAddrV4> {
    rig.records().iter().filter(|it| it.holds_port()).map(|it| it.external()).collect()
}

#[test]
fn beyond_its_limit_a_subscriber_gets_the_very_port_that_was_freed_for_it() {
    let layout = "nat.pools = [{ name = 'a', addresses = ['198.18.1.0/31'] }]
        subscribers.classes = [{ name = 'a', prefixes = ['100.64.0.0/30'], pool = 'a', deterministic = [\
        { inside = '100.64.0.0/30', external = '198.18.1.0/31', first_port = 2000, ports = 4 }] }]";
    for class in ["", layout] {
        let mut rig = beyond_a_lowered_limit(class);
        let (mut seen, mut reused) = (BTreeSet::new(), 0);
        for (port, server) in (100..140).zip([101, 102, 103].into_iter().cycle()) {
            let (from, to, held) = (subscriber(1, port), with_port(SERVER, server), held_ports(&mut rig));
            let Ok(external) = open(&mut rig, from, to) else { continue };
            assert!(held.is_subset(&held_ports(&mut rig)), "a port is free that has not rested {class}");
            assert!(seen.insert((external, to)), "{to} sees {external} again {class}");
            reused += usize::from(held.contains(&external));
            let last = nearly_close(&mut rig, from, to);
            rig.outbound(&last).unwrap();
        }
        assert!(reused >= 20, "{reused} {class}");
    }
}

#[test]
#[should_panic = "it keeps more than its limit"]
fn open_bug_a_busy_subscriber_comes_down_to_a_lowered_limit() {
    let mut rig = beyond_a_lowered_limit("");
    for n in 100..300 {
        _ = visit(&mut rig, n);
        (0..5).for_each(|_| rig.wait(1.0));
    }
    assert!(held_ports(&mut rig).len() <= 4, "it keeps more than its limit");
}
