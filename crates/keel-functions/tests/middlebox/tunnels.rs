//! GRE, ESP and 6in4.

use std::net::{Ipv4Addr, SocketAddr};

use keel_functions::DropReason::{self, NoFlow, Rule, TooBig, TunnelTaken};
use keel_functions::Happening::{Assigned, Released};
use keel_functions::{Outcome, Sinks, Wide};
use keel_state::Side::{self, Inside, Outside};

use crate::block_log::deliver;
use crate::explain::explain;
use crate::fragments::{pass, pieces};
use crate::icmp_errors::error;
use crate::rig::Rig;
use crate::wire::{CLIENT, SERVER, TTL, edit_ip, subscriber, udp_with};

const GRE: u8 = 47;
const ESP: u8 = 50;
const HOME: Ipv4Addr = *CLIENT.ip();
const NEIGHBOUR: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 8);
const OFFICE: Ipv4Addr = *SERVER.ip();
const ELSEWHERE: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);
const EXTERNAL: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);

fn of_len(protocol: u8, from: Ipv4Addr, to: Ipv4Addr, len: usize) -> Vec<u8> {
    edit_ip(&udp_with(CLIENT, SERVER, &vec![7; len]), |ip| {
        (ip.protocol, ip.source, ip.destination) = (protocol.into(), from.octets(), to.octets());
    })
}

fn packet(protocol: u8, from: Ipv4Addr, to: Ipv4Addr) -> Vec<u8> {
    of_len(protocol, from, to, 20)
}

fn aged(packet: Vec<u8>) -> Vec<u8> {
    edit_ip(&packet, |ip| ip.time_to_live -= 1)
}

/// Sends GRE between the office and a `local` address, and returns what that address becomes.
fn gre(rig: &mut Rig, side: Side, local: Ipv4Addr) -> Result<Ipv4Addr, DropReason> {
    let [from, to] = if side == Inside { [local, OFFICE] } else { [OFFICE, local] };
    let (from, to) = keel_packet::ipv4::addresses(&rig.send(side, &packet(GRE, from, to))?).unwrap();
    Ok(if side == Inside { from } else { to })
}

#[test]
fn each_crosses_with_nothing_changed_but_its_address_also_after_a_takeover() {
    fn check(mut rig: Rig<impl keel_functions::Layout>) {
        for protocol in [GRE, ESP, 41] {
            assert_eq!(rig.send(Outside, &packet(protocol, OFFICE, EXTERNAL)), Err(NoFlow));
            let left = rig.send(Inside, &packet(protocol, HOME, OFFICE));
            assert_eq!(left, Ok(aged(packet(protocol, EXTERNAL, OFFICE))));
            rig.take_over();
            let came = rig.send(Outside, &packet(protocol, OFFICE, EXTERNAL));
            assert_eq!(came, Ok(aged(packet(protocol, OFFICE, HOME))));
            assert_eq!(rig.send(Outside, &packet(protocol, ELSEWHERE, EXTERNAL)), Err(NoFlow));
        }
    }
    check(Rig::new(""));
    check(Rig::new("nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'"));
    check(Rig::<Wide>::in_layout(1, ""));
}

#[test]
fn a_second_subscriber_is_refused_until_the_first_ones_tunnel_has_rested() {
    for mapping in ["per-flow", "endpoint-independent"] {
        let mut rig = Rig::new(&format!("nat.mapping = '{mapping}'"));
        assert_eq!(gre(&mut rig, Inside, HOME), Ok(EXTERNAL));
        rig.take_over();
        let before = rig.records();
        assert_eq!(gre(&mut rig, Inside, NEIGHBOUR), Err(TunnelTaken));
        assert_eq!((rig.records(), gre(&mut rig, Outside, EXTERNAL)), (before, Ok(HOME)));
        assert!(rig.send(Inside, &packet(ESP, NEIGHBOUR, OFFICE)).is_ok());
        assert!(rig.send(Inside, &packet(GRE, NEIGHBOUR, ELSEWHERE)).is_ok());
        rig.wait(301.0);
        assert_eq!(gre(&mut rig, Outside, EXTERNAL), Err(NoFlow));
        assert_eq!([NEIGHBOUR, HOME].map(|it| gre(&mut rig, Inside, it)), [Err(TunnelTaken), Ok(EXTERNAL)]);
        [301.0, 121.0].into_iter().for_each(|seconds| rig.wait(seconds));
        assert_eq!([NEIGHBOUR, HOME].map(|it| gre(&mut rig, Inside, it)), [Ok(EXTERNAL), Err(TunnelTaken)]);
        assert_eq!(gre(&mut rig, Outside, EXTERNAL), Ok(NEIGHBOUR));
    }
}

