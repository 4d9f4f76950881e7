//! The NAT's sections of the configuration. `examples/keel.toml` explains every setting.

use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use keel_functions::{
    FirewallSettings, FlowSettings, Ipv6Settings, LogSettings, NatSettings, PathSettings, PcpSettings, Plan,
    SubscriberSettings, Timeouts,
};
pub use keel_node::config::*;
use keel_node::function::{self, Plan as _};
use keel_packet::ipv6::LEAST_MTU;
use keel_seal::KeyRing;

use crate::plan::NO_SESSIONS;
pub use crate::plan::bgp::Bgp;
pub use crate::plan::floods::{Blackhole, Floods};
use crate::plan::layout_table::read_into;
use crate::plan::node_plan::NodePlan;
pub use crate::plan::radius::{Radius, RadiusClient};
use crate::plan::requirements::lacks_of;
use crate::template::Templates;

/// The sections as they are written.
#[derive(serde::Deserialize)]
pub struct NatSections {
    subscribers: SubscriberSettings,
    #[serde(default)]
    flows: FlowSettings,
    #[serde(default)]
    timeouts: Timeouts,
    #[serde(default)]
    nat: NatSettings,
    #[serde(default)]
    firewall: FirewallSettings,
    #[serde(default)]
    path: PathSettings,
    #[serde(default)]
    log: LogSettings,
    ipv6: Option<Ipv6Settings>,
    pcp: Option<PcpSettings>,
    bgp: Option<Bgp>,
    #[serde(default)]
    floods: Floods,
    radius: Option<Radius>,
}

impl Sections for NatSections {
    fn plan(
        self,
        &Site { cluster, wire, hand_off_mtu, folder, was_shown, .. }: &Site<'_>,
    ) -> Result<Arc<dyn function::Plan>> {
        let Self {
            mut subscribers,
            flows,
            timeouts,
            nat,
            firewall,
            mut path,
            mut log,
            ipv6,
            pcp,
            bgp,
            floods,
            radius,
        } = self;
        bgp.iter().try_for_each(Bgp::check)?;
        subscribers.classes.iter_mut().try_for_each(|class| read_into(class, folder))?;
        ensure!(
            log.directory.as_ref().is_none_or(|directory| !directory.as_os_str().is_empty()),
            "`log.directory` is empty; name a folder, or leave it out to keep no log"
        );
        ensure!(
            bgp.is_none() || nat.enabled,
            "`[bgp]` announces the pool, and `nat.enabled` is false; remove that section, and use `ecmp` steering"
        );
        if let Some(blackhole) = &floods.blackhole {
            blackhole.check()?;
            ensure!(
                nat.enabled,
                "`floods.blackhole` moves subscribers to other addresses, and `nat.enabled` is false; leave it out"
            );
            ensure!(
                bgp.as_ref().is_none_or(|bgp| bgp.routes_file != blackhole.routes_file),
                "`floods.blackhole.routes_file` is the same as `bgp.routes_file`; name another file"
            );
        }
        let radius = radius.map(|it| it.checked(folder)).transpose()?;
        ensure!(
            radius.is_none() || log.directory.is_some(),
            "`[radius]` keeps its messages in the log, and there is no `log.directory`; set that on every node"
        );
        ensure!(radius.is_none() || subscribers.max_sessions.is_some() || was_shown, NO_SESSIONS);
        for (index, realm) in radius.iter().flat_map(|it| &it.clients).map(|it| it.realm).enumerate() {
            ensure!(
                realm.is_none_or(|id| wire.inside.realms && wire.realm_numbers().contains(id)),
                "`radius.clients[{index}].realm` is no realm that `wire.inside` can carry; correct it, or leave it out"
            );
        }
        log.templates.iter().try_for_each(|it| Templates::new(it).map(drop))?;
        for (index, it) in log.more_collectors.iter().enumerate() {
            let checked = it.templates.iter().try_for_each(|it| Templates::new(it).map(drop));
            checked.map_err(|error| error.context(format!("in `log.more_collectors[{index}]`")))?;
        }
        check_ipv6(ipv6.is_some(), wire, cluster.mtu, hand_off_mtu)?;
        check_realms(&subscribers, wire)?;
        let fits_hand_off = PathSettings::USUAL_MTU.min(hand_off_mtu);
        path.mtu = Some(path.mtu.unwrap_or(fits_hand_off).min(wire.packet_mtu()));
        path.icmp_source.get_or_insert(wire.inside.address);
        let functions = keel_functions::Settings {
            subscribers,
            flows,
            timeouts,
            nat,
            firewall,
            path,
            log: log.clone(),
            ipv6,
            pcp,
        };
        let plan = Plan::new(functions, cluster.shards)?;
        let (records, needed) =
            (plan.records_per_shard() - plan.sessions_per_shard(), plan.records_for_first_flow());
        ensure!(
            records >= needed,
            "`flows.max` leaves each shard {records} records, and one flow may take {needed}; raise it to {} or more",
            needed * usize::from(cluster.shards)
        );
        log.directory = log.directory.map(|directory| folder.join(directory));
        for tls in log.tls.iter_mut().chain(log.more_collectors.iter_mut().filter_map(|it| it.tls.as_mut())) {
            let files = [&mut tls.ca_file].into_iter().chain(&mut tls.cert_file).chain(&mut tls.key_file);
            files.for_each(|file| *file = folder.join(&file));
        }
        let mut plan = NodePlan::new(plan, log, bgp);
        (plan.takes_realms, plan.wire_lacks) = (wire.inside.realms, lacks_of(wire));
        (plan.floods, plan.radius) = (floods, radius);
        policy::check_length(plan.policy(), "`firewall.rules` and the other lists")
            .map_err(|error| anyhow!("{error}; join their prefixes"))?;
        Ok(Arc::new(plan))
    }
}

