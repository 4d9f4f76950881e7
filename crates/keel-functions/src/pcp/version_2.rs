//! PCP (RFC 6887, sections 7, 8, 11 and 12).

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4};

use keel_packet::Protocol;
use zerocopy::network_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{Failure, Granted, Nonce, Request, Wish};

pub(super) const VERSION: u8 = 2;
pub(super) const HEADER_LEN: usize = size_of::<Header>();
const LONGEST: usize = 1100;
const ANNOUNCE: u8 = 0;
const MAP: u8 = 1;
const PEER: u8 = 2;
const IS_ANSWER: u8 = 0x80;
const PREFER_FAILURE: u8 = 2;
/// Options from this code on may be ignored.
const OPTIONAL: u8 = 128;
const SHORT_ERROR_S: u32 = 30;
const LONG_ERROR_S: u32 = 1800;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    version: u8,
    opcode: u8,
    reserved: u8,
    result: u8,
    lifetime_s: U32,
    /// An answer has the epoch here, and then zeros.
    client: [u8; 16],
}

/// What follows the header in MAP and in PEER.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Mapping {
    nonce: Nonce,
    protocol: u8,
    reserved: [u8; 3],
    inside_port: U16,
    external_port: U16,
    external_address: [u8; 16],
}

/// And what follows that in PEER.
#[derive(FromBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Remote {
    port: U16,
    reserved: [u8; 2],
    address: [u8; 16],
}

fn ipv4_in(address: [u8; 16]) -> Option<Ipv4Addr> {
    Ipv6Addr::from(address).to_ipv4_mapped()
}

/// The length of a message without its options.
fn len_of(opcode: u8) -> Option<usize> {
    match opcode {
        ANNOUNCE => Some(HEADER_LEN),
        MAP => Some(HEADER_LEN + size_of::<Mapping>()),
        PEER => Some(HEADER_LEN + size_of::<Mapping>() + size_of::<Remote>()),
        _ => None,
    }
}

pub(super) fn read(bytes: &[u8], client: Ipv4Addr) -> Result<Request, Failure> {
    if bytes[0] != VERSION {
        return Err(Failure::UnsupportedVersion);
    } else if bytes.len() > LONGEST || !bytes.len().is_multiple_of(4) {
        return Err(Failure::MalformedRequest);
    }
    let (header, rest) = Header::ref_from_prefix(bytes).map_err(|_| Failure::MalformedRequest)?;
    let options = bytes
        .get(len_of(header.opcode).ok_or(Failure::UnsupportedOpcode)?..)
        .ok_or(Failure::MalformedRequest)?;
    if ipv4_in(header.client) != Some(client) {
        return Err(Failure::AddressMismatch);
    }
    let prefers_failure = prefers_failure(options, header.opcode)?;
    if header.opcode == ANNOUNCE {
        return Ok(Request::Announce);
    }
    let (mapping, rest) = Mapping::ref_from_prefix(rest).map_err(|_| Failure::MalformedRequest)?;
    let (inside_port, lifetime_s) = (mapping.inside_port.get(), header.lifetime_s.get());
    let protocol = match Protocol::from_number(mapping.protocol).filter(|it| it.has_ports()) {
        _ if mapping.protocol == 0 && (inside_port > 0 || header.opcode == PEER) => {
            Err(Failure::MalformedRequest)
        }
        None => Err(Failure::UnsupportedProtocol),
        Some(_) if inside_port == 0 && header.opcode == PEER => Err(Failure::MalformedRequest),
        // That asks for all ports.
        Some(_) if inside_port == 0 => Err(Failure::UnsupportedProtocol),
        Some(protocol) => Ok(protocol),
    }?;
    // An address of IPv6 can only be had from IPv6. A mere hint is no reason to fail (section 11.3).
    let may_ignore = mapping.external_address == [0; 16] || header.opcode == MAP && !prefers_failure;
    let address = ipv4_in(mapping.external_address).or(may_ignore.then_some(Ipv4Addr::UNSPECIFIED));
    let suggested =
        SocketAddrV4::new(address.ok_or(Failure::CannotProvideExternal)?, mapping.external_port.get());
    let wish = Wish {
        protocol,
        inside_port,
        suggested,
        insists: prefers_failure,
        lifetime_s,
        nonce: Some(mapping.nonce),
    };
    if header.opcode == MAP {
        let is_senseless = prefers_failure && (suggested.port() == 0 || lifetime_s == 0);
        return if is_senseless { Err(Failure::MalformedOption) } else { Ok(Request::Map(wish)) };
    }
    let (remote, _) = Remote::ref_from_prefix(rest).map_err(|_| Failure::MalformedRequest)?;
    let address =
        ipv4_in(remote.address).filter(|_| remote.port.get() > 0).ok_or(Failure::MalformedRequest)?;
    Ok(Request::Peer(Wish { insists: true, ..wish }, SocketAddrV4::new(address, remote.port.get())))
}

