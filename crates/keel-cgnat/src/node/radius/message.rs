//! Accounting-Request and Accounting-Response (RFC 2866), with the attributes of RFC 2869, 3162 and 4818.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use jiff::{SignedDuration, Timestamp};
use keel_functions::SubscriberName;
use md5::{Digest, Md5};
use subtle::ConstantTimeEq;

use crate::block_log::{Report, Status};

/// RFC 2865, section 3.
pub(super) const LONGEST: usize = 4096;
const HEADER_LEN: usize = 20;
const ACCOUNTING_REQUEST: u8 = 4;
const ACCOUNTING_RESPONSE: u8 = 5;

const USER_NAME: u8 = 1;
const NAS_IP_ADDRESS: u8 = 4;
const FRAMED_IP_ADDRESS: u8 = 8;
const NAS_IDENTIFIER: u8 = 32;
const PROXY_STATE: u8 = 33;
const ACCT_STATUS_TYPE: u8 = 40;
const ACCT_DELAY_TIME: u8 = 41;
const ACCT_SESSION_ID: u8 = 44;
const ACCT_SESSION_TIME: u8 = 46;
const EVENT_TIMESTAMP: u8 = 55;
const NAS_IPV6_ADDRESS: u8 = 95;
const FRAMED_IPV6_PREFIX: u8 = 97;
const DELEGATED_IPV6_PREFIX: u8 = 123;

/// Why a datagram gets no answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fault {
    Malformed,
    BadAuthenticator,
}

/// One whose authenticator is right.
pub(super) struct Request<'a> {
    header: &'a [u8; HEADER_LEN],
    attributes: Vec<(u8, &'a [u8])>,
}

impl<'a> Request<'a> {
    pub fn read(datagram: &'a [u8], secret: &[u8]) -> Result<Self, Fault> {
        let Some(header @ &[ACCOUNTING_REQUEST, _, high, low, ..]) = datagram.first_chunk::<HEADER_LEN>()
        else {
            return Err(Fault::Malformed);
        };
        // What lies beyond the length is padding.
        let mut rest =
            datagram.get(HEADER_LEN..u16::from_be_bytes([high, low]).into()).ok_or(Fault::Malformed)?;
        if !bool::from(digest(&[&header[..4], &[0; 16], rest, secret]).ct_eq(&header[4..])) {
            return Err(Fault::BadAuthenticator);
        }
        let mut attributes = Vec::new();
        while let [kind, len, ..] = *rest {
            let (attribute, after) =
                rest.split_at_checked(len.into()).filter(|_| len >= 2).ok_or(Fault::Malformed)?;
            attributes.push((kind, &attribute[2..]));
            rest = after;
        }
        rest.is_empty().then_some(Self { header, attributes }).ok_or(Fault::Malformed)
    }

    /// A proxy needs its attributes back.
    pub fn response(&self, secret: &[u8]) -> Vec<u8> {
        let echo = |value: &[u8]| [&[PROXY_STATE, value.len() as u8 + 2], value].concat();
        let attributes = Vec::from_iter(self.all(PROXY_STATE).flat_map(echo));
        let [high, low] = ((HEADER_LEN + attributes.len()) as u16).to_be_bytes();
        let start = [ACCOUNTING_RESPONSE, self.header[1], high, low];
        [&start[..], &digest(&[&start, &self.header[4..], &attributes, secret]), &attributes].concat()
    }

    /// One for each address and prefix, or one with none for a reset. IPv4 addresses are of that `realm`.
    pub fn reports(&self, now: Timestamp, sender: IpAddr, realm: Option<u32>) -> Result<Vec<Report>, Fault> {
        let number = |kind| Ok(self.fixed(kind)?.map(u32::from_be_bytes));
        let event = match number(ACCT_STATUS_TYPE)?.ok_or(Fault::Malformed)? {
            1 => Status::Start,
            2 => Status::Stop,
            3 => Status::Interim,
            7 | 8 => Status::Reset,
            _ => return Ok(Vec::new()),
        };
        let nas_ipv4 = self.fixed::<4>(NAS_IP_ADDRESS)?.filter(|it| *it != [0; 4]).map(IpAddr::from);
        let nas_address = nas_ipv4.or(self.fixed::<16>(NAS_IPV6_ADDRESS)?.map(IpAddr::from));
        let nas = nas_address.map(|it| it.to_string()).or(self.text(NAS_IDENTIFIER));
        let report = Report {
            time: now - SignedDuration::from_secs(number(ACCT_DELAY_TIME)?.unwrap_or(0).into()),
            event,
            subscriber: None,
            account: self.text(USER_NAME).unwrap_or_default(),
            session: self.text(ACCT_SESSION_ID).unwrap_or_default(),
            nas: nas.unwrap_or_else(|| sender.to_string()),
            nas_time: number(EVENT_TIMESTAMP)?.and_then(|it| Timestamp::from_second(it.into()).ok()),
            session_s: number(ACCT_SESSION_TIME)?,
        };
        if event == Status::Reset {
            return Ok(vec![report]);
        }
        let in_realm = |address: Ipv4Addr| {
            realm.map_or(Some(address.into()), |it| format!("{address}%{it}").parse().ok())
        };
        let mut subscribers =
            Vec::from_iter(self.fixed::<4>(FRAMED_IP_ADDRESS)?.and_then(|it| in_realm(it.into())));
        for value in self.all(FRAMED_IPV6_PREFIX).chain(self.all(DELEGATED_IPV6_PREFIX)) {
            subscribers.extend(prefix(value)?);
        }
        Ok(subscribers.into_iter().map(|it| Report { subscriber: Some(it), ..report.clone() }).collect())
    }

