//! Which packets are for a gateway, or for PCP.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use keel_packet::{Endpoint, Protocol, ipv4};
use keel_state::{ShardId, Side};

use super::check::{self, error};
use super::{Plan, SettingsError};
use crate::ftp::{CONTROL_PORT, DATA_PORT};
use crate::{Gateway, PcpSettings, Policy, PortSet, SubscriberId};

/// Where TFTP's servers take requests.
pub(crate) const TFTP_PORT: u16 = 69;
/// How long a server has to call.
pub(crate) const INVITATION_MS: u32 = 60_000;
/// No command is put to the rules more often.
const MOST_CALLING_PORTS: usize = 64;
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
    has_ftp: bool,
    has_tftp: bool,
    /// One source port of each stretch that all rules treat alike.
    calling_ports: Vec<u16>,
}

impl Gateways {
    pub fn new(policy: &Policy, has_nat: bool) -> Self {
        let [has_ftp, has_tftp] = [Gateway::Ftp, Gateway::Tftp].map(|it| has_nat && policy.has_gateway(it));
        let control_port = if has_ftp || policy.nat.had_ftp_gateway { CONTROL_PORT.into() } else { NO_PORT };
        let of_classes = policy.subscribers.classes.iter().flat_map(|it| &it.rules);
        let named = of_classes.chain(&policy.firewall.rules).flat_map(|it| &it.source_ports);
        let edges = named.flat_map(PortSet::ranges).flat_map(|it| [*it.start(), it.end().saturating_add(1)]);
        let calling_ports =
            Vec::from_iter(BTreeSet::from_iter(edges.chain([1, DATA_PORT]).filter(|&it| it > 0)));
        Self { control_port, has_ftp, has_tftp, calling_ports }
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

    #[inline(always)]
    pub(crate) fn has_gateway_for_any(&self, gateway: Gateway) -> bool {
        match gateway {
            Gateway::Ftp => self.gateways.has_ftp,
            Gateway::Tftp => self.gateways.has_tftp,
        }
    }

    /// The gateway for which the flow of an `inside` end to this remote `port` is an invitation, if any.
    #[inline(always)]
    pub(crate) fn gateway_for(
        &self,
        inside: impl Endpoint,
        protocol: Protocol,
        port: u16,
    ) -> Option<Gateway> {
        let gateway = match (protocol, port) {
            (Protocol::Tcp, 0) => Gateway::Ftp,
            (Protocol::Udp, TFTP_PORT) => Gateway::Tftp,
            _ => return None,
        };
        self.has_gateway(self.subscriber_at(inside), gateway).then_some(gateway)
    }

    /// Whether an FTP `server` may have a port that the rules let it call from, if it is invited to these ends.
    pub(crate) fn lets_server_call<E: Endpoint>(&self, server: E, [inside, external]: [E; 2]) -> bool {
        let admits = |&port: &u16| {
            self.admits(
                Side::Outside,
                Protocol::Tcp,
                [server.with_port(port), external],
                Some(inside),
                |_| {},
            )
            .is_ok()
        };
        let ports = &self.gateways.calling_ports;
        self.has_gateway(self.subscriber_at(inside), Gateway::Ftp)
            && (ports.len() > MOST_CALLING_PORTS || ports.iter().any(admits))
    }

    /// Whether a subscriber may have leases in a shard.
    pub(crate) fn may_lease(&self, shard: ShardId, subscriber: Ipv4Addr) -> bool {
        self.pcp().is_some()
            && self.shard_of_inside(subscriber.into()) == Some(shard)
            && self.class_of(subscriber).translation.is_some()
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