/// Any node may come to own any shard, so all must be able to carry what the cluster has.
fn check_ipv6(has_ipv6: bool, wire: &Wire, cluster_mtu: usize, hand_off_mtu: usize) -> Result<()> {
    let is_on_wire = wire.inside.ipv6_address.is_some();
    if !has_ipv6 {
        ensure!(
            !is_on_wire,
            "`wire.inside.ipv6_address` is set, but there is no `[ipv6]`; add that section, or leave the address out"
        );
        return Ok(());
    }
    ensure!(
        is_on_wire,
        "there is an `[ipv6]`, but no `wire.inside.ipv6_address`; give the node and its routers one on each side"
    );
    for (setting, mtu, left) in
        [("wire.mtu", wire.mtu, wire.packet_mtu()), ("cluster.mtu", cluster_mtu, hand_off_mtu)]
    {
        ensure!(
            left >= LEAST_MTU,
            "`{setting}` is {mtu}, which leaves {left} bytes for a packet, and IPv6 needs {LEAST_MTU}; raise it to {}",
            mtu + LEAST_MTU - left
        );
    }
    Ok(())
}

/// A node that takes no realms at all is told so once its plan is made.
fn check_realms(subscribers: &SubscriberSettings, wire: &Wire) -> Result<()> {
    let numbers = wire.realm_numbers();
    for (index, realm) in subscribers.realms.iter().enumerate().filter(|_| wire.inside.realms) {
        ensure!(
            numbers.contains(realm.id),
            "`subscribers.realms[{index}].id` is {}; choose a {} from 1 to {} that neither `wire.inside` nor `wire.outside` has",
            realm.id,
            if wire.listen.is_some() { "VNI" } else { "VLAN" },
            numbers.highest
        );
    }
    Ok(())
}

/// Some subscribers as an option of a command: an address or a prefix, and after a `%` its realm.
pub(crate) fn parse_subscribers(text: &str) -> Result<ipnet::IpNet, String> {
    keel_functions::Realm::read(text, keel_node::config::parse_any_prefix)
}

/// A whole configuration, with the NAT's part at hand. It stands in for the runtime's wherever that is wanted.
#[derive(Clone)]
pub struct Config {
    /// The same, as the runtime has it.
    pub common: keel_node::config::Config,
    /// What the network functions do.
    pub plan: Arc<Plan>,
    /// Where the log of port blocks goes.
    pub log: LogSettings,
    /// Present if the node announces its shards' addresses.
    pub bgp: Option<Bgp>,
    /// What it does about floods from outside.
    pub floods: Floods,
    /// Present if it takes accounting messages.
    pub radius: Option<Radius>,
}

impl Config {
    /// Whether its records need room for more than an IPv4 address.
    pub fn has_wide_records(&self) -> bool {
        self.plan.has_ipv6() || self.common.wire.inside.realms
    }

