//! The plan for DS-Lite: the carrier's end of the homes' tunnels, which RFC 6333 calls the AFTR.

use std::net::{Ipv4Addr, Ipv6Addr};

use ipnet::Ipv4Net;
use keel_packet::ipv6;

use super::check::{self, SettingsError, error};
use super::path::Path;
use crate::{DsLiteSettings, Settings};

const ADDRESS: &str = "ipv6.ds_lite.address";
const SOURCES: &str = "ipv6.ds_lite.sources";
/// What homes know the carrier's end by in IPv4 (RFC 6333, section 6.5).
const WELL_KNOWN: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 1);
/// It and the homes' own ends, which mean nothing beyond a tunnel (RFC 6333, section 5.7).
pub(super) const LINK: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(192, 0, 0, 0), 29);

#[derive(Debug)]
pub(super) struct DsLitePlan {
    pub address: Ipv6Addr,
    /// For IPv4 within a tunnel.
    pub path: Path,
    sources: Vec<Ipv4Net>,
}

impl DsLitePlan {
    /// `None` without DS-Lite.
    pub fn new(settings: &Settings) -> Result<Option<Self>, SettingsError> {
        let Some(&DsLiteSettings { address, mtu, ref sources }) = settings.ds_lite() else { return Ok(None) };
        if !settings.nat.enabled {
            let remedy = "enable it with a `nat.pool`; `subscribers.prefixes` may be empty";
            return Err(error("nat.enabled", "is false, but `[ipv6.ds_lite]` needs it", remedy));
        }
        if !ipv6::is_routable(address) {
            return Err(error(ADDRESS, format!("is {address}"), "use a global unicast address of your own"));
        }
        let of_subscribers =
            settings.ipv6.iter().flat_map(|it| &it.prefixes).map(|it| (it.prefix, "ipv6.prefixes"));
        let of_nat64 = settings.nat64_prefixes().iter().map(|&it| (it, "ipv6.nat64.prefixes"));
        if let Some((prefix, list)) = of_subscribers.chain(of_nat64).find(|(it, _)| it.contains(&address)) {
            let problem = format!("is {address}, which is in {prefix} of `{list}`");
            return Err(error(ADDRESS, problem, "use an address that has no other use"));
        }
        if let Some(mtu) = mtu.filter(|mtu| !(ipv6::LEAST_MTU..=u16::MAX.into()).contains(mtu)) {
            let remedy = format!("choose from {} to {}", ipv6::LEAST_MTU, u16::MAX);
            return Err(error("ipv6.ds_lite.mtu", format!("is {mtu}"), remedy));
        }
        check::addresses(
            SOURCES,
            sources.iter().map(|&it| check::prefix(SOURCES, it)).collect::<Result<_, _>>()?,
        )?;
        let mut path = settings.path.clone();
        path.mtu = Some(Path::new(&path)?.mtu.min(mtu.unwrap_or(usize::MAX)) - ipv6::HEADER_LEN);
        path.icmp_source = Some(WELL_KNOWN);
        Ok(Some(Self { address, path: Path::new(&path)?, sources: sources.clone() }))
    }

    /// Whether a home may send from this address (RFC 6333, section 11).
    #[inline(always)]
    pub fn allows(&self, source: Ipv4Addr) -> bool {
        self.sources.iter().any(|it| it.contains(&source))
    }

    /// Whether it serves every host that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        let ours = Ipv4Net::aggregate(&self.sources);
        other.sources.iter().all(|theirs| ours.iter().any(|ours| ours.contains(theirs)))
    }
}
