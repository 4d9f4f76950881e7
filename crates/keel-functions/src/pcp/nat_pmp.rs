//! NAT-PMP (RFC 6886, section 3).

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_packet::Protocol;

use super::{Failure, Granted, Request, Wish};

pub(super) const VERSION: u8 = 0;
const ADDRESS: u8 = 0;
const MAP_UDP: u8 = 1;
const MAP_TCP: u8 = 2;
const IS_ANSWER: u8 = 0x80;

pub(super) fn read(bytes: &[u8]) -> Result<Request, Failure> {
    let protocol = match bytes[1] {
        ADDRESS => return Ok(Request::Address),
        MAP_UDP => Protocol::Udp,
        MAP_TCP => Protocol::Tcp,
        _ => return Err(Failure::UnsupportedOpcode),
    };
    let &[_, _, _, _, a, b, c, d, e, f, g, h] = bytes.first_chunk().ok_or(Failure::MalformedRequest)?;
    let suggested = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, u16::from_be_bytes([c, d]));
    match (u16::from_be_bytes([a, b]), u32::from_be_bytes([e, f, g, h])) {
        (0, 0) => Ok(Request::UnmapAll(protocol)),
        (0, _) => Err(Failure::NotAuthorized),
        (inside_port, lifetime_s) => Ok(Request::Map(Wish {
            protocol,
            inside_port,
            suggested,
            insists: false,
            lifetime_s,
            nonce: None,
        })),
    }
}

pub(super) fn answer(request: &[u8], outcome: Result<Granted, Failure>, epoch_s: u32) -> Vec<u8> {
    let result = match outcome {
        Ok(_) => 0,
        Err(Failure::NoResources | Failure::OverQuota) => 4,
        Err(Failure::UnsupportedOpcode) => 5,
        Err(_) => 2,
    };
    let Granted { external, lifetime_s } = outcome.unwrap_or(Granted::NOTHING);
    let mut answer = [[VERSION, request[1] | IS_ANSWER, 0, result], epoch_s.to_be_bytes()].concat();
    match request[1] {
        ADDRESS => answer.extend(external.ip().octets()),
        MAP_UDP | MAP_TCP => {
            answer.extend(request.get(4..6).unwrap_or(&[0; 2]));
            answer.extend(external.port().to_be_bytes().into_iter().chain(lifetime_s.to_be_bytes()));
        }
        _ => {}
    }
    answer
}
