//! What the NAT needs of a node, its machine and its network.

use std::io::ErrorKind;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use keel_node::config::machine::try_to_write_in;
use keel_node::function::Requirements;
use keel_node::wire::{RealmNumbers, Wire};

use super::node_plan::NodePlan;
use crate::block_log::Files;
use crate::collector_tls::tls_config;

const TAKES_REALMS: &str = "wire.inside.realms";

const HAS_VXLAN: &str = "wire.listen";
const SIDES_NUMBERS: [&str; 4] =
    ["wire.inside.vni", "wire.inside.vlan", "wire.outside.vni", "wire.outside.vlan"];

impl Requirements for NodePlan {
    fn check_address(&self, address: IpAddr, user: &str) -> Result<()> {
        ensure!(
            !matches!(address, IpAddr::V4(address) if self.plan.gives_out(address)),
            "`nat.pool` has {address}, which is also {user}; take it out of the pool"
        );
        Ok(())
    }

    fn subscriber_prefixes(&self) -> Vec<IpNet> {
        self.plan.policy().subscriber_prefixes()
    }

    fn outside_routes(&self) -> Vec<IpNet> {
        self.plan.outside_routes()
    }

    fn needs(&self) -> Vec<String> {
        let realms = self.plan.policy().realms();
        let mut needs = chosen([
            ("log.directory", self.plan.has_log()),
            ("log.collector", self.plan.logs_flows()),
            (TAKES_REALMS, !realms.is_empty()),
            (HAS_VXLAN, realms.iter().any(|realm| realm.id > RealmNumbers::HIGHEST_VLAN)),
        ]);
        needs.extend(
            realms.iter().flat_map(|realm| SIDES_NUMBERS.map(|setting| other_than(setting, realm.id))),
        );
        needs
    }

    fn lacks(&self) -> Vec<String> {
        let unset = chosen([
            ("log.directory", self.log.directory.is_none()),
            ("log.collector", self.log.collector.is_none()),
            (TAKES_REALMS, !self.takes_realms),
        ]);
        [unset, self.wire_lacks.clone()].concat()
    }

    fn services(&self) -> Vec<(&'static str, &str)> {
        let more = self.log.more_collectors.iter().map(|it| ("log.more_collectors", it.address.as_str()));
        self.log.collector.iter().map(|collector| ("log.collector", collector.as_str())).chain(more).collect()
    }

    fn check_machine(&self, node: &str) -> Vec<anyhow::Error> {
        let log = self.log.directory.iter().map(|directory| {
            Files::check_folder(&directory.join(node)).with_context(|| {
            format!(
                "`log.directory` is {directory:?}; name a folder that the node's user can make and write to"
            )
        })
        });
        let of_blackholes = self.floods.blackhole.iter().map(|it| ("floods.blackhole", &it.routes_file));
        let routes =
            self.bgp.iter().map(|it| ("bgp", &it.routes_file)).chain(of_blackholes).map(|(section, file)| {
                let written = if file.is_dir() {
                    Err(ErrorKind::IsADirectory.into())
                } else {
                    try_to_write_in(file.parent().unwrap_or(file))
                };
                written.with_context(|| {
                    format!("`{section}.routes_file` is {file:?}; put it in a folder of the node's own")
                })
            });
        let tls = self.log.tls.iter().chain(self.log.more_collectors.iter().filter_map(|it| it.tls.as_ref()));
        let tls = tls.map(|files| tls_config(files).map(drop));
        let secrets = self.radius.iter().flat_map(|it| &it.clients).map(|it| it.secret().map(drop));
        log.chain(routes).chain(tls).chain(secrets).filter_map(Result::err).collect()
    }

    fn mtu(&self) -> Option<usize> {
        Some(self.plan.mtu())
    }

    fn rest(&self) -> Duration {
        self.plan.port_rest()
    }

    /// IPv6 and realms are always spread by ECMP.
    fn is_steered(&self) -> bool {
        self.bgp.as_ref().is_some_and(|bgp| bgp.steered_inside) && !self.plan.has_ipv6() && !self.takes_realms
    }
}

/// What keeps a node with this wire from carrying realms of some numbers.
pub(crate) fn lacks_of(wire: &Wire) -> Vec<String> {
    let numbers = wire.networks().map(|(_, it)| [it.vni, it.vlan.map(u32::from)]);
    let taken = SIDES_NUMBERS.iter().zip(numbers.as_flattened());
    let mut lacks = chosen([(HAS_VXLAN, wire.listen.is_none())]);
    lacks.extend(taken.filter_map(|(setting, &number)| Some(other_than(setting, number?))));
    lacks
}

fn other_than(setting: &str, number: u32) -> String {
    format!("{setting} != {number}")
}

fn chosen<const N: usize>(settings: [(&str, bool); N]) -> Vec<String> {
    settings.into_iter().filter(|&(_, is_chosen)| is_chosen).map(|(name, _)| name.to_owned()).collect()
}
