//! The flags of `keel init` for a cluster with IPv6.

use std::net::Ipv6Addr;

use anyhow::{Result, ensure};
use ipnet::Ipv6Net;
use toml::toml;

use super::template::Template;

#[derive(clap::Args)]
#[command(next_help_heading = "IPv6, which a cluster has from its creation or never")]
pub(super) struct Ipv6 {
    /// Filter IPv6 too. These are the prefixes that subscribers' own come from.
    #[arg(long, value_delimiter = ',', value_name = "PREFIX",
        requires_all = ["icmp_source6", "inside6", "inside_routers6", "outside6", "outside_routers6"])]
    ipv6: Vec<Ipv6Net>,
    /// The length of each subscriber's prefix.
    #[arg(long, value_name = "BITS", default_value_t = 56, requires = "ipv6")]
    subscriber_length: u8,
    /// A global address for Keel's ICMPv6 errors to come from.
    #[arg(long, value_name = "ADDRESS", requires = "ipv6")]
    icmp_source6: Option<Ipv6Addr>,
    /// As --inside.
    #[arg(long, value_name = "ADDRESS", requires = "ipv6")]
    inside6: Option<Ipv6Addr>,
    /// The address of each of --inside-routers, in the same order.
    #[arg(long, value_delimiter = ',', value_name = "ADDRESS", requires = "ipv6")]
    inside_routers6: Vec<Ipv6Addr>,
    /// As --outside.
    #[arg(long, value_name = "ADDRESS", requires = "ipv6")]
    outside6: Option<Ipv6Addr>,
    /// The address of each of --outside-routers, in the same order.
    #[arg(long, value_delimiter = ',', value_name = "ADDRESS", requires = "ipv6")]
    outside_routers6: Vec<Ipv6Addr>,
}

impl Ipv6 {
    /// For the inside and the outside: the first node's address, and the routers'.
    pub fn sides(&self) -> [(Option<Ipv6Addr>, &[Ipv6Addr]); 2] {
        [(self.inside6, &self.inside_routers6), (self.outside6, &self.outside_routers6)]
    }

    /// Given how many routers each side has.
    pub fn check(&self, routers: [usize; 2]) -> Result<()> {
        for ((side, count), (_, given)) in ["inside", "outside"].into_iter().zip(routers).zip(self.sides()) {
            ensure!(
                self.ipv6.is_empty() || given.len() == count,
                "--{side}-routers6 has {} addresses for {count} routers; give one for each, in the same order",
                given.len()
            );
        }
        Ok(())
    }

    pub fn fill(&self, file: &mut Template) {
        let Some(icmp_source) = self.icmp_source6 else { return };
        let entry = |prefix: &Ipv6Net| toml! { prefix = (prefix.to_string()) subscriber_length = (self.subscriber_length) };
        file.add("ipv6")
            .set("prefixes", Vec::from_iter(self.ipv6.iter().map(entry)))
            .set("icmp_source", icmp_source.to_string());
    }
}
