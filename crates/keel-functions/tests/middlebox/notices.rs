//! What a subscriber is told of a packet that can never pass.

use etherparse::{IpNumber, SlicedPacket, TransportSlice};
use keel_functions::DropReason::{NoFlow, Rejected, UnsupportedProtocol};
use keel_functions::{Realm, Wide};
use keel_state::Side::{self, Inside, Outside};

use crate::nat64::{embedded, v6, with_nat64};
use crate::realms::{self, with_realms};
use crate::rig::{Connection, Rig};
use crate::wire::{CLIENT, SERVER, Tcp, edit_ip, ends, udp};

const REJECT: &str = "firewall.rules = [{ action = 'reject' }]";

/// The RST's two numbers, or the ICMP error's type and code.
fn notice(rig: &mut Rig, side: Side, packet: &[u8]) -> Option<(u32, Option<u32>)> {
    let (left, dropped) = rig.outcome(side, packet);
    assert!(dropped.is_some() && left.len() <= 1);
    let (by, answer) = left.first()?;
    assert_eq!(*by, side);
    match SlicedPacket::from_ip(answer).unwrap().transport.unwrap() {
        TransportSlice::Tcp(tcp) => {
            let sum = tcp.calc_checksum_ipv4(SERVER.ip().octets(), CLIENT.ip().octets());
            assert_eq!((tcp.rst(), ends(answer), sum), (true, (SERVER, CLIENT), Ok(tcp.checksum())));
            Some((tcp.sequence_number(), tcp.ack().then(|| tcp.acknowledgment_number())))
        }
        TransportSlice::Icmpv4(icmp) => Some((icmp.type_u8().into(), Some(icmp.code_u8().into()))),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_connection_that_has_expired_is_reset_and_the_outside_is_told_nothing() {
    let Connection { mut rig, .. } = Connection::established("timeouts.tcp_s = 3");
    let (request, external) = (Tcp::at(1_000_001).ack(5_000_001).data(9), rig.records()[0].external());
    for records in [1, 0] {
        (0..if records == 1 { 5 } else { 125 }).for_each(|_| rig.wait(1.0));
        assert_eq!(rig.records().len(), records, "its port rests, and is then free");
        assert_eq!(notice(&mut rig, Inside, &request.between(CLIENT, SERVER)), Some((5_000_001, None)));
        assert_eq!(notice(&mut rig, Inside, &Tcp::rst(1).ack(1).between(CLIENT, SERVER)), None);
        assert_eq!(notice(&mut rig, Outside, &Tcp::at(5_000_001).ack(1).between(SERVER, external)), None);
        rig.take_over();
    }
}

#[test]
fn a_live_connection_is_never_reset() {
    let Connection { mut rig, .. } = Connection::established("");
    rig.take_over();
    assert_eq!(notice(&mut rig, Inside, &Tcp::at(900_000_000).ack(7).between(CLIENT, SERVER)), None);
}

#[test]
fn a_rule_that_rejects_answers_only_subscribers() {
    let mut rig = Rig::new(&format!("nat.enabled = false\n{REJECT}"));
    assert_eq!(rig.open(CLIENT), Err(Rejected));
    assert_eq!(notice(&mut rig, Inside, &Tcp::syn(7).between(CLIENT, SERVER)), Some((0, Some(8))));
    assert_eq!(notice(&mut rig, Inside, &udp(CLIENT, SERVER)), Some((3, Some(13))));
    assert_eq!(notice(&mut rig, Outside, &Tcp::syn(7).between(SERVER, CLIENT)), None);
    assert_eq!(notice(&mut rig, Outside, &udp(SERVER, CLIENT)), None);
    let mut rig = Rig::new(&REJECT.replace("reject", "drop"));
    assert_eq!(notice(&mut rig, Inside, &Tcp::syn(7).between(CLIENT, SERVER)), None);
}

#[test]
fn the_sender_of_sctp_or_udp_lite_is_told() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    for protocol in [132, 136] {
        let packet = |from, to| edit_ip(&udp(from, to), |ip| ip.protocol = IpNumber(protocol));
        assert_eq!(rig.outbound(&packet(CLIENT, SERVER)), Err(UnsupportedProtocol));
        assert_eq!(notice(&mut rig, Inside, &packet(CLIENT, SERVER)), Some((3, Some(2))));
        assert_eq!(notice(&mut rig, Outside, &packet(SERVER, external)), None);
    }
}

#[test]
fn notices_are_paced_and_can_be_muted() {
    let stray = Tcp::at(1).ack(2).between(CLIENT, SERVER);
    let mut rig = Rig::new("");
    assert_eq!(rig.outbound(&stray), Err(NoFlow));
    assert_eq!((0..1000).filter_map(|_| notice(&mut rig, Inside, &stray)).count(), 49);
    assert_eq!(notice(&mut Rig::new("path.icmp_errors = false"), Inside, &stray), None);
}

#[test]
fn a_notice_goes_back_into_its_senders_realm() {
    let stray = Tcp::at(1).ack(2).between(CLIENT, SERVER);
    let sctp = edit_ip(&udp(CLIENT, SERVER), |ip| ip.protocol = IpNumber(132));
    for realm in [Realm::Numbered(300), Realm::Softwire(*v6::CLIENT.ip())] {
        for packet in [&stray, &sctp, &udp(CLIENT, SERVER), &Tcp::syn(7).between(CLIENT, SERVER)] {
            let mut rig = Rig::<Wide>::in_layout(1, &with_realms(REJECT));
            let [plain, enveloped] =
                [None, Some(realm)].map(|it| rig.outcome(Inside, &realms::from(it, packet)).0.remove(0).1);
            let inner = &enveloped[enveloped.len() - plain.len()..];
            assert_eq!((&enveloped, &inner[16..]), (&realms::to(realm, inner), &plain[16..]));
        }
    }
}

#[test]
fn a_subscriber_of_nat64_is_reset_in_ipv6() {
    let (mut rig, far) = (Rig::<Wide>::in_layout(1, &with_nat64("")), embedded(SERVER));
    let (left, _) = rig.outcome(Inside, &v6::tcp(&Tcp::at(1).ack(2), v6::CLIENT, far));
    assert_eq!(left, [(Inside, v6::tcp(&Tcp::rst(2).window(0), far, v6::CLIENT))]);
}
