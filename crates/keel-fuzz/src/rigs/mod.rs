//! The real code, joined up in memory for the targets to drive.

pub mod cluster;
pub mod forwarding;
pub mod marker;
pub mod middlebox;

use keel::config::Config;
use keel_seal::ClusterKey;

pub const EXAMPLE: &str = include_str!("../../../../examples/keel.toml");

pub fn key() -> ClusterKey {
    "0".repeat(64).parse().expect("that is a key")
}

pub fn config(text: &str) -> Option<Config> {
    Config::parse(text, |_| Ok(key().into())).ok()
}
