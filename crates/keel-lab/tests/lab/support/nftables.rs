//! The kernel's packet filter. Unlike a sniffer, its counters see every protocol and have no queue to overflow.

use anyhow::{Context, Result};
use keel_lab::system::{Namespace, command};
use serde_json::Value;

/// The tests' own table in a namespace.
pub struct Table(Namespace);

impl Table {
    /// `body` is its counters and chains.
    pub fn new(namespace: &Namespace, body: &str) -> Result<Self> {
        namespace.run(command("nft").arg(format!("table ip test {{\n{body}\n}}")))?;
        Ok(Self(namespace.clone()))
    }

    /// Takes it away, with all its rules.
    pub fn remove(namespace: &Namespace) -> Result<()> {
        namespace.run(command("nft").arg("delete table ip test")).map(drop)
    }

    /// The packets that a named counter has seen.
    pub fn count(&self, counter: &str) -> Result<u64> {
        let json = self.0.run(command("nft").args(["--json", "list", "counter", "ip", "test", counter]))?;
        let listing: Value = serde_json::from_str(&json)?;
        let mut objects = listing["nftables"].as_array().into_iter().flatten();
        objects.find_map(|object| object["counter"]["packets"].as_u64()).context(json)
    }
}
