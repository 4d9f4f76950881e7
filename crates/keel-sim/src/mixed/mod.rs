//! A second kind of traffic, for all that does not simply leave as it came: fragments, ICMP errors, hairpins, shared
//! ports, bypass, and the log of port blocks. It is UDP and TCP, and has a judge of its own.
//!
//! That judge knows less than the other. It sees the verdicts but not the writes, and holds an owner only to what the
//! packets that were released have shown.

mod claims;
pub mod clat;
mod copies;
mod ending;
mod ends;
mod hosts;
mod judge;
pub mod letter;
mod log;
mod ports;
pub mod realms;
mod resets;
mod segment;
mod setup;
#[cfg(test)]
mod tests;

use std::net::Ipv4Addr;

use keel_functions::{Forward, SubscriberName};

use self::copies::Copies;
use self::judge::Journey;
pub use self::log::{Log, Use};
use self::ports::Ports;
use self::resets::Resets;
#[cfg(test)]
pub use self::{hosts::SERVER, letter::Letter};
use crate::setup::Realms;
use crate::setup::{FIRST_EXTERNAL, FIRST_SUBSCRIBER, Features, Setup, Timeouts};

/// As the length of an IPv4 packet.
const FITS_ANY_IPV6_LINK: usize = 1260;

/// All that is known of this traffic.
pub struct Mixed {
    /// By id.
    journeys: Vec<Journey>,
    /// How many packets have been judged.
    decisions: u64,
    pub copies: Copies,
    /// For UDP, and for TCP.
    ports: [Ports; 2],
    /// Those of the last two policies, of which each worker has one.
    forwards: [Vec<Forward>; 2],
    /// Of every TCP connection.
    first_number: Option<u32>,
    resets: Resets,
    pub log: Log,
    /// Whether the subscribers are behind a [`clat`].
    is_nat64: bool,
    realms: Option<Realms>,
    mtu: usize,
}

impl Mixed {
    pub fn new(setup: &Setup, features: Features) -> Self {
        let Timeouts { udp, transitory, rest, .. } = setup.timeouts;
        Self {
            journeys: Vec::new(),
            decisions: 0,
            copies: Copies::default(),
            ports: [udp, transitory].map(|idle| Ports::new(features, idle, rest)),
            forwards: Default::default(),
            first_number: None,
            resets: Resets::default(),
            log: Log::new(features.has_collector),
            is_nat64: setup.plan.has_nat64(),
            realms: setup.realms,
            mtu: setup.plan.mtu(),
        }
    }

    /// Some worker may have these from now on. All have the last ones.
    pub fn note_forwards(&mut self, forwards: &[Forward]) {
        self.forwards = [std::mem::take(&mut self.forwards[1]), forwards.to_vec()];
        for forward in forwards {
            let is_tcp = forward.protocol == keel_functions::Protocol::Tcp;
            self.ports[usize::from(is_tcp)]
                .forwarded
                .entry(forward.external)
                .or_default()
                .insert(forward.inside);
        }
    }

    /// The longest piece in which a datagram may leave, given the longest in which it came.
    fn longest_piece(&self, came: usize) -> usize {
        if self.is_nat64 { came.clamp(FITS_ANY_IPV6_LINK, self.mtu) } else { came.min(self.mtu) }
    }

    /// What Keel must call a subscriber.
    fn name_for(&self, subscriber: Ipv4Addr) -> SubscriberName {
        match self.realms {
            Some(realms) => realms.name_for(subscriber),
            None if self.is_nat64 => clat::name_for(subscriber),
            None => subscriber.into(),
        }
    }
}

fn is_in_pool(address: &Ipv4Addr) -> bool {
    address.octets()[..2] == FIRST_EXTERNAL.octets()[..2]
}

fn is_subscriber(address: &Ipv4Addr) -> bool {
    address.octets()[..2] == FIRST_SUBSCRIBER.octets()[..2]
}

/// Whether what is sent to this address from inside comes round again, if it passes at all.
fn is_hairpinned(address: &Ipv4Addr) -> bool {
    is_in_pool(address) || is_subscriber(address)
}
