//! `keel steer`: keeps a Linux router's source routes in step with the map and the policy.
//!
//! All that it needs is in etcd in the clear, so a router has neither a node's configuration nor the key.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use ipnet::Ipv4Net;
use keel_cluster::{Map, Members};
use keel_etcd::{ClusterSpec, Contents, Etcd, Membership, Tls, Update};
use keel_functions::{AddressRange, Placement, Plan};
use keel_node::function::Policy;
use keel_state::{Entry, ShardId};
use tokio::sync::mpsc;
use tracing::{info, warn};

use super::marks::{Marks, UNMARKED};
use super::rules::Rules;
use crate::config::{EtcdTls, parse_prefix};
use crate::plan::WITH_REALMS;
use crate::process::{StopSignals, block_on};

/// The kernel's `default`, `main` and `local`.
const RESERVED_TABLES: [u32; 3] = [253, 254, 255];

/// The arguments of `keel steer`.
#[derive(clap::Args)]
pub struct Steer {
    /// etcd's members, as in a node's `cluster.etcd`. With a certificate from `keel certify --router`, give the port 2382.
    #[arg(long, required = true, value_name = "URL,...", value_delimiter = ',')]
    etcd: Vec<String>,
    /// The nodes' files have an `[etcd]`, so find and follow its members as they change.
    #[arg(long)]
    managed_etcd: bool,
    #[command(flatten)]
    etcd_tls: EtcdTls,
    /// As in a node's `cluster.name`.
    #[arg(long, default_value = "keel", value_name = "NAME")]
    cluster: String,
    /// The sources to steer, as in a node's `subscribers.prefixes`.
    #[arg(long, required = true, value_name = "CIDR,...", value_delimiter = ',', value_parser = parse_prefix)]
    subscribers: Vec<Ipv4Net>,
    /// For each node, the routing table that has a default route to it while its BFD is up.
    #[arg(long, required = true, value_name = "NODE=NUMBER,...", value_delimiter = ',', value_parser = table)]
    tables: Vec<(String, u32)>,
}

fn table(text: &str) -> Result<(String, u32)> {
    let parsed = text.split_once('=').and_then(|(node, table)| Some((node.to_owned(), table.parse().ok()?)));
    parsed
        .filter(|(_, table)| *table != UNMARKED && !RESERVED_TABLES.contains(table))
        .context("write a node's name and a table other than 0 and 253 to 255, as in n0=1000")
}

impl Steer {
    /// Runs until SIGTERM or SIGINT, and leaves the router as it found it.
    pub fn run(mut self) -> Result<()> {
        crate::config::check_cluster_address(["--cluster", "--etcd"], &self.cluster, &self.etcd)?;
        let tls = self.etcd_tls.load(EtcdTls::FLAGS, &self.etcd, Path::new(""))?;
        self.subscribers = Ipv4Net::aggregate(&self.subscribers);
        let distinct: BTreeSet<_> = self.tables.iter().map(|&(_, table)| table).collect();
        ensure!(distinct.len() == self.tables.len(), "--tables has a number twice; give each node its own");
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).with_target(false).init();
        block_on(async {
            let mut signals = StopSignals::catch()?;
            // In this order, so that a second agent fails before it can touch the first one's rules.
            let mut marks = Marks::claim()?;
            let _rules = Rules::add(&self.subscribers, distinct.into_iter())?;
            tokio::select! {
                failure = self.follow(tls, &mut marks) => return failure,
                () = signals.next() => {}
            }
            info!("stopping; the router is back to ECMP");
            Ok(())
        })
    }

    async fn follow(&self, tls: Option<Tls>, marks: &mut Marks) -> Result<()> {
        let membership = if self.managed_etcd { Membership::Managed } else { Membership::Fixed };
        let etcd = Etcd::new(&self.etcd, membership, tls.as_ref(), &self.cluster)
            .await
            .context("cannot use --etcd")?;
        let (sender, mut updates) = mpsc::unbounded_channel();
        etcd.follow(move |member, update| drop(sender.send((member, update))));
        let mut owners = Owners { tables: self.tables.iter().cloned().collect(), ..Owners::default() };
        let (mut lost, mut shard_count, mut policy_version) = (BTreeSet::new(), None, 0);
        while let Some((member, update)) = next_update(&mut updates, marks).await? {
            let contents = match update {
                Update::Lost(error @ keel_etcd::Error::Format(_)) => return Err(error.into()),
                Update::Lost(error) => {
                    if lost.insert(member) && lost.len() == etcd.known_members() {
                        warn!("etcd is out of reach ({error}); the routes stay as they are");
                    }
                    continue;
                }
                Update::Whole(_, contents) => {
                    if contents.spec.is_none() {
                        warn!("etcd has no cluster {:?} yet; start a node, or check --cluster", self.cluster);
                    }
                    if lost.len() == etcd.known_members() {
                        info!("etcd is within reach again");
                    }
                    lost.remove(&member);
                    contents
                }
                Update::Changed(contents) => contents,
            };
            if let (None, Some(spec)) = (&owners.map, &contents.spec) {
                let (plan, shards) = plan(spec, &self.subscribers).context(
                    "cannot work out the cluster's shards; check --subscribers, and Keel's version",
                )?;
                marks.lay_out(&plan, shards.into(), &self.subscribers)?;
                (owners.map, shard_count) = (Some(Map::new(shards.into())), Some(shards));
            }
            owners.learn(&contents);
            let shards = marks.set(owners.marks())?;
            if shards > 0 {
                info!(shards, "steered to new owners");
            }
            let policy = contents.policy.and_then(|text| serde_json::from_slice::<Policy>(&text).ok());
            if let Some((policy, shards)) = policy.filter(|it| it.version > policy_version).zip(shard_count) {
                match displaced(&policy, shards) {
                    Ok(subscribers) => {
                        marks.displace(&subscribers);
                        policy_version = policy.version;
                    }
                    Err(error) => warn!(
                        policy.version,
                        "subscribers stay where they were steered, since the policy cannot be read: {error:#}"
                    ),
                }
            }
        }
        Ok(())
    }
}

