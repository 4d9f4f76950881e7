//! The NAT's settings, as the runtime sees them.

pub(crate) mod bgp;
mod filter;
pub(crate) mod floods;
#[cfg(test)]
mod lane_tests;
pub(crate) mod layout_table;
pub(crate) mod node_plan;
pub(crate) mod radius;
mod records;
pub(crate) mod requirements;
#[cfg(test)]
mod shown_tests;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use keel_etcd::MOST_POLICY_TEXT;
use keel_functions::{CollectorProtocol, Occupancy, Placement, Settings};
use keel_node::config::policy;
use keel_node::function::{self, Policy};
use keel_packet::rss::{Abilities, Lanes};
use keel_state::{DerivedSize, Format, ShardId, Side};
use toml::{Table, Value};

pub use self::filter::Filter;
pub(crate) use self::filter::read;
pub use self::node_plan::NodePlan;
pub(crate) use self::node_plan::within;
use crate::block_log::{Chronicle, Files, FlowStore, Salvage};
use crate::process::calendar_ms;

const POOL: &str = "nat.pool";
const OVER_UDP: &str = "is over UDP, so no node can tell if the collector misses events; \
    use TCP, or watch its sequence numbers and run `keel resend`";
const NO_ACCOUNTS: &str = "NetFlow 9 has no field for an account, so the collector is sent nothing of `[radius]`; \
    use IPFIX or syslog, or ask `keel who`";
pub(crate) const NO_SESSIONS: &str = "`[radius]` needs room for its sessions, and answers no message without; set \
    `subscribers.max_sessions` to the number of addresses and prefixes in the BNGs' pools";
/// What may follow the value of `nat.enabled` in the cluster's spec.
pub(crate) const WITH_REALMS: &str = " (with `wire.inside.realms`)";
/// The longest policy, with the addresses that have been added and retired. What etcd takes beyond that is for the released ones.
const MOST_BYTES_GROWN: usize = 740_000;

/// What a policy of format 16 cannot have, and a file that its release is to read.
const NEW_IN_FORMAT_17: &[&str] = &["nat.dealt_for_ipv6", Placement::DEALT_FOR_IPV6];

impl function::Plan for NodePlan {
    fn policy(&self) -> &Policy {
        &self.policy
    }

    fn with_policy(&self, policy: &Policy) -> Result<Arc<dyn function::Plan>> {
        let mut next = self.around(self.plan.with_policy(&policy.read()?)?);
        (next.policy.cluster, next.policy.origin) = (policy.cluster, policy.origin.clone());
        next.go_on_avoiding(self);
        Ok(Arc::new(next))
    }

    fn fixed_settings(&self) -> BTreeMap<String, String> {
        let mut fixed = self.plan.fixed_settings();
        // It decides the layout of the records, unless IPv6 has. A name of its own would not be compared in a cluster that is older.
        if self.takes_realms && !self.plan.has_ipv6() {
            *fixed.entry("nat.enabled".to_owned()).or_default() += WITH_REALMS;
        }
        fixed
    }

    fn records_per_shard(&self) -> usize {
        self.plan.records_per_shard()
    }

    fn flows_per_shard(&self) -> usize {
        self.plan.flows_per_shard()
    }

    fn has_log(&self) -> bool {
        self.plan.has_log()
    }

    fn derived_size(&self) -> DerivedSize {
        self.plan.table_size().derived
    }

    fn derived_units(&self) -> [&'static str; 3] {
        ["subscribers", "addresses", "sessions"]
    }

    fn derived_bytes(&self) -> usize {
        Occupancy::bytes_for(&self.plan)
    }

    fn sections(&self) -> Result<Table> {
        let mut settings = self.plan.settings();
        settings.nat.placement = Some(self.plan.placement());
        let mut sections = Table::try_from(settings)?;
        sections.retain(|name, _| self.policy.settings.contains_key(name));
        // TOML cannot add a `[[firewall.rules]]` to `rules = []`.
        for (section, list) in [("firewall", "rules"), ("nat", "bypass"), ("timeouts", "udp_by_port")] {
            if let Some(Value::Table(section)) = sections.get_mut(section) {
                section.retain(|name, value| name != list || *value != Value::Array(Vec::new()));
            }
        }
        Ok(sections)
    }

    fn with_sections(&self, sections: Table) -> Result<Arc<dyn function::Plan>> {
        let settings = Settings { path: self.plan.settings().path, ..sections.try_into()? };
        let mut next = self.around(keel_functions::Plan::new(settings, self.plan.shards())?);
        next.policy.cluster = self.policy.cluster;
        Ok(Arc::new(next))
    }

    fn has_placement_of(&self, other: &dyn function::Plan) -> bool {
        self.plan.has_placement_of(within(other))
    }

    fn new_settings(&self) -> Vec<(String, Format)> {
        NEW_IN_FORMAT_17.iter().map(|&it| (it.to_owned(), Format::of_runtime(17))).collect()
    }