/// Whether the `options` have that one. No other that must be understood is: THIRD_PARTY would let one subscriber map for another.
fn prefers_failure(mut options: &[u8], opcode: u8) -> Result<bool, Failure> {
    let mut does = false;
    while let Some((&[code, _, high, low], rest)) = options.split_first_chunk() {
        let len = usize::from(u16::from_be_bytes([high, low]));
        options = rest.get(len.next_multiple_of(4)..).ok_or(Failure::MalformedOption)?;
        match code {
            PREFER_FAILURE if opcode == PEER => return Err(Failure::MalformedRequest),
            PREFER_FAILURE if opcode == MAP && (len > 0 || does) => return Err(Failure::MalformedOption),
            PREFER_FAILURE if opcode == MAP => does = true,
            OPTIONAL.. => {}
            _ => return Err(Failure::UnsupportedOption),
        }
    }
    Ok(does)
}

/// A failure's code (section 7.4), and how long a client should take it to last.
fn result_and_lifetime_s(failure: Failure) -> (u8, u32) {
    match failure {
        Failure::UnsupportedVersion => (1, LONG_ERROR_S),
        Failure::NotAuthorized => (2, LONG_ERROR_S),
        Failure::Anothers { left_s } => (2, left_s),
        Failure::MalformedRequest => (3, LONG_ERROR_S),
        Failure::UnsupportedOpcode => (4, LONG_ERROR_S),
        Failure::UnsupportedOption => (5, LONG_ERROR_S),
        Failure::MalformedOption => (6, LONG_ERROR_S),
        Failure::NoResources => (8, SHORT_ERROR_S),
        Failure::UnsupportedProtocol => (9, LONG_ERROR_S),
        Failure::OverQuota => (10, SHORT_ERROR_S),
        Failure::CannotProvideExternal => (11, SHORT_ERROR_S),
        Failure::AddressMismatch => (12, LONG_ERROR_S),
    }
}

/// An error repeats the request. A success has only the options that were heeded.
pub(super) fn answer(request: &[u8], outcome: Result<Granted, Failure>, epoch_s: u32) -> Vec<u8> {
    let (opcode, mut answer) = (request[1], request[..request.len().min(LONGEST)].to_vec());
    answer.resize(answer.len().next_multiple_of(4).max(HEADER_LEN), 0);
    let (result, lifetime_s) = outcome.map_or_else(result_and_lifetime_s, |granted| (0, granted.lifetime_s));
    let client = (u128::from(epoch_s) << 96).to_be_bytes();
    let header = Header {
        version: VERSION,
        opcode: opcode | IS_ANSWER,
        reserved: 0,
        result,
        lifetime_s: lifetime_s.into(),
        client,
    };
    answer[..HEADER_LEN].copy_from_slice(header.as_bytes());
    let (Ok(Granted { external, .. }), Some(len)) = (outcome, len_of(opcode)) else { return answer };
    let options = answer.split_off(len);
    if let Ok((mapping, _)) = Mapping::mut_from_prefix(&mut answer[HEADER_LEN..]) {
        (mapping.reserved, mapping.external_port) = ([0; 3], external.port().into());
        mapping.external_address = external.ip().to_ipv6_mapped().octets();
    }
    if prefers_failure(&options, opcode) == Ok(true) {
        answer.extend([PREFER_FAILURE, 0, 0, 0]);
    }
    answer
}
