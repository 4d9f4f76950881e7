//! What may leave in return for one packet: that packet, translated and perhaps in fragments, or an ICMP error about it.

use std::net::SocketAddrV4;

use keel_functions::{Flow, Protocol};
use keel_packet::fragment::{self, Fragment};
use keel_packet::icmp_error::IcmpError;
use keel_packet::{Headers, Refusal, ipv4};
use keel_state::Side;

const ICMP: u8 = Protocol::Icmp as u8;
const TCP: u8 = Protocol::Tcp as u8;
const UDP: u8 = Protocol::Udp as u8;
const ICMP_HEADER: usize = 8;
/// Nothing is rewritten further into a payload than this: an error, the header that it quotes, and a TCP header.
const HEADERS: usize = ICMP_HEADER + 60 + 60;
const LONGEST_ERROR: usize = 576;

pub fn header_len(packet: &[u8]) -> usize {
    packet.first().map_or(0, |first| usize::from(first & 0xf) * 4).max(20)
}

pub fn is_fragment(packet: &[u8]) -> bool {
    Headers::parse(packet) == Err(Refusal::Fragment)
}

/// The packet that these make up in this order, with none missing and none to spare.
pub fn join(pieces: &[&[u8]]) -> Option<Vec<u8>> {
    let pieces: Vec<_> = pieces.iter().map(|piece| Fragment::parse(piece).ok()).collect::<Option<_>>()?;
    let (first, mut payload) = (pieces.first()?, Vec::new());
    for (number, piece) in pieces.iter().enumerate() {
        if (piece.identity, piece.offset, piece.is_last)
            != (first.identity, payload.len(), number + 1 == pieces.len())
        {
            return None;
        }
        payload.extend(piece.payload);
    }
    let mut whole = [first.header, &payload].concat();
    fragment::make_whole(&mut whole, first.marks).ok().map(|()| whole)
}

/// The ends of a sound packet. Those of an error are the ends of an answer to the packet that it quotes.
pub fn ends(packet: &[u8]) -> Option<[SocketAddrV4; 2]> {
    match Headers::parse(packet) {
        Ok(headers) => {
            assert!(headers.protocol() != Protocol::Tcp || headers.tcp_checksum_is_valid(packet));
            Some([headers.source, headers.destination])
        }
        Err(Refusal::IcmpError) => {
            let error = IcmpError::parse(packet).expect("a bad error passed");
            Some([error.quoted_destination, error.quoted_source])
        }
        Err(Refusal::Protocol) => None,
        Err(refusal) => panic!("a bad packet passed: {refusal:?}"),
    }
}

/// `sides` are those that it came in by: two, if it took a hairpin.
pub fn check_forwarded(came: &[u8], left: &[u8], sides: &[Side], records: &[Flow]) {
    assert_eq!(ipv4::ttl(left).map(|ttl| usize::from(ttl) + sides.len()), ipv4::ttl(came).map(usize::from));
    assert_ne!(ipv4::ttl(left), Some(0));
    check_contents(came, left);
    let Some(before) = ends(came) else {
        assert_eq!((ends(left), ipv4::addresses(left)), (None, ipv4::addresses(came)));
        return;
    };
    // The rigs' `firewall.pass_protocols` needs no flow, where nothing is translated.
    let protocol = IcmpError::parse(came).map(|error| error.protocol as u8).ok().or(ipv4::protocol(came));
    if protocol == Some(Protocol::Gre as u8) && ends(left) == Some(before) {
        return;
    }
    let mut due = vec![before];
    for side in sides {
        let translate = |[inside, external, remote]: [SocketAddrV4; 3]| match side {
            Side::Inside => due.contains(&[inside, remote]).then_some([external, remote]),
            Side::Outside => due.contains(&[remote, external]).then_some([remote, inside]),
        };
        due = records
            .iter()
            .filter(|flow| flow.is_flow() && !flow.is_resting())
            .map(Flow::listed_ends)
            .filter_map(translate)
            .collect();
    }
    assert!(ends(left).is_some_and(|after| due.contains(&after)), "no flow translates {before:?} like that");
}

