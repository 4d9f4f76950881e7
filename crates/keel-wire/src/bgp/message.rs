//! BGP's messages (RFC 4271), with four-byte AS numbers (RFC 6793) and IPv6 (RFC 4760, RFC 2545).

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use ipnet::IpNet;

use crate::discovery::Ends;

/// BFD finds failures, so this only has to outlast an overload.
pub(super) const HOLD_TIME: Duration = Duration::from_secs(30);
/// So many of the longest fit one update.
pub(super) const ROUTES_IN_UPDATE: usize = 200;

const MARKER: [u8; 16] = [0xff; 16];
const HEADER_LEN: usize = 19;
const LONGEST: usize = 4096;
const VERSION: u8 = 4;
/// It stands for a number that two bytes cannot hold.
const AS_TRANS: u16 = 23_456;
const UNICAST: u8 = 1;

const OPEN: u8 = 1;
const UPDATE: u8 = 2;
const NOTIFICATION: u8 = 3;
const KEEPALIVE: u8 = 4;
const ROUTE_REFRESH: u8 = 5;

const CAPABILITIES: u8 = 2;
/// In the place of the first parameter's type, it says that all their lengths take two bytes (RFC 9072).
const EXTENDED_PARAMETERS: u8 = 255;
const MULTIPROTOCOL: u8 = 1;
const CAN_REFRESH: u8 = 2;
const FOUR_BYTE_AS: u8 = 65;

/// The flags and the type of each attribute.
const ORIGIN: [u8; 2] = [0x40, 1];
const AS_PATH: [u8; 2] = [0x40, 2];
const NEXT_HOP: [u8; 2] = [0x40, 3];
const LOCAL_PREF: [u8; 2] = [0x40, 5];
const MP_REACH: [u8; 2] = [0x80, 14];
const MP_UNREACH: [u8; 2] = [0x80, 15];
const EXTENDED_LENGTH: u8 = 0x10;
const IGP: u8 = 0;
const AS_SEQUENCE: u8 = 2;
const USUAL_PREFERENCE: u32 = 100;

/// The two ends of a session, which carries the routes of its own family.
#[derive(Clone, Copy)]
pub(crate) struct Peering {
    pub ends: Ends,
    /// The node's BGP identifier.
    pub id: Ipv4Addr,
    pub own_asn: u32,
    pub router_asn: u32,
}

/// Why the node ends a session: a notification's code and subcode, and the same in words.
pub(super) struct Fault(pub [u8; 2], pub String);

/// One of the router's.
pub(super) enum Message<'a> {
    Open(&'a [u8]),
    Update,
    Notification([u8; 2]),
    Keepalive,
    RouteRefresh,
}

/// The first message of a stream and its length, once all of it has come.
pub(super) fn parse(stream: &[u8]) -> Result<Option<(Message<'_>, usize)>, Fault> {
    let Some(&[ref marker @ .., high, low, kind]) = stream.first_chunk::<HEADER_LEN>() else {
        return Ok(None);
    };
    let malformed = |subcode| Fault([1, subcode], "it has sent a malformed message".into());
    let len = usize::from(u16::from_be_bytes([high, low]));
    if *marker != MARKER || !(HEADER_LEN..=LONGEST).contains(&len) {
        return Err(malformed(if *marker == MARKER { 2 } else { 1 }));
    }
    let Some(body) = stream.get(HEADER_LEN..len) else { return Ok(None) };
    let message = match (kind, body) {
        (OPEN, _) => Message::Open(body),
        (UPDATE, _) => Message::Update,
        (NOTIFICATION, &[code, subcode, ..]) => Message::Notification([code, subcode]),
        (KEEPALIVE, []) => Message::Keepalive,
        (ROUTE_REFRESH, _) => Message::RouteRefresh,
        (NOTIFICATION | KEEPALIVE, _) => return Err(malformed(2)),
        _ => return Err(malformed(3)),
    };
    Ok(Some((message, len)))
}

/// What a notification says.
pub(super) fn meaning(codes: [u8; 2]) -> String {
    let words = match codes {
        [2, 2] => "it expects another `wire.asn`",
        [2, 3] => "it refuses the node's address as an identifier",
        [2, 6] => "it wants a hold time of over 30 s",
        [2, _] => "it refuses the node's capabilities",
        [3, _] => "it refuses an update",
        [4, _] => "it has not heard from the node in time",
        [6, 1] => "it takes fewer prefixes than the node announces",
        [6, 10] => "its BFD has gone down",
        _ => "it has ended the session",
    };
    format!("{words} (notification {}/{})", codes[0], codes[1])
}

pub(super) fn keepalive() -> Vec<u8> {
    framed(KEEPALIVE, &[])
}

pub(super) fn notification(codes: [u8; 2]) -> Vec<u8> {
    framed(NOTIFICATION, &codes)
}

impl Peering {
    /// As the capability has it: the AFI, a zero, and the SAFI.
    fn family(&self) -> [u8; 4] {
        [0, if self.ends.is_ipv4() { 1 } else { 2 }, 0, UNICAST]
    }

    pub(super) fn open(&self) -> Vec<u8> {
        let capabilities = [
            item(MULTIPROTOCOL, &self.family()),
            item(CAN_REFRESH, &[]),
            item(FOUR_BYTE_AS, &self.own_asn.to_be_bytes()),
        ];
        let parameters = item(CAPABILITIES, &capabilities.concat());
        let [asn, hold] =
            [self.own_asn.try_into().unwrap_or(AS_TRANS), HOLD_TIME.as_secs() as u16].map(u16::to_be_bytes);
        framed(
            OPEN,
            &[&[VERSION][..], &asn, &hold, &self.id.octets(), &[parameters.len() as u8], &parameters]
                .concat(),
        )
    }

