//! How long each flow may be idle, and whose packets count.

use std::hint::select_unpredictable;

use keel_packet::Protocol;
use keel_state::{ShardTime, Side, Timeout};

use super::check::{self, SettingsError};
use super::{INVITATION_MS, TFTP_PORT};
use crate::{Flow, Gateway, Layout, PortTimeout, Settings, Timeouts};

/// The resolution of a shard's time.
const SHORTEST_S: f64 = 0.001;
const DNS_PORT: usize = 53;

#[derive(Debug)]
pub(crate) struct IdleTimeouts {
    pub tcp: Timeout,
    pub tcp_transitory: Timeout,
    icmp: Timeout,
    /// For the ports that have none of their own.
    pub udp: Timeout,
    /// By destination port. The last entry stands for all the ports from there up, which keeps the usual table in the cache.
    udp_ports: Vec<UdpPort>,
    /// Of them all.
    pub longest: Timeout,
}

#[derive(Clone, Copy, Debug)]
struct UdpPort {
    timeout: Timeout,
    is_for_queries: bool,
}

impl IdleTimeouts {
    pub(super) fn new(section: &str, settings: &Timeouts) -> Result<Self, SettingsError> {
        let seconds = |key: &str, value| check::seconds(&format!("{section}.{key}"), value, SHORTEST_S);
        let udp = seconds("udp_s", settings.udp_s)?;
        let listed =
            settings.udp_by_port.iter().map(|it| &it.destination_ports).chain([&settings.query_ports]);
        let highest = listed.flat_map(|ports| ports.ranges().last()).map(|range| usize::from(*range.end()));
        let usual = UdpPort { timeout: udp.into(), is_for_queries: false };
        let mut udp_ports = vec![usual; highest.fold(DNS_PORT, usize::max) + 2];
        udp_ports[DNS_PORT].timeout = seconds("dns_s", settings.dns_s)?.min(udp).into();
        for (index, PortTimeout { destination_ports, idle_s }) in
            settings.udp_by_port.iter().enumerate().rev()
        {
            let entry = format!("udp_by_port[{index}]");
            check::ports(&format!("{section}.{entry}.destination_ports"), Some(destination_ports))?;
            let timeout = seconds(&format!("{entry}.idle_s"), *idle_s)?.into();
            destination_ports.iter().for_each(|port| udp_ports[usize::from(port)].timeout = timeout);
        }
        settings.query_ports.iter().for_each(|port| udp_ports[usize::from(port)].is_for_queries = true);
        let tcp = seconds("tcp_s", settings.tcp_s)?.into();
        let tcp_transitory = seconds("tcp_transitory_s", settings.tcp_transitory_s)?.into();
        let icmp = seconds("icmp_s", settings.icmp_s)?.into();
        let longest =
            udp_ports.iter().map(|port| port.timeout).chain([tcp_transitory, icmp]).fold(tcp, Timeout::max);
        Ok(Self { tcp, tcp_transitory, icmp, udp: usual.timeout, udp_ports, longest })
    }

    /// With TFTP's gateway, a request is a query. Its server could otherwise prolong its own invitation.
    pub(super) fn for_gateways(mut self, settings: &Settings) -> Self {
        let of_classes = settings.subscribers.classes.iter().flat_map(|it| &it.gateways);
        if of_classes.chain([&settings.nat.gateways]).any(|it| it.contains(&Gateway::Tftp)) {
            let (port, usual) = (usize::from(TFTP_PORT), self.udp_ports[self.udp_ports.len() - 1]);
            self.udp_ports.resize(self.udp_ports.len().max(port + 2), usual);
            self.udp_ports[port].is_for_queries = true;
        }
        self
    }

    /// For any flow, even one that has had no packet.
    pub fn of_flow<L: Layout>(&self, flow: &Flow<L>) -> Timeout {
        let timeout = self.of(flow.protocol(), flow);
        if flow.is_invitation() { timeout.min(Timeout::from_millis(INVITATION_MS)) } else { timeout }
    }

    /// The flow's `protocol` is given apart, since the packet path is compiled for each.
    #[inline(always)]
    pub fn of<L: Layout>(&self, protocol: Protocol, flow: &Flow<L>) -> Timeout {
        match protocol {
            Protocol::Tcp => select_unpredictable(flow.tcp.carries_data(), self.tcp, self.tcp_transitory),
            Protocol::Udp => self.udp_port_of(flow).timeout,
            Protocol::Icmp => self.icmp,
            Protocol::Gre | Protocol::Esp | Protocol::SixInFour => self.udp,
        }
    }

    /// The deadline of a flow that its subscriber opened, after a packet from `side`.
    #[inline(always)]
    pub fn deadline_of_own<L: Layout>(
        &self,
        protocol: Protocol,
        flow: &Flow<L>,
        side: Side,
        now: ShardTime,
    ) -> ShardTime {
        let is_answer = (side == Side::Outside) & self.is_query(protocol, flow);
        select_unpredictable(is_answer, flow.deadline, now.after(self.of(protocol, flow)))
    }

    /// Whether a flow that its subscriber opened is a *query*, which no packet from outside prolongs.
    #[inline(always)]
    pub fn is_query<L: Layout>(&self, protocol: Protocol, flow: &Flow<L>) -> bool {
        match protocol {
            Protocol::Tcp | Protocol::Gre | Protocol::Esp | Protocol::SixInFour => false,
            Protocol::Udp => self.udp_port_of(flow).is_for_queries,
            Protocol::Icmp => true,
        }
    }

    /// The timeout of a UDP flow, if its port has a shorter one than others. Its external port then rests for no longer, or
    /// else resting ports would use up the blocks and records that the short timeout is there to free.
    #[inline(always)]
    pub fn shortened_ms<L: Layout>(&self, flow: &Flow<L>) -> Option<u32> {
        let timeout = self.udp_port_of(flow).timeout;
        select_unpredictable(flow.is(Protocol::Udp) & (timeout < self.udp), Some(timeout.millis()), None)
    }

    #[inline(always)]
    fn udp_port_of<L: Layout>(&self, flow: &Flow<L>) -> UdpPort {
        self.udp_ports[usize::from(flow.service_port()).min(self.udp_ports.len() - 1)]
    }
}
