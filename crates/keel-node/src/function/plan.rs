//! A function's settings, checked.

use std::any::Any;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ipnet::IpNet;
use keel_etcd::Forgotten;
use keel_packet::rss::{Abilities, Lanes};
use keel_state::{DerivedSize, Format, Formats, Member, ShardId, Side, TableSize};

use super::policy::Policy;
use super::records::Records;
use crate::admin::Client;

/// A function's part of one node's file, with one version of the policy. Every other plan that it is shown is of its own type.
pub trait Plan: Requirements + Records + Any + Send + Sync {
    /// The part of it that can change.
    fn policy(&self) -> &Policy;

    /// The same plan with another policy, unless that cannot be used.
    fn with_policy(&self, policy: &Policy) -> Result<Arc<dyn Plan>>;

    /// The settings that every node must agree on, and that never change. Those that mean the same must read the same.
    fn fixed_settings(&self) -> BTreeMap<String, String>;

    /// The formats that the program speaks.
    fn formats(&self) -> Formats {
        Formats::RUNTIME
    }

    /// The settings that the oldest of those lacks, such as `timeouts.sctp_s` or `rules.action = "log"`, each with the format that brought it. A policy must
    /// leave such a setting out unless it is set.
    fn new_settings(&self) -> Vec<(String, Format)> {
        Vec::new()
    }

    /// Its policy with the ports' rest, which one from format 14 or earlier leaves to each node's file. One that it has already stays.
    fn policy_with_rest(&self, _rest: Duration) -> Policy {
        self.policy().clone()
    }

    /// The capacity of each shard's table. If a new policy changes it, every table is resized.
    fn records_per_shard(&self) -> usize;

    /// As much of that as is for flows. The rest is for the events of a log.
    fn flows_per_shard(&self) -> usize {
        self.records_per_shard()
    }

    /// Whether the tables keep a log's [records](crate::admin::ShardFill::log_records).
    fn has_log(&self) -> bool {
        false
    }

    /// The capacity of each table's derived state, by [dimension](keel_state::Derived::size).
    fn derived_size(&self) -> DerivedSize {
        DerivedSize::default()
    }

    /// What each of those counts, in the plural.
    fn derived_units(&self) -> [&'static str; 3] {
        [""; _]
    }

    /// The memory that its derived state takes.
    fn derived_bytes(&self) -> usize {
        0
    }

    /// The sections that a file would have for this policy, for `policy show`.
    fn sections(&self) -> Result<toml::Table>;

    /// The plan of a file that has these in their place, and this plan's `cluster.copies`. The node's other settings have no say in
    /// whether it is valid.
    fn with_sections(&self, sections: toml::Table) -> Result<Arc<dyn Plan>>;

    /// The policy of such a file. It lacks whatever this one remembers of earlier versions.
    fn policy_of_file(&self) -> Policy {
        self.policy().clone()
    }

    /// Whether a cluster that is founded on this file's plan has in each shard what an `other` plan with the same settings has there.
    fn has_placement_of(&self, _other: &dyn Plan) -> bool {
        true
    }

    /// The policies that lead from this one to what a file has, numbered in order, in a cluster that uses `format`. Each is in force
    /// before the next is stored.
    fn steps_to(&self, wanted: &dyn Plan, _format: Format) -> Result<Vec<Policy>> {
        Ok(vec![Policy { version: self.policy().version + 1, ..wanted.policy().clone() }])
    }

    /// Fails if a node that has records under this plan must not take up `next`, which it has found in etcd.
    fn check_successor(&self, _next: &dyn Plan) -> Result<()> {
        Ok(())
    }

    /// Fails if `next` ends flows even without `apply --rejudge`.
    fn check_keeps_flows(&self, _next: &dyn Plan) -> Result<()> {
        Ok(())
    }

    /// The same for a return to an `earlier` version, for which nobody has prepared the subscribers.
    fn check_return_keeps_flows(&self, earlier: &dyn Plan) -> Result<()> {
        self.check_keeps_flows(earlier)
    }

    /// The fixed settings that the policy carries, because it records its changes against them. Each has the remedy for a
    /// file with another value.
    fn founding_settings(&self) -> &[(&str, &str)] {
        &[]
    }

    /// Its policy with a cluster's values for those.
    fn founded_with(&self, _fixed_settings: &BTreeMap<String, String>) -> Result<Policy> {
        Ok(self.policy().clone())
    }

    /// Its policy as the first of a cluster that uses `format`, and that may have its fixed settings already. An earlier release may
    /// have begun that cluster, and then a default that is new does not hold.
    fn policy_to_found(&self, _fixed_settings: Option<&BTreeMap<String, String>>, _format: Format) -> Policy {
        self.policy().clone()
    }