/// Keel's own error goes back to the sender, and quotes what that sent. After a hairpin, that has passed one hop.
pub fn check_complaint(came: &[u8], error: &[u8], is_hairpin: bool) {
    assert!(IcmpError::parse(came).is_err(), "an error was answered with an error");
    assert_eq!(ipv4::destination(error), ipv4::source(came));
    if ipv4::protocol(error) == Some(TCP) {
        let is_reset = |packet: &[u8]| packet[header_len(packet) + 13] & 4 != 0;
        assert!(is_reset(error) && !is_reset(came) && !is_hairpin, "it is no RST, or answers one");
        assert!(Headers::parse(error).is_ok_and(|it| it.tcp_checksum_is_valid(error)));
        return assert_eq!(ends(error).map(|[to, from]| [from, to]), ends(came));
    }
    assert_eq!(error.len(), (header_len(error) + ICMP_HEADER + came.len()).min(LONGEST_ERROR));
    let message = &error[header_len(error)..];
    assert_eq!((ipv4::protocol(error), sum(message)), (Some(ICMP), 0));
    let quote = &message[ICMP_HEADER..];
    if is_hairpin {
        check_contents(&came[..quote.len()], quote);
        assert_eq!(ends(error).map(|[to, from]| [from, to]), ends(came));
    } else {
        assert!(came.starts_with(quote));
    }
}

/// Only what a NAT rewrites may differ, and a checksum is right afterwards exactly if it was before. The two may be
/// quotes, and so cut short.
fn check_contents(came: &[u8], left: &[u8]) {
    assert_eq!(came.len(), left.len());
    let [(old_ip, old), (new_ip, new)] = [came, left].map(|packet| packet.split_at(header_len(packet)));
    assert_eq!((&old_ip[..4], old_ip[9], &old_ip[20..]), (&new_ip[..4], new_ip[9], &new_ip[20..]));
    assert_eq!(sum(new_ip), 0);
    let (protocol, is_error) = (old_ip[9], Headers::parse(came) == Err(Refusal::IcmpError));
    if is_error {
        check_contents(&old[ICMP_HEADER..], &new[ICMP_HEADER..]);
    }
    let [(old, old_rest), (new, new_rest)] =
        [old, new].map(|payload| payload.split_at(payload.len().min(HEADERS)));
    let is_syn = old.get(13).is_some_and(|flags| flags & 2 != 0);
    let may_differ = |at: usize| match protocol {
        // A SYN-ACK that challenges a SYN loses that flag.
        TCP if at == 13 => old[at] & 0x12 == 0x12 && new[at] == old[at] & !2,
        TCP => matches!(at, 0..4 | 16..18) || is_syn && (20..usize::from(old[12] >> 4) * 4).contains(&at),
        UDP => matches!(at, 0..4 | 6..8),
        ICMP if is_error => matches!(at, 2..4 | ICMP_HEADER..),
        ICMP => matches!(at, 2..6),
        _ => false,
    };
    assert!(
        old_rest == new_rest && (0..old.len()).all(|at| old[at] == new[at] || may_differ(at)),
        "the payload has changed"
    );
    match protocol {
        UDP if old[6..8] == [0; 2] || new[6..8] == [0; 2] => assert_eq!(old[6..8], new[6..8]),
        TCP if old.len() < 18 => {}
        TCP | UDP => assert_eq!(sum(&[&old_ip[12..20], old].concat()), sum(&[&new_ip[12..20], new].concat())),
        _ => assert_eq!(sum(old), sum(new)),
    }
}

/// The one's complement sum, with both its zeros as 0.
fn sum(bytes: &[u8]) -> u64 {
    let word = |pair: &[u8]| u64::from(pair[0]) << 8 | u64::from(pair.get(1).copied().unwrap_or(0));
    bytes.chunks(2).map(word).sum::<u64>() % 0xffff
}