    /// Checks the router's, and returns the hold time that it offers. Zero stands for none.
    pub(super) fn accept(&self, open: &[u8]) -> Result<Duration, Fault> {
        let fault = |subcode, words: &str| Fault([2, subcode], words.into());
        let malformed = || fault(0, "it has sent a malformed OPEN");
        let &[VERSION, _, _, high, low, _, _, _, _, _, ref parameters @ ..] = open else {
            return Err(malformed());
        };
        let mut capabilities = Vec::new();
        let parameters = match *parameters {
            [EXTENDED_PARAMETERS, _, _, ref extended @ ..] => items(extended, 2),
            _ => items(parameters, 1),
        };
        for (_, list) in parameters.ok_or_else(malformed)?.into_iter().filter(|it| it.0 == CAPABILITIES) {
            capabilities.extend(items(list, 1).ok_or_else(malformed)?);
        }
        let all = |code| capabilities.iter().filter(move |it| it.0 == code).map(|it| it.1);
        let asn = all(FOUR_BYTE_AS).find_map(|it| it.try_into().ok()).map(u32::from_be_bytes);
        let asn = asn.ok_or_else(|| fault(7, "it has no four-byte AS numbers"))?;
        let has_family = all(MULTIPROTOCOL).any(|it| it == self.family())
            || self.ends.is_ipv4() && all(MULTIPROTOCOL).next().is_none();
        match u16::from_be_bytes([high, low]) {
            _ if asn != self.router_asn => {
                Err(fault(2, &format!("it is in AS {asn}, and its `asn` is {}", self.router_asn)))
            }
            _ if !has_family => Err(fault(7, "it takes no unicast routes of this address's family")),
            1 | 2 => Err(fault(6, "its hold time is under 3 s")),
            seconds => Ok(Duration::from_secs(seconds.into())),
        }
    }

    pub(super) fn announcement(&self, routes: &[IpNet]) -> Vec<u8> {
        let is_internal = self.own_asn == self.router_asn;
        let path = if is_internal {
            Vec::new()
        } else {
            [&[AS_SEQUENCE, 1][..], &self.own_asn.to_be_bytes()].concat()
        };
        let common = [attribute(ORIGIN, &[IGP]), attribute(AS_PATH, &path)].concat();
        let preference =
            if is_internal { attribute(LOCAL_PREF, &USUAL_PREFERENCE.to_be_bytes()) } else { Vec::new() };
        match self.ends.own() {
            IpAddr::V4(own) => update(
                &[],
                &[common, attribute(NEXT_HOP, &own.octets()), preference].concat(),
                &prefixes(routes),
            ),
            IpAddr::V6(own) => {
                let reach = [&[0, 2, UNICAST, 16][..], &own.octets(), &[0], &prefixes(routes)].concat();
                update(&[], &[attribute(MP_REACH, &reach), common, preference].concat(), &[])
            }
        }
    }

    /// With no routes, it marks the end of the first announcements (RFC 4724).
    pub(super) fn withdrawal(&self, routes: &[IpNet]) -> Vec<u8> {
        if self.ends.is_ipv4() {
            update(&prefixes(routes), &[], &[])
        } else {
            update(&[], &attribute(MP_UNREACH, &[&[0, 2, UNICAST][..], &prefixes(routes)].concat()), &[])
        }
    }
}

fn framed(kind: u8, body: &[u8]) -> Vec<u8> {
    [&MARKER[..], &((HEADER_LEN + body.len()) as u16).to_be_bytes(), &[kind], body].concat()
}

fn update(withdrawn: &[u8], attributes: &[u8], announced: &[u8]) -> Vec<u8> {
    framed(UPDATE, &[&length(withdrawn), withdrawn, &length(attributes), attributes, announced].concat())
}

fn length(bytes: &[u8]) -> [u8; 2] {
    (bytes.len() as u16).to_be_bytes()
}

fn attribute([flags, kind]: [u8; 2], value: &[u8]) -> Vec<u8> {
    match u8::try_from(value.len()) {
        Ok(len) => [&[flags, kind, len], value].concat(),
        Err(_) => [&[flags | EXTENDED_LENGTH, kind], &length(value), value].concat(),
    }
}

fn prefixes(routes: &[IpNet]) -> Vec<u8> {
    let prefix = |route: &IpNet| {
        let octets = match route.addr() {
            IpAddr::V4(address) => address.octets().to_vec(),
            IpAddr::V6(address) => address.octets().to_vec(),
        };
        [&[route.prefix_len()], &octets[..route.prefix_len().div_ceil(8).into()]].concat()
    };
    routes.iter().flat_map(prefix).collect()
}

/// A parameter of an OPEN, or a capability.
fn item(kind: u8, value: &[u8]) -> Vec<u8> {
    [&[kind, value.len() as u8], value].concat()
}

/// Each has its length in so many bytes.
fn items(mut bytes: &[u8], length_bytes: usize) -> Option<Vec<(u8, &[u8])>> {
    let mut all = Vec::new();
    while let Some(&kind) = bytes.split_off_first() {
        let len = bytes.split_off(..length_bytes)?.iter().fold(0, |len, &byte| len << 8 | usize::from(byte));
        all.push((kind, bytes.split_off(..len)?));
    }
    Some(all)
}