    /// Reads and checks a file, and the key that it names.
    pub fn load(path: &Path) -> Result<Self> {
        keel_node::config::Config::load::<NatSections>(path).map(Self::of)
    }

    /// Reads and checks a file alone, for another machine. The result has a key that is no cluster's.
    pub fn load_without_keys(path: &Path) -> Result<Self> {
        keel_node::config::Config::load_without_keys::<NatSections>(path).map(Self::of)
    }

    /// Checks the text of a file. `read_key` is given `cluster.key_file`.
    pub fn parse(text: &str, read_key: impl FnOnce(&Path) -> Result<KeyRing>) -> Result<Self> {
        keel_node::config::Config::parse::<NatSections>(text, read_key).map(Self::of)
    }

    /// The same, with one of `log.more_collectors` in the place of `log.collector`.
    pub(crate) fn with_collector(&self, collector: &keel_functions::FurtherCollector) -> Self {
        Self { log: self.log.with_collector(collector), ..self.clone() }
    }

    pub(crate) fn of(common: keel_node::config::Config) -> Self {
        let NodePlan { plan, log, bgp, floods, radius, .. } = common.plan.downcast();
        Self {
            plan: plan.clone(),
            log: log.clone(),
            bgp: bgp.clone(),
            floods: floods.clone(),
            radius: radius.clone(),
            common,
        }
    }
}

impl Deref for Config {
    type Target = keel_node::config::Config;

    fn deref(&self) -> &Self::Target {
        &self.common
    }
}

impl DerefMut for Config {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.common
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../examples/keel.toml");
    const WITH_IPV6: &str = include_str!("../../../examples/ipv6.toml");

    fn parse(text: &str) -> Result<Config> {
        Config::parse(text, |_| Ok("0".repeat(64).parse()?))
    }

    #[test]
    fn a_mistake_between_the_runtimes_settings_and_the_pool_is_named() {
        let memif = EXAMPLE.replace("\nlisten", "\n#").replace("\ntunnel", "\n#").replace("\nvni", "\nmemif");
        for (text, named) in [
            (EXAMPLE.replace("# shards = 48", "shards = 300"), "cluster.shards"),
            (
                memif + "[wire.memif]\nsocket = '/run/s'\n[wire.peers]\nmemif = 2\naddress = '198.18.0.7/24'",
                "nat.pool",
            ),
        ] {
            let error = format!("{:#}", parse(&text).err().expect(named));
            assert!(error.contains(named), "{error}");
        }
    }

    #[test]
    fn a_mistake_is_shown_in_its_line_whoever_reads_the_section() {
        for (right, wrong, words) in [
            (
                "\n[nat]",
                "\n[nta]",
                "unknown field `nta`, expected one of `based_on_version`, `based_on_digest`, `node`",
            ),
            ("\n[wire]", "\n[wier]", "`timeouts`, `nat`"),
            ("\n# port_block = 64", "\nport_block = true", "invalid type"),
            ("\n# workers = 1", "\nworkers = true", "invalid type"),
        ] {
            let line = 2 + EXAMPLE[..EXAMPLE.find(right).unwrap()].matches('\n').count();
            let error = parse(&EXAMPLE.replace(right, wrong)).err().expect(wrong).to_string();
            assert!(
                [&format!("at line {line},"), wrong.trim(), words].iter().all(|it| error.contains(it)),
                "{error}"
            );
        }
    }

    #[test]
    fn the_defaults_in_the_example_are_the_real_ones() {
        let is_default = |line: &&str| line.split(' ').nth(1) == Some("=");
        let lines = EXAMPLE.lines().map(|line| line.strip_prefix("# ").filter(is_default).unwrap_or(line));
        let (spelt_out, plain) =
            (parse(&lines.collect::<Vec<_>>().join("\n")).unwrap(), parse(EXAMPLE).unwrap());
        let settings =
            |config: &Config| format!("{:?}", (&config.node, &config.cluster, &config.wire, config.spec()));
        assert_eq!(settings(&spelt_out), settings(&plain));
    }

    #[test]
    fn the_largest_transaction_fits_a_batch_at_the_smallest_mtu() {
        let with_mtu = |mtu| parse(&EXAMPLE.replacen("# mtu = 1500", &format!("mtu = {mtu}"), 1)).ok();
        let smallest = (0..1500).find_map(with_mtu).unwrap();
        let (room, needed) = (
            smallest.engine_settings(0).message_bytes,
            keel_state::Settings::safe_message_bytes::<keel_functions::Flow>(),
        );
        assert!(room >= needed, "an MTU of {} leaves {room} bytes of {needed}", smallest.cluster.mtu);
    }