#[test]
fn a_tunnel_has_its_subscribers_address_and_keeps_a_block_in_the_log() {
    let mut rig = Rig::new("log.directory = 'unused'\n nat.pool = ['198.18.0.0/28']");
    let address = gre(&mut rig, Inside, HOME).unwrap();
    let logged = |rig: &mut Rig| {
        Vec::from_iter(
            deliver(rig, Sinks::DISK).iter().map(|it| (it.happening, it.subscriber, *it.block.ip())),
        )
    };
    assert_eq!(logged(&mut rig), [(Assigned, HOME.into(), address)]);
    assert_eq!(*rig.open(CLIENT).unwrap().ip(), address);
    for _ in 0..5 {
        rig.wait(200.0);
        assert_eq!((gre(&mut rig, Outside, address), logged(&mut rig)), (Ok(HOME), vec![]));
    }
    [301.0, 121.0].into_iter().for_each(|seconds| rig.wait(seconds));
    assert_eq!(logged(&mut rig), [(Released, HOME.into(), address)]);
    assert_eq!(rig.records(), []);
}

#[test]
fn a_tunnel_that_moves_to_another_pool_still_rests_on_its_old_address() {
    let mut rig = Rig::new("");
    gre(&mut rig, Inside, HOME).unwrap();
    rig.apply(
        "nat.pools = [{ name = 'other', addresses = ['198.18.1.1'] }]
         subscribers.classes = [{ name = 'moved', prefixes = ['100.64.0.7'], pool = 'other' }]",
    );
    assert_eq!(gre(&mut rig, Inside, HOME), Ok(EXTERNAL));
    rig.end_flows(|_| true);
    assert_eq!(gre(&mut rig, Inside, HOME), Ok(Ipv4Addr::new(198, 18, 1, 1)));
    assert_eq!(
        [gre(&mut rig, Inside, NEIGHBOUR), gre(&mut rig, Outside, EXTERNAL)],
        [Err(TunnelTaken), Err(NoFlow)]
    );
    rig.wait(121.0);
    assert_eq!(gre(&mut rig, Inside, NEIGHBOUR), Ok(EXTERNAL));
}

#[test]
fn fragments_and_errors_find_their_tunnel() {
    let mut rig = Rig::new("");
    let long = of_len(ESP, HOME, OFFICE, 3000);
    let whole = pass(&mut rig, Inside, &pieces(&long, 1000), 1500).unwrap();
    assert_eq!((&whole[12..16], &whole[20..]), (&EXTERNAL.octets()[..], &long[20..]));
    assert_eq!(rig.send(Outside, &of_len(ESP, OFFICE, EXTERNAL, 1500)), Err(TooBig));
    let about = |from, to, sender, ttl| error(sender, [3, 4], 5, &packet(ESP, from, to), ttl);
    let came = rig.send(Outside, &about(EXTERNAL, OFFICE, ELSEWHERE, TTL));
    assert_eq!(came, Ok(about(HOME, OFFICE, ELSEWHERE, TTL - 1)));
    assert_eq!(
        rig.send(Inside, &about(OFFICE, HOME, HOME, TTL)),
        Ok(about(OFFICE, EXTERNAL, EXTERNAL, TTL - 1))
    );
    assert_eq!(rig.send(Outside, &about(EXTERNAL, ELSEWHERE, ELSEWHERE, TTL)), Err(NoFlow));
}

#[test]
fn rules_name_tunnels_and_those_with_ports_pass_them_by() {
    for more in [0, 20] {
        let by_port = "{ action = 'accept', destination_ports = '0-65535' },".repeat(1 + more);
        let mut rig = Rig::new("");
        gre(&mut rig, Inside, HOME).unwrap();
        rig.apply(&format!("firewall.rules = [{by_port} {{ action = 'drop', protocol = 'GRE' }}]"));
        assert_eq!((gre(&mut rig, Inside, HOME), rig.rejudge()), (Ok(EXTERNAL), 1));
        assert_eq!(gre(&mut rig, Inside, HOME), Err(Rule));
        assert!(rig.send(Inside, &packet(ESP, HOME, OFFICE)).is_ok() && rig.open(subscriber(1, 1)).is_ok());
    }
}

#[test]
fn without_translation_only_the_inside_opens_one_unless_its_protocol_passes() {
    let mut rig = Rig::new("nat.enabled = false");
    assert_eq!(
        [Outside, Inside, Outside].map(|side| gre(&mut rig, side, HOME)),
        [Err(Rule), Ok(HOME), Ok(HOME)]
    );
    let passes = "nat.enabled = false\n firewall.pass_protocols = [47]\n";
    let mut rig = Rig::new(passes);
    assert_eq!([Outside, Inside].map(|side| gre(&mut rig, side, HOME)), [Ok(HOME); 2]);
    assert!(rig.send(Outside, &error(ELSEWHERE, [11, 0], 0, &packet(GRE, HOME, OFFICE), TTL)).is_ok());
    assert!(matches!(
        explain(&mut rig, Outside, &packet(GRE, OFFICE, HOME)).outcome,
        Outcome::Forwarded { .. }
    ));
    assert_eq!(rig.records(), []);
    rig.apply(&format!(
        "{passes} firewall.rules = [{{ action = 'drop', protocol = 'gre', direction = 'in' }}]"
    ));
    assert_eq!([Outside, Inside].map(|side| gre(&mut rig, side, HOME)), [Err(Rule), Ok(HOME)]);
}