    fn policy_with_rest(&self, rest: Duration) -> Policy {
        Policy { settings: Policy::of(&self.plan.policy_with_rest(rest)).settings, ..self.policy.clone() }
    }

    fn policy_of_file(&self) -> Policy {
        Policy { cluster: self.policy.cluster, ..Policy::of(&self.plan.policy_of_file()) }
    }

    /// No step may be too long to be replaced. No added address is ever forgotten, so that could be for good.
    fn steps_to(&self, wanted: &dyn function::Plan, format: Format) -> Result<Vec<Policy>> {
        let mut steps = keel_functions::Policy::steps(&self.plan, within(wanted))?;
        steps.iter_mut().for_each(|step| step.note_first_sessions(self.plan.policy(), calendar_ms()));
        let steps = Vec::from_iter(steps.into_iter().map(|step| step.in_format(format)));
        // What compression saves on the addresses is not counted on, but for those that follow a rule.
        let [as_text, stored] = policy::lengths(wanted.policy());
        let [was_text, was_stored] = policy::lengths(&self.policy_of_file());
        for (at, step) in steps.iter().enumerate() {
            // A step before the last has the old rules.
            let saved = if at + 1 < steps.len() { was_text - was_stored } else { as_text - stored };
            let (others, mut counted) = (step.without_followed(), Policy::of(step));
            let released = counted.settings["nat"]["released"].take().to_string().len();
            let [text_bytes, bytes] = policy::lengths(&counted);
            let bytes = bytes.max(policy::text(&Policy::of(&others)).len().saturating_sub(saved + released));
            ensure!(
                bytes <= MOST_BYTES_GROWN && text_bytes <= MOST_POLICY_TEXT,
                "with all the addresses that were ever added to `nat.pool`, the policy would take {bytes} bytes in etcd and \
                 {text_bytes} as text, and may take {MOST_BYTES_GROWN} and {MOST_POLICY_TEXT}; add fewer, or shorten `firewall.rules`"
            );
        }
        let mut steps = Vec::from_iter(steps.iter().map(Policy::of));
        steps.iter_mut().for_each(|step| step.cluster = self.policy.cluster);
        steps.last_mut().expect("there is always one").cluster = wanted.policy().cluster;
        Ok(steps)
    }

    fn check_successor(&self, next: &dyn function::Plan) -> Result<()> {
        let (old, new) = (self.plan.policy(), within(next).policy());
        ensure!(
            next.fixed_settings().get(POOL) == self.fixed_settings().get(POOL)
                && (new.version <= old.version || new.keeps_addresses_of(old)),
            "the cluster's policy would move addresses to other shards"
        );
        Ok(())
    }

    fn check_keeps_flows(&self, next: &dyn function::Plan) -> Result<()> {
        ensure!(
            within(next).has_subscribers_of(&self.plan),
            "taking addresses out of `subscribers.prefixes`, `ipv6.prefixes`, a realm or DS-Lite ends their flows, and so does \
             keeping none of `ipv6.nat64.prefixes`; add --rejudge to do that"
        );
        if let Some(subscriber) = self.plan.moved_subscriber(within(next)) {
            bail!(
                "{subscriber} would move to another shard as it gets or loses a fixed address, which ends its flows; add --rejudge \
                 to do that"
            );
        }
        Ok(())
    }

    fn check_return_keeps_flows(&self, earlier: &dyn function::Plan) -> Result<()> {
        ensure!(
            within(earlier).has_nat64_prefixes_of(&self.plan),
            "taking one of `ipv6.nat64.prefixes` away cuts off the hosts that use it; add --rejudge to do that"
        );
        self.check_keeps_flows(earlier)
    }

    fn founding_settings(&self) -> &[(&str, &str)] {
        &[
            (POOL, "change the pool with `keel apply`"),
            (Placement::LANES, "leave it out"),
            (Placement::DEALT_FOR_IPV6, "leave it out"),
        ]
    }

    fn policy_to_found(&self, fixed_settings: Option<&BTreeMap<String, String>>, format: Format) -> Policy {
        let lanes = fixed_settings.map_or(self.plan.has_lanes(), |it| it.contains_key(Placement::LANES));
        let mut policy = self.plan.policy().clone().with_lanes(lanes).in_format(format);
        if let Some(fixed_settings) = fixed_settings {
            policy = policy.dealt_for_ipv6(dealt_for_ipv6(fixed_settings));
        }
        Policy { settings: Policy::of(&policy).settings, ..self.policy.clone() }
    }

    fn founded_with(&self, fixed_settings: &BTreeMap<String, String>) -> Result<Policy> {
        let ranges = fixed_settings.get(POOL).into_iter().flat_map(|pool| pool.split(", ")).map(str::parse);
        let pool = ranges.collect::<Result<_, _>>().map_err(anyhow::Error::msg)?;
        let lanes = fixed_settings.contains_key(Placement::LANES);
        Ok(Policy::of(
            &self
                .plan
                .policy()
                .clone()
                .founded_with(pool)
                .with_lanes(lanes)
                .dealt_for_ipv6(dealt_for_ipv6(fixed_settings)),
        ))
    }