    /// What an operator calls the contents of its policy, in the plural.
    fn policy_words(&self) -> &'static str {
        "settings of the function"
    }

    /// What is refused in a file that is to found a cluster or change it, though a stored policy may have it.
    fn check_new(&self) -> Result<()> {
        Ok(())
    }

    /// The same, and what is refused only in a file that is to found one.
    fn check_founding(&self) -> Result<()> {
        self.check_new()
    }

    /// What is valid but probably a mistake, for `check-config` and `apply`.
    fn warnings(&self) -> Vec<String> {
        Vec::new()
    }

    /// Whether nodes keep files for each other, of which a node that is forgotten takes a copy away.
    fn keeps_files(&self) -> bool {
        false
    }

    /// The pairs of these `forgotten` nodes of which the first, while it still ran, had copied all that it shared with the second.
    fn copied_by(
        &self,
        _client: Client,
        _forgotten: Vec<Forgotten>,
    ) -> Pin<Box<dyn Future<Output = Vec<[Member; 2]>>>> {
        Box::pin(async { Vec::new() })
    }

    /// Fails if something of those files is on none of the nodes that are left. `forget` asks once they have been copied.
    fn check_files(&self, _client: Client, _forgotten: String) -> Pin<Box<dyn Future<Output = Result<()>>>> {
        Box::pin(async { Ok(()) })
    }

    /// Succeeds once all that a forgotten node's `folder` has of those files is on two of the nodes that are left. Returns how many
    /// lines were on none.
    fn salvage_files(
        &self,
        _client: Client,
        _folder: PathBuf,
    ) -> Pin<Box<dyn Future<Output = Result<usize>>>> {
        Box::pin(async { Ok(0) })
    }

    /// Whether shards with neighbouring numbers have neighbouring lanes, so that each worker should have a stretch of them. It is
    /// a fixed setting.
    fn has_lanes(&self) -> bool {
        false
    }

    /// Keys by which a card might tell the shard of a packet from `side`, the likeliest first.
    fn card_keys(&self, _side: Side, _card: Abilities) -> Vec<Lanes> {
        Vec::new()
    }

    /// Addresses to try those keys on, each with its shard: sources for the inside, and destinations for the outside.
    fn sample(&self, _side: Side) -> Vec<(IpAddr, ShardId)> {
        Vec::new()
    }

    /// The addresses by which an operator would know a shard, for `forget`.
    fn addresses_of(&self, _shard: ShardId) -> Vec<String> {
        Vec::new()
    }
}

/// What a plan needs of a node, its machine and its network.
pub trait Requirements {
    /// Fails if the function would use an address that is the infrastructure's. `user` says whose, as in "in `node.address`".
    fn check_address(&self, _address: IpAddr, _user: &str) -> Result<()> {
        Ok(())
    }

    /// Every node must have an inside route to each of these.
    fn subscriber_prefixes(&self) -> Vec<IpNet> {
        Vec::new()
    }

    /// What the outside routers must send to the nodes, which announce it to those that speak BGP.
    fn outside_routes(&self) -> Vec<IpNet> {
        Vec::new()
    }

    /// The settings that its policy needs in every node's own file, each by its name or as a condition such as `wire.inside.vni != 7`.
    fn needs(&self) -> Vec<String> {
        Vec::new()
    }

    /// Those that some policy may need, and that this file lacks.
    fn lacks(&self) -> Vec<String> {
        Vec::new()
    }

    /// The TCP services that it uses, as `HOST:PORT`, each after its setting.
    fn services(&self) -> Vec<(&'static str, &str)> {
        Vec::new()
    }

    /// All that this machine lacks, such as a folder to write in. It must not disturb a node that is running.
    fn check_machine(&self, _node: &str) -> Vec<anyhow::Error> {
        Vec::new()
    }

    /// The longest packet that it forwards whole, if it has a limit of its own.
    fn mtu(&self) -> Option<usize> {
        None
    }

    /// How long a shard that has lost every copy stays closed (rule 11).
    fn rest(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether the routers of both sides send each packet to its shard's owner.
    fn is_steered(&self) -> bool {
        false
    }
}

impl dyn Plan {
    /// The dimensions of each shard's table.
    pub fn table_size(&self) -> TableSize {
        TableSize { records: self.records_per_shard() as u32, derived: self.derived_size() }
    }

    /// Fails if a node with this file cannot serve the policy.
    pub(crate) fn check_needs(&self) -> Result<()> {
        let lacks = self.lacks();
        match self.needs().into_iter().find(|setting| lacks.contains(setting)) {
            Some(setting) => anyhow::bail!("the policy needs `{setting}`; set it in this node's file"),
            None => Ok(()),
        }
    }

    /// As the function's own type. It panics at any other.
    pub fn downcast<P: Plan>(&self) -> &P {
        (self as &dyn Any).downcast_ref().expect("a program has plans of one type")
    }
}
