//! The `[radius]` section.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use keel_node::config::parse_any_prefix;
use serde::{Deserialize, Deserializer, de};

/// `[radius]`: where the node takes accounting messages (RFC 2866), and from whom.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Radius {
    /// An address of this server, and a UDP port.
    pub listen: SocketAddr,
    /// The one with the longest prefix that has the sender counts.
    pub clients: Vec<RadiusClient>,
}

/// Some BNGs or proxies that have one secret.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadiusClient {
    /// Where their messages come from.
    #[serde(deserialize_with = "address_or_prefix")]
    pub address: IpNet,
    /// Its first line is the secret.
    pub secret_file: PathBuf,
    /// The realm of the IPv4 addresses that they report.
    pub realm: Option<u32>,
}

fn address_or_prefix<'de, D: Deserializer<'de>>(deserializer: D) -> Result<IpNet, D::Error> {
    parse_any_prefix(&String::deserialize(deserializer)?).map_err(de::Error::custom)
}

impl Radius {
    /// Checks it, and takes the names of its files as relative to `folder`.
    pub(crate) fn checked(mut self, folder: &Path) -> Result<Self> {
        let listen = self.listen;
        ensure!(
            !listen.ip().is_unspecified() && listen.port() != 0,
            "`radius.listen` is {listen}; name the address and port that the clients send to, since answers must come from those"
        );
        ensure!(
            !self.clients.is_empty(),
            "`radius.clients` is empty; name the BNGs, or leave `[radius]` out"
        );
        for (index, RadiusClient { address, .. }) in self.clients.iter().enumerate() {
            let is_twice = self.clients[..index].iter().any(|it| it.address == *address);
            ensure!(!is_twice, "`radius.clients` has {address} twice; keep one of them");
            ensure!(
                address.addr().is_ipv4() == listen.is_ipv4(),
                "`radius.clients[{index}].address` is {address}, which cannot send to {listen}; use one family for both"
            );
        }
        self.clients.iter_mut().for_each(|it| it.secret_file = folder.join(&it.secret_file));
        Ok(self)
    }
}

impl RadiusClient {
    pub(crate) fn secret(&self) -> Result<Vec<u8>> {
        let file = self.secret_file.display();
        let text = fs::read_to_string(&self.secret_file)
            .with_context(|| format!("cannot read {file}; correct `secret_file` in `radius.clients`"))?;
        let secret = text.trim_start_matches('\u{feff}').lines().next().unwrap_or_default();
        ensure!(
            !secret.is_empty(),
            "{file}, a `secret_file` in `radius.clients`, has no secret in its first line"
        );
        Ok(secret.into())
    }
}