    fn policy_words(&self) -> &'static str {
        "rules, timeouts, quotas and pool"
    }

    fn check_new(&self) -> Result<()> {
        Ok(self.plan.check_far_ends_of_rules()?)
    }

    fn check_founding(&self) -> Result<()> {
        self.check_new()?;
        self.plan.check_places_of_forwards().map_err(|error| {
            anyhow!("{error}, or give the file the `[nat.placement]` that `keel policy show` prints in the cluster that had this forward")
        })
    }

    fn warnings(&self) -> Vec<String> {
        let misplaced = self.plan.check_places_of_forwards().err();
        let misplaced =
            misplaced.map(|error| format!("this file cannot found a cluster, since in that {error}"));
        let lacks_accounts = self.radius.is_some() && self.log.protocol == CollectorProtocol::Netflow9Udp;
        let lacks_sessions = self.radius.is_some() && self.plan.sessions_per_shard() == 0;
        let is_lossy = self.log.collector.is_some() && self.log.protocol.is_udp();
        let more_lossy = self.log.more_collectors.iter().filter(|it| it.protocol.is_udp());
        self.plan
            .dead_rules()
            .into_iter()
            .chain(self.plan.wasteful_layouts())
            .chain(misplaced)
            .chain(is_lossy.then(|| format!("`log.protocol` {OVER_UDP}")))
            .chain(more_lossy.map(|it| format!("`log.more_collectors[{:?}].protocol` {OVER_UDP}", it.name)))
            .chain(lacks_sessions.then(|| NO_SESSIONS.to_owned()))
            .chain(lacks_accounts.then(|| NO_ACCOUNTS.to_owned()))
            .collect()
    }

    fn keeps_files(&self) -> bool {
        self.plan.has_log() || self.log.directory.is_some()
    }

    fn copied_by(
        &self,
        client: keel_node::admin::Client,
        forgotten: Vec<keel_etcd::Forgotten>,
    ) -> Pin<Box<dyn Future<Output = Vec<[keel_state::Member; 2]>>>> {
        Box::pin(async move {
            let chronicle = Chronicle::of_nodes(client.members(), client.credentials()).await;
            let pairs =
                forgotten.iter().flat_map(|one| forgotten.iter().map(move |other| (one, other.member)));
            pairs
                .filter(|&(one, other)| chronicle.has_copied(&one.name, other))
                .map(|(one, other)| [one.member, other])
                .collect()
        })
    }

    fn check_files(
        &self,
        client: keel_node::admin::Client,
        forgotten: String,
    ) -> Pin<Box<dyn Future<Output = Result<()>>>> {
        Box::pin(async move {
            let client = crate::admin::Client(client);
            client.check_log(&forgotten).await?;
            // No third node need have heard of what the two had, and flows and accounts have no numbers.
            let mut emptied =
                Chronicle::of_nodes(client.members(), client.credentials()).await.emptied_behind(&forgotten);
            emptied.retain(|name| client.members().iter().any(|node| node.name == *name && !node.gone));
            anyhow::ensure!(
                emptied.is_empty(),
                "the disk of {} was emptied after {forgotten} last compared its files, and may have had their second copies",
                emptied.join(", ")
            );
            Ok(())
        })
    }

    fn salvage_files(
        &self,
        client: keel_node::admin::Client,
        folder: PathBuf,
    ) -> Pin<Box<dyn Future<Output = Result<usize>>>> {
        let (files, counts_idle) = (Files::at(folder, self.plan.clone()), self.log.keep_days.is_some());
        let flows = FlowStore::new(&files, self.log.keep_flows_hours);
        Box::pin(async move {
            let nodes = Vec::from_iter(client.members().iter().filter(|node| !node.gone).cloned());
            Salvage { files: &files, counts_idle, flows, nodes: &nodes, credentials: client.credentials() }
                .run()
                .await
        })
    }

    fn has_lanes(&self) -> bool {
        self.plan.has_lanes()
    }

    fn card_keys(&self, side: Side, card: Abilities) -> Vec<Lanes> {
        self.plan.card_keys(side, card)
    }

    fn sample(&self, side: Side) -> Vec<(IpAddr, ShardId)> {
        self.plan.sample(side)
    }

    fn addresses_of(&self, shard: ShardId) -> Vec<String> {
        self.plan.addresses_of(shard).iter().map(ToString::to_string).collect()
    }
}

fn dealt_for_ipv6(fixed_settings: &BTreeMap<String, String>) -> Option<bool> {
    fixed_settings.get(Placement::DEALT_FOR_IPV6)?.parse().ok()
}
