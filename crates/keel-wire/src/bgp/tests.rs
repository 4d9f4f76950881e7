//! A session against a router that is written out in bytes. The lab has real ones.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use ipnet::IpNet;
use keel_state::Time;

use super::session::Session;
use super::{Peering, Speaker, State, is_segment};
use crate::discovery::Ends;

const OWN: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 2);
const PEERING: Peering = Peering {
    ends: Ends::V4 { own: OWN, router: Ipv4Addr::new(10, 0, 0, 1) },
    id: OWN,
    own_asn: 4_200_000_000,
    router_asn: 65_000,
};
/// From AS 65000, with a hold time of 9 s.
const OPEN: &str = "01 04 fde8 0009 0a000001 08 0206 4104 0000fde8";
const KEEPALIVE: &str = "04";
const ATTRIBUTES: &str = "0014 40010100 400206 0201fa56ea00 4003040a000002";

/// Messages from their types and bodies in hexadecimal.
fn messages(all: &[&str]) -> Vec<u8> {
    let message = |text: &&str| {
        let digits = text.replace(' ', "");
        let bytes =
            (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap());
        [0xff; 16].into_iter().chain((18 + bytes.len() as u16).to_be_bytes()).chain(bytes).collect::<Vec<_>>()
    };
    all.iter().flat_map(message).collect()
}

fn at(seconds: u64) -> Time {
    Time::default() + Duration::from_secs(seconds)
}

fn routes(all: &[&str]) -> BTreeSet<IpNet> {
    all.iter().map(|it| it.parse().unwrap()).collect()
}

fn opened() -> Session {
    let mut session = Session::new(at(0), PEERING);
    let expected = messages(&["01 04 5ba0 001e 0a000002 10 020e 010400010001 0200 4104fa56ea00"]);
    assert_eq!(std::mem::take(&mut session.output), expected);
    session
}

fn established() -> Session {
    let mut session = opened();
    assert_eq!(answer(&mut session, 0, &[OPEN, KEEPALIVE], None), messages(&[KEEPALIVE, "02 0000 0000"]));
    session
}

/// The input comes a byte at a time.
fn answer(session: &mut Session, time: u64, input: &[&str], routes: Option<&BTreeSet<IpNet>>) -> Vec<u8> {
    let mut output = Vec::new();
    for byte in messages(input).into_iter().map(Some).chain([None]) {
        session.input.extend(byte);
        session.run(at(time), routes).unwrap();
        output.append(&mut session.output);
    }
    output
}

#[test]
fn routes_follow_bfd_and_the_pool() {
    let (mut session, whole, half) = (established(), routes(&["198.18.0.0/24"]), routes(&["198.18.0.0/25"]));
    let [announce_whole, announce_half] =
        ["18c61200", "19c6120000"].map(|it| format!("02 0000 {ATTRIBUTES} {it}"));
    assert_eq!(answer(&mut session, 0, &[], Some(&whole)), messages(&[&announce_whole]));
    assert_eq!(answer(&mut session, 0, &[], Some(&whole)), messages(&[]));
    assert_eq!(answer(&mut session, 0, &["05 00010001"], Some(&whole)), messages(&[&announce_whole]));
    session.note_new_routes();
    assert_eq!(
        answer(&mut session, 0, &[], Some(&half)),
        messages(&[&announce_half, "02 0004 18c61200 0000"])
    );
    assert_eq!(answer(&mut session, 0, &[], None), messages(&["02 0005 19c6120000 0000"]));
}

#[test]
fn keepalives_go_by_the_shorter_hold_time() {
    let mut session = established();
    assert_eq!(answer(&mut session, 2, &[KEEPALIVE], None), messages(&[]));
    assert_eq!(answer(&mut session, 3, &[], None), messages(&[KEEPALIVE]));
    assert_eq!(answer(&mut session, 11, &[], None), messages(&[KEEPALIVE]));
    assert!(session.run(at(12), None).unwrap_err().contains("stopped answering"));
    assert_eq!(session.output, messages(&["03 0400"]));
}

