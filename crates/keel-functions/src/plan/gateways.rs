//! Which packets are for a gateway, or for PCP.

use std::net::IpAddr;

use keel_packet::{Protocol, ipv4};

use super::check::{self, error};
use super::{Plan, SettingsError, Translation};
use crate::ftp::CONTROL_PORT;
use crate::{Filtering, Gateway, Mapping, PcpSettings, Policy, SubscriberId};

/// Where TFTP's servers take requests.
const TFTP_PORT: u16 = 69;
/// No port has this number.
const NO_PORT: u32 = 1 << u16::BITS;
/// RFC 6887, section 15.
const LONGEST_LEASE_S: usize = 86_400;
/// One request may end them all.
const MOST_MAPPINGS: usize = 1024;

/// What every packet or new flow asks, in one comparison each.
#[derive(Debug)]
pub(super) struct Gateways {
    control_port: u32,
    has_any: bool,
}

impl Gateways {
    pub fn new(policy: &Policy, has_nat: bool) -> Self {
        let [has_ftp, has_tftp] = [Gateway::Ftp, Gateway::Tftp].map(|it| has_nat && policy.has_gateway(it));
        let control_port = if has_ftp || policy.nat.had_ftp_gateway { CONTROL_PORT.into() } else { NO_PORT };
        Self { control_port, has_any: has_ftp || has_tftp }
    }
}

impl Plan {
    /// Whether packets with this remote port must go whole to FTP's gateway.
    #[inline(always)]
    pub(crate) fn is_control_port(&self, port: u16) -> bool {
        u32::from(port) == self.gateways.control_port
    }

    /// Whether that gateway is on for anybody, or ever was.
    pub(super) fn has_read_ftp(&self) -> bool {
        self.is_control_port(CONTROL_PORT)
    }

    pub(crate) fn has_gateway(&self, subscriber: SubscriberId, gateway: Gateway) -> bool {
        self.class_of(subscriber).gateways.contains(&gateway)
    }

    /// The `translation` of a subscriber's flow to this remote `port`, such that the server can call back if a gateway says so.
    #[inline(always)]
    pub(super) fn for_gateways(
        &self,
        translation: Translation,
        subscriber: SubscriberId,
        protocol: Protocol,
        port: u16,
    ) -> Translation {
        if port > TFTP_PORT || !self.gateways.has_any {
            return translation;
        }
        let gateway = match (protocol, port) {
            (Protocol::Tcp, 0) => Gateway::Ftp,
            (Protocol::Udp, TFTP_PORT) => Gateway::Tftp,
            _ => return translation,
        };
        match self.has_gateway(subscriber, gateway)
            && translation.filtering == Filtering::AddressAndPortDependent
        {
            true => Translation {
                mapping: Mapping::EndpointIndependent,
                filtering: Filtering::AddressDependent,
                ..translation
            },
            false => translation,
        }
    }

    /// `[pcp]`.
    #[inline]
    pub(crate) fn pcp(&self) -> Option<PcpSettings> {
        self.policy().pcp
    }

    pub(crate) fn is_pcp_server(&self, address: IpAddr) -> bool {
        self.pcp().is_some_and(|it| address == it.address)
    }

    pub(super) fn check_pcp(&self) -> Result<(), SettingsError> {
        let Some(PcpSettings { address, mapping_limit, max_lifetime_s }) = self.pcp() else { return Ok(()) };
        let wrong =
            |problem: &str, remedy| Err(error("pcp.address", format!("is {address}, {problem}"), remedy));
        match &self.nat {
            None => return wrong("but `nat.enabled` is false", "remove `[pcp]`"),
            Some(nat) if nat.owns(address) || !ipv4::is_routable(address) => {
                return wrong("which is in a pool, or is no host's", "use 192.0.0.9, as RFC 7723 does");
            }
            Some(_) => {}
        }
        check::count("pcp.mapping_limit", mapping_limit as usize, MOST_MAPPINGS)?;
        check::count("pcp.max_lifetime_s", max_lifetime_s as usize, LONGEST_LEASE_S).map(drop)
    }
}