#[test]
fn an_explanation_shows_no_port() {
    let mut rig = Rig::new("");
    let outcome = explain(&mut rig, Inside, &packet(GRE, HOME, OFFICE)).outcome;
    let due = SocketAddr::from((EXTERNAL, 0));
    assert!(matches!(outcome, Outcome::Forwarded { source, port_is_drawn: false, .. } if source == due));
}

#[test]
fn a_tunnel_is_not_kept_from_its_far_end_by_its_own_rest() {
    let pools = "nat.pools = [{ name = 'other', addresses = ['198.18.1.1'] }]\n";
    let class = "subscribers.classes = [{ name = 'moved', prefixes = ['100.64.0.7'], pool = 'other' }]";
    for is_moved in [true, false] {
        let mut rig = Rig::new("");
        gre(&mut rig, Inside, HOME).unwrap();
        let in_its_block = rig.open(CLIENT).unwrap();
        rig.end_flows(|_| true);
        if is_moved {
            rig.apply(&format!("{pools}{class}"));
            gre(&mut rig, Inside, HOME).unwrap();
            rig.end_flows(|_| true);
            rig.apply(pools);
        } else {
            rig.apply(&format!(
                "nat.forwards = [{{ protocol = 'tcp', external = '{in_its_block}', inside = '{CLIENT}' }}]"
            ));
        }
        assert_eq!([NEIGHBOUR, HOME].map(|it| gre(&mut rig, Inside, it)), [Err(TunnelTaken), Ok(EXTERNAL)]);
        rig.take_over();
        rig.wait(121.0);
        assert_eq!(
            [gre(&mut rig, Inside, NEIGHBOUR), gre(&mut rig, Outside, EXTERNAL)],
            [Err(TunnelTaken), Ok(HOME)]
        );
        assert_eq!(rig.records().len(), 1);
    }
}

#[test]
fn a_tunnel_to_its_own_external_address_is_refused() {
    let mut rig = Rig::new("");
    assert_eq!(rig.outcome(Inside, &packet(GRE, HOME, EXTERNAL)).1, Some(TunnelTaken));
    assert_eq!(rig.records(), []);
}

#[test]
fn one_that_was_opened_while_a_partition_is_suspected_keeps_a_neighbour_out_until_it_is_ended() {
    let mut rig = Rig::new("");
    rig.pair.set_cuts(&[keel_state::Cut::Suspected]);
    assert_eq!([HOME, NEIGHBOUR].map(|it| gre(&mut rig, Inside, it)), [Ok(EXTERNAL), Err(TunnelTaken)]);
    (0..2).for_each(|_| rig.wait(1000.0));
    assert_eq!(gre(&mut rig, Inside, NEIGHBOUR), Err(TunnelTaken));
    rig.end_flows(|_| true);
    rig.wait(122.0);
    assert_eq!(gre(&mut rig, Inside, NEIGHBOUR), Ok(EXTERNAL));
}

/// Its subscriber may have been sending to the other side all along.
#[test]
fn one_outlasts_a_partition_however_late_a_neighbour_asks_for_its_far_end() {
    use keel_state::Cut;
    // The timeout is 300 s, and the rest 120 s.
    for neighbour_calls_at in [410, 430, 2000] {
        let mut rig = Rig::new("");
        assert_eq!(gre(&mut rig, Inside, HOME), Ok(EXTERNAL));
        rig.pair.set_cuts(&[Cut::Suspected]);
        (0..neighbour_calls_at).for_each(|_| rig.wait(1.0));
        assert_eq!(gre(&mut rig, Inside, NEIGHBOUR), Err(TunnelTaken));
        rig.wait(1000.0);
        rig.pair.end_partition(std::time::Duration::from_secs(neighbour_calls_at + 1000));
        rig.wait(10.0);
        assert_eq!(gre(&mut rig, Outside, EXTERNAL), Ok(HOME));
        assert_eq!(rig.records().len(), 1);
    }
}

#[test]
fn one_that_has_slept_through_its_rest_does_not_rest_again_when_the_nodes_return() {
    use keel_state::Cut;
    let mut rig = Rig::new("");
    assert_eq!(gre(&mut rig, Inside, HOME), Ok(EXTERNAL));
    rig.pair.set_cuts(&[Cut::Suspected]);
    (0..100).for_each(|_| rig.wait(10.0));
    rig.pair.set_cuts(&[]);
    (0..33).for_each(|_| rig.wait(10.0));
    assert_eq!(gre(&mut rig, Inside, NEIGHBOUR), Ok(EXTERNAL));
}