#[test]
fn a_router_that_does_not_fit_is_told_so_and_named() {
    for (input, notification, words) in [
        (&OPEN.replace("0000fde8", "0000fde9")[..], "03 0202", "it is in AS 65001, and its `asn` is 65000"),
        (&OPEN.replace("0009", "0002"), "03 0206", "under 3 s"),
        ("01 04 fde8 0009 0a000001 00", "03 0207", "four-byte"),
        ("01 04 fde8 0009 0a000001 0e 020c 010400020001 41040000fde8", "03 0207", "family"),
        ("01 04 fde8 0009 0a000001 03 020941", "03 0200", "malformed"),
        (KEEPALIVE, "03 0500", "out of turn"),
        ("09", "03 0103", "malformed"),
    ] {
        let mut session = opened();
        session.input = messages(&[input]);
        let error = session.run(at(0), None).unwrap_err();
        assert!(error.contains(words), "{error}");
        assert_eq!(session.output, messages(&[notification]), "{error}");
    }
}

#[test]
fn a_router_that_does_not_read_costs_no_memory() {
    let mut session = established();
    let many = BTreeSet::from_iter(
        (0..1000).map(|host| IpNet::new(Ipv4Addr::from_bits(2 * host).into(), 32).unwrap()),
    );
    let mut lengths = BTreeSet::new();
    for round in 0..100 {
        session.input = messages(&["05 00010001"]);
        session.run(at(round), Some(&many).filter(|_| round % 2 == 0)).unwrap();
        lengths.insert(session.output.len());
    }
    assert_eq!(lengths, BTreeSet::from([5 * 43 + 1000 * 5]));
}

#[test]
fn no_damage_to_a_stream_panics() {
    let whole = messages(&[OPEN, KEEPALIVE, "05 00010001", "03 0602"]);
    for (place, byte) in (0..whole.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let mut session = opened();
        session.input.clone_from(&whole);
        session.input[place] = byte;
        assert!(
            session.run(at(0), None).and_then(|()| session.run(at(99), None)).is_err()
                || session.is_established()
        );
    }
}

#[test]
fn a_silent_router_is_called_again_and_again_with_a_ttl_of_255() {
    let mut speaker = Speaker::new(PEERING);
    let packets = Vec::from_iter((0..60).flat_map(|second| speaker.run(at(second), true, false)));
    assert!(packets.len() >= 30 && packets.iter().all(|it| it[8] == 255 && it[22..24] == [0, 179]));
    assert_eq!(speaker.trouble(), Some("it does not answer with a TTL of 255"));
    let mut reply = packets[0].clone();
    reply[20..22].copy_from_slice(&[0, 179]);
    assert!(is_segment(&reply) && (0..22).all(|len| !is_segment(&reply[..len])));
    reply[8] = 254;
    assert!(!is_segment(&reply));
}

#[test]
fn an_open_with_extended_lengths_is_taken() {
    let mut session = opened();
    answer(&mut session, 0, &["01 04 fde8 0009 0a000001 ff ff 0009 020006 4104 0000fde8", KEEPALIVE], None);
    assert!(session.is_established());
}

#[test]
fn a_router_that_is_slow_to_start_bfd_is_waited_for_longer_and_longer() {
    let (mut speaker, mut now) = (Speaker::new(PEERING), 0);
    speaker.state = State::Connected(established());
    // It returns how many sessions were given up first.
    let mut start_bfd_after = |seconds: u64| {
        let is_in_time = |_: &u32| {
            let began = now;
            (0..=seconds).all(|second| {
                now = began + second;
                speaker.await_bfd(at(now), true, second == seconds).is_ok()
            })
        };
        (0..10).find(is_in_time)
    };
    assert_eq!([12, 12, 1, 6].map(&mut start_bfd_after), [2, 0, 0, 1].map(Some));
}