/// The marks catch up only while none waits, so that a failover is followed at once.
async fn next_update<T>(updates: &mut mpsc::UnboundedReceiver<T>, marks: &mut Marks) -> Result<Option<T>> {
    loop {
        tokio::select! {
            biased;
            update = updates.recv() => return Ok(update),
            () = tokio::task::yield_now(), if marks.is_behind() => marks.catch_up()?,
        }
    }
}

fn displaced(policy: &Policy, shards: u16) -> Result<Vec<(AddressRange, Option<ShardId>)>> {
    Ok(policy.read::<keel_functions::Policy>()?.displaced_subscribers(shards)?)
}

/// The part of the nodes' plan that decides most subscribers' shards, and the number of shards.
fn plan(spec: &ClusterSpec, subscribers: &[Ipv4Net]) -> Result<(Plan, u16)> {
    let fixed =
        |name: &str| spec.settings.get(name).with_context(|| format!("the cluster spec lacks `{name}`"));
    let pool = fixed("nat.pool").map_or(Vec::new(), |pool| pool.split(", ").collect());
    let settings = serde_json::json!({
        "subscribers": { "prefixes": subscribers },
        "nat": {
            "enabled": fixed("nat.enabled")?.trim_end_matches(WITH_REALMS).parse::<bool>()?,
            "pool": pool,
            "placement": { "lanes": spec.settings.contains_key(Placement::LANES) },
        },
    });
    let shards = fixed("cluster.shards")?.parse()?;
    Ok((Plan::new(serde_json::from_value(settings)?, shards)?, shards))
}

/// Who owns each shard. Like a node's, this map only moves forward, whatever a slow or restored etcd says.
#[derive(Default)]
struct Owners {
    tables: BTreeMap<String, u32>,
    members: Members,
    /// From when the cluster spec is known, which is written before any entry.
    map: Option<Map>,
}

impl Owners {
    fn learn(&mut self, contents: &Contents) {
        for node in &contents.registrations {
            if self.members.learn(node) && !node.gone && !self.tables.contains_key(&node.name) {
                warn!("node {} is not in --tables, so its shards are left to ECMP", node.name);
            }
        }
        if let Some(map) = &mut self.map {
            for (shard, entry) in &contents.entries {
                map.learn(crate::now(), *shard, entry);
            }
        }
    }

    fn marks(&self) -> Vec<u32> {
        let table = |entry: &Entry| self.tables.get(&self.members.get(entry.owner.node)?.name).copied();
        self.map
            .iter()
            .flat_map(Map::iter)
            .map(|(_, entry)| entry.and_then(table).unwrap_or(UNMARKED))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::config::Config;

    #[test]
    fn the_spec_is_enough_to_find_every_subscribers_shard() {
        let example = include_str!("../../../../examples/keel.toml");
        let ranges = example.replace("\"198.18.0.0/24\"", "\"198.18.1.3-198.18.1.99\", \"198.18.0.0/26\"");
        let no_nat = example.replacen("# enabled = true", "enabled = false", 1);
        let realms = example.replacen("\n[wire.inside]", "\n[wire.inside]\nrealms = true", 1);
        assert_ne!(realms, example);
        let no_lanes = format!("{example}\n[nat.placement]\nlanes = false");
        for text in [example, &ranges, &no_nat, &realms, &no_lanes] {
            let config = Config::parse(text, |_| Ok("0".repeat(64).parse()?)).unwrap();
            let (ours, _) = plan(&config.spec(), &["100.64.0.0/10".parse().unwrap()]).unwrap();
            let agree = |low| ours.shard_of_subscriber(low) == config.plan.shard_of_subscriber(low);
            assert!((0..1 << 16).map(Ipv4Addr::from_bits).all(agree));
        }
    }
}
