//! One module for each target. Seeds are made by the real encoders each time, so they follow the formats.

/// Something to fuzz.
pub struct Target {
    /// Also the name of its files in `corpus/`.
    pub name: &'static str,
    /// Tries one input, and panics if it finds a bug.
    pub run: fn(&[u8]),
    pub(crate) seeds: fn() -> Vec<Vec<u8>>,
}

mod admin;
mod bfd;
mod config;
mod envelopes;
mod frames;
mod gateways;
mod heartbeats;
mod ipv6;
mod map;
mod messages;
mod nat64;
mod radius;
mod sealed;
mod tcp;
mod tunnel;

macro_rules! targets {
    ($($name:ident),*) => {
        &[$(Target { name: stringify!($name), run: $name::run, seeds: $name::seeds }),*]
    };
}

/// Every target.
pub const TARGETS: &[Target] = targets![
    admin, bfd, config, envelopes, frames, gateways, heartbeats, ipv6, map, messages, nat64, radius, sealed,
    tcp, tunnel
];