    pub fn says_delay(&self) -> bool {
        self.all(ACCT_DELAY_TIME).next().is_some()
    }

    fn all(&self, wanted: u8) -> impl Iterator<Item = &'a [u8]> {
        self.attributes.iter().filter(move |&&(kind, _)| kind == wanted).map(|&(_, value)| value)
    }

    fn fixed<const N: usize>(&self, kind: u8) -> Result<Option<[u8; N]>, Fault> {
        self.all(kind).next().map(|value| value.try_into().or(Err(Fault::Malformed))).transpose()
    }

    /// What is not UTF-8 is written with escapes, so that two names never become one.
    fn text(&self, kind: u8) -> Option<String> {
        self.all(kind).next().map(|value| {
            str::from_utf8(value).map_or_else(|_| value.escape_ascii().to_string(), str::to_owned)
        })
    }
}

/// `None` if the log keeps none of that length.
fn prefix(value: &[u8]) -> Result<Option<SubscriberName>, Fault> {
    let (&[_, length], bits) = value.split_first_chunk().ok_or(Fault::Malformed)?;
    let mut octets = [0; 16];
    octets.get_mut(..bits.len()).ok_or(Fault::Malformed)?.copy_from_slice(bits);
    if usize::from(length) > 8 * bits.len() {
        return Err(Fault::Malformed);
    }
    // No prefix lies in ::/8, whose numbers stand for IPv4's subscribers.
    let is_kept = Report::takes_prefix_of(length) && octets[0] != 0;
    Ok(is_kept.then(|| SubscriberName::of_prefix(Ipv6Addr::from(octets), length)))
}

/// The datagram as a client would sign it, if it is as long as it says.
pub(super) fn signed(datagram: &[u8], secret: &[u8]) -> Vec<u8> {
    let mut signed = datagram.to_vec();
    if let [_, _, high, low, ..] = *datagram
        && let Some(attributes) = datagram.get(HEADER_LEN..u16::from_be_bytes([high, low]).into())
    {
        signed[4..HEADER_LEN].copy_from_slice(&digest(&[&datagram[..4], &[0; 16], attributes, secret]));
    }
    signed
}

fn digest(parts: &[&[u8]]) -> [u8; 16] {
    parts.iter().fold(Md5::new(), |hash, part| hash.chain_update(part)).finalize().into()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SECRET: &[u8] = b"secret";

    fn signed(attributes: &[u8]) -> Vec<u8> {
        let [high, low] = ((HEADER_LEN + attributes.len()) as u16).to_be_bytes();
        let start = [ACCOUNTING_REQUEST, 7, high, low];
        [&start[..], &digest(&[&start, &[0; 16], attributes, SECRET]), attributes].concat()
    }

    fn reports(datagram: &[u8]) -> Result<Vec<Report>, Fault> {
        Request::read(datagram, SECRET)?.reports(Timestamp::UNIX_EPOCH, [192, 0, 2, 9].into(), Some(300))
    }

    #[test]
    fn each_address_gets_a_report_and_any_changed_byte_is_refused() {
        let attributes = [
            &[40, 6, 0, 0, 0, 2, 41, 6, 0, 0, 0, 5, 1, 4, 0xe9, b'0', 8, 6, 100, 64, 0, 7][..],
            &[123, 11, 0, 56, 0x20, 1, 0xd, 0xb8, 1, 0, 7, 97, 5, 0, 8, 0x20],
        ];
        let datagram = signed(&attributes.concat());
        let found = reports(&[&datagram[..], b"padding"].concat()).unwrap();
        let subscribers = Vec::from_iter(found.iter().map(|it| it.subscriber.unwrap().to_string()));
        assert_eq!(subscribers, ["100.64.0.7%300", "2001:db8:100:700::/56"]);
        let Report { time, event, account, nas, .. } = &found[0];
        assert_eq!((time.as_second(), *event, &**account, &**nas), (-5, Status::Stop, "\\xe90", "192.0.2.9"));
        for at in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[at] ^= 1;
            assert!(reports(&changed).is_err() && reports(&datagram[..at]).is_err(), "byte {at}");
        }
    }

    #[test]
    fn no_attributes_that_a_client_signs_can_stop_the_node() {
        let (mut random, mut taken) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let mut attributes = vec![40, 6, 0, 0, 0, random.random_range(1..4)];
            for _ in 0..random.random_range(0..4) {
                let kinds = [1, 4, 8, 33, 41, 44, 46, 55, 95, 97, 123];
                let len = [0, 1, 2, 4, 4, 4, 10, 16, 18, 19][random.random_range(0..10)];
                attributes.extend([
                    kinds[random.random_range(0..kinds.len())],
                    len + 2 - u8::from(random.random_ratio(1, 50)),
                ]);
                attributes.extend((0..len).map(|_| [0, 56, 255, random.random()][random.random_range(0..4)]));
            }
            taken += reports(&signed(&attributes)).map_or(0, |it| it.len());
        }
        assert!(taken > 1000);
    }
}