    #[test]
    fn the_largest_wide_transaction_fits_too() {
        let with_mtu = |mtu| parse(&WITH_IPV6.replace("[cluster]", &format!("[cluster]\nmtu = {mtu}"))).ok();
        let room = (0..1500).find_map(with_mtu).unwrap().engine_settings(0).message_bytes;
        assert!(room >= keel_state::Settings::safe_message_bytes::<keel_functions::Flow<crate::Wide>>());
    }

    #[test]
    fn a_node_has_ipv6_throughout_or_not_at_all() {
        let (text, without) = (WITH_IPV6, parse(EXAMPLE).unwrap());
        let with = parse(text).unwrap();
        for (one, other) in [(&with, &without), (&without, &with)] {
            assert!(one.check_fixed_settings(&other.spec()).unwrap_err().to_string().contains("`[ipv6]`"));
            // The spec of a cluster that an earlier release founded does not say.
            assert!(one.plan.with_policy(other.plan.policy()).unwrap_err().to_string().contains("`[ipv6]`"));
        }
        for (right, wrong, named) in [
            ("ipv6_address = \"2001:db8:0:1::a\"", "", "wire.inside.ipv6_address"),
            ("ipv6_address = \"2001:db8:0:2::1\"", "", "wire.outside.routers"),
            ("2001:db8:0:1::a", "2001:db8:0:1::1", "twice"),
            ("2001:db8:0:1::a", "ff02::1", "wire.inside"),
            (
                "[[wire.inside.routers]]",
                "[[wire.inside.routers]]\nroutes = ['0.0.0.0/0']",
                "wire.inside.routers",
            ),
            (
                "[[wire.inside.routers]]",
                "[[wire.inside.routers]]\nroutes = ['0.0.0.0/0', '2001:db8:100::/41']",
                "of `ipv6.prefixes`",
            ),
        ] {
            let error = format!("{:#}", parse(&text.replacen(right, wrong, 1)).err().expect(wrong));
            assert!(error.contains(named), "{error}");
        }
    }

    /// `keel apply` compares the two lists for every node, and so does a node that starts.
    #[test]
    fn a_node_lacks_what_a_realm_needs_unless_its_wire_can_carry_that_number() {
        let on_vxlan = EXAMPLE.replace("\n[wire.inside]", "\n[wire.inside]\nrealms = true");
        let on_vlans = on_vxlan
            .replace("\nlisten", "\n#")
            .replace("\ntunnel", "\n#")
            .replace("\nvni", "\ninterface = 'eth1'\nvlan");
        let applying = on_vxlan.replace("\nvni = ", "\nvni = 77");
        for node in [on_vxlan, on_vlans].map(|text| parse(&text).unwrap()) {
            let own = node.wire.networks().map(|(_, it)| it.vni.or(it.vlan.map(u32::from)).unwrap());
            for id in [own[0], own[1], 4094, 4095] {
                let realm = format!("[[subscribers.realms]]\nid = {id}\nprefixes = ['10.0.0.0/8']");
                let wanted = parse(&format!("{applying}\n{realm}")).unwrap().common.plan;
                let lacks = node.common.plan.with_policy(wanted.policy()).unwrap().lacks();
                let is_refused = wanted.needs().iter().any(|it| lacks.contains(it));
                assert_eq!(is_refused, !node.wire.realm_numbers().contains(id), "{id} with {lacks:?}");
            }
        }
    }

    #[test]
    fn routes_may_cover_a_prefix_between_them() {
        let halves = "routes = ['100.96.0.0/11', '100.64.0.0/11']";
        parse(&EXAMPLE.replacen(r#"# routes = ["0.0.0.0/0", "::/0"]"#, halves, 1)).unwrap();
    }

    #[test]
    fn a_node_that_would_lay_out_state_differently_is_refused() {
        let spec = parse(EXAMPLE).unwrap().spec();
        let other = parse(&EXAMPLE.replace("# port_block = 64", "port_block = 32")).unwrap();
        assert!(other.check_fixed_settings(&spec).unwrap_err().to_string().contains("nat.port_block"));
    }
}
