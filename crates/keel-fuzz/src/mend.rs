//! Edits a mutated packet so that it gets past the first checks, and reaches the code behind them.

use keel_packet::checksum::Sum;
use keel_packet::{Headers, Protocol};

use crate::rigs::forwarding::header_len;

/// Where the payload of an ICMP error begins, after the IP header.
const QUOTE: usize = 8;

/// Overwrites as much of the packet as there is.
pub fn put(packet: &mut [u8], at: usize, field: &[u8]) {
    packet.iter_mut().skip(at).zip(field).for_each(|(byte, new)| *byte = *new);
}

fn is_error(packet: &[u8]) -> bool {
    packet.get(9) == Some(&(Protocol::Icmp as u8))
        && matches!(packet.get(header_len(packet)), Some(3 | 11 | 12))
}

/// Readdresses a packet to answer `last`, or to be an error about it.
pub fn answer(packet: &mut [u8], last: &[u8]) {
    let Ok(to) = Headers::parse(last) else { return };
    put(packet, 12, [to.destination.ip().octets(), to.source.ip().octets()].as_flattened());
    let ports = [to.destination.port(), to.source.port()].map(u16::to_be_bytes);
    match to.protocol() {
        _ if is_error(packet) => put(packet, header_len(packet) + QUOTE, last),
        Protocol::Icmp => put(packet, header_len(packet) + 4, &ports[0].max(ports[1])),
        _ => put(packet, header_len(packet), ports.as_flattened()),
    }
}

/// Puts right the length and checksums, which would otherwise stop nearly every mutation at the door.
pub fn repair(damaged: &[u8]) -> Vec<u8> {
    let mut packet = damaged.to_vec();
    let Some((ip, payload)) = packet.split_at_mut_checked(header_len(damaged)) else { return packet };
    put(ip, 2, &(damaged.len() as u16).to_be_bytes());
    seal(ip, 10, Sum::default());
    if is_error(damaged) {
        let quote = payload.get_mut(QUOTE..).unwrap_or_default();
        if let Some(quoted) = quote.get_mut(..header_len(quote)) {
            seal(quoted, 10, Sum::default());
        }
        seal(payload, 2, Sum::default());
    } else if ip[9] == Protocol::Tcp as u8 {
        let [high, low] = (payload.len() as u16).to_be_bytes();
        seal(payload, 16, Sum::of(&ip[12..20]) + Sum::of(&[0, ip[9], high, low]));
    }
    packet
}

fn seal(bytes: &mut [u8], checksum_at: usize, pseudo_header: Sum) {
    put(bytes, checksum_at, &[0; 2]);
    put(bytes, checksum_at, &(pseudo_header + Sum::of(bytes)).checksum());
}
