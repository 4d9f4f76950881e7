//! `keel upgrade migrate`: carries over what etcd holds from a format that this program does not speak.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keel_cluster::{Duty, Registration};
use keel_etcd::{Advance, Contents, Etcd, Migration};
use keel_state::{FormatMismatch, NodeId};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::admin::{Client, Connection, Credentials, Fault};
use crate::commands::consent::Consent;
use crate::config::{Config, policy};
use crate::output::say;

const PATIENCE: Duration = Duration::from_secs(2);

/// The arguments of `keel upgrade migrate`.
#[derive(clap::Args)]
pub struct Migrate {
    /// Go on without this node. Make sure that it is not running: if it is only paused or cut off, it may go on
    /// handing out the same ports.
    #[arg(long, value_name = "NODE")]
    off: Vec<String>,
    #[command(flatten)]
    consent: Consent,
}

/// What is found at a node's address.
enum Finding {
    /// A node with the cluster's key, and no record of a format that this program lacks. A node holds its port for as long as it runs, so the old one has ended.
    Replaced,
    /// Something else, which may be the old node.
    Occupied(Fault),
    /// Nothing, which is also how a partition or a packet filter looks.
    Unreachable(Fault),
}

impl Migrate {
    pub(super) async fn run(&self, config: &Config) -> Result<()> {
        let etcd = config.etcd().await?;
        etcd.check_for_strays().await?;
        let Some(mut migration) = plan(config, &etcd).await? else {
            return report_current(config, &etcd).await;
        };
        describe(config, &migration)?;
        if self.consent.dry_run {
            match self.check_stopped(config, &migration).await {
                Ok(_) => say!("No old node is left, so it can be migrated now."),
                Err(error) => say!("It cannot be migrated yet: {error:#}"),
            }
            return Ok(());
        }
        if !migration.has_begun() && !self.consent.yes {
            self.check_stopped(config, &migration).await.context("nothing was changed")?;
            self.consent.ask()?;
        }
        // etcd was read before this, so the first write fails if an old node starts after it was found replaced.
        if let Some(off) = self.check_stopped(config, &migration).await.context("nothing was changed")? {
            migration.declare_off(off);
        }
        Client::record_command_offline(config).await;
        loop {
            let advance = migration.advance().await.with_context(|| config.etcd_unreachable());
            match advance.context("the migration may be unfinished, so run this again")? {
                Advance::Unfinished => {}
                Advance::Finished => break,
                Advance::Overtaken => bail!("something else has just written to the cluster; run this again"),
            }
        }
        match migration.contents.is_confirmed() {
            true => say!(
                "Migrated. The nodes that were waiting now join, and their shards open when the ports have rested, after {} s.",
                config.plan.rest().as_secs_f64()
            ),
            false => say!("Migrated. This etcd was restored, so now run `keel restore-map`."),
        }
        let newest = config.plan.formats().newest;
        if !migration.to().includes(newest) {
            say!(
                "Once the nodes have joined, `keel upgrade finish` takes the cluster on to format {newest}."
            );
        }
        Ok(())
    }

    /// Fails unless every old node has stopped. Returns those for which there is only the operator's word, or nothing if an
    /// earlier run has settled that.
    async fn check_stopped(&self, config: &Config, migration: &Migration) -> Result<Option<Vec<NodeId>>> {
        if migration.has_begun() {
            return Ok(None);
        }
        let nodes = migration.contents.registrations.iter().filter(|node| !node.gone);
        let looks = nodes.map(|node| look_at(node.clone(), config.credentials()));
        let mut findings = looks.collect::<JoinSet<_>>().join_all().await;
        findings.sort_by(|(one, _), (other, _)| one.name.cmp(&other.name));
        let (mut off, mut obstacles) = (Vec::new(), String::new());
        for (Registration { name, address, member, .. }, finding) in findings {
            let obstacle = match finding {
                Finding::Replaced => continue,
                Finding::Unreachable(_) if self.off.contains(&name) => {
                    off.push(member.node);
                    continue;
                }
                Finding::Unreachable(fault) => format!(
                    "cannot be reached at {address} ({fault}), and may only be cut off; start this release's `keel \
                     node` there, or make sure that it is not running and add `--off {name}`"
                ),
                Finding::Occupied(Fault::Format(format)) => {
                    format!("still runs in format {format}; restart it with this release")
                }
                Finding::Occupied(Fault::Mismatch(FormatMismatch { cluster, .. })) => {
                    format!("still runs in format {cluster}; restart it with this release")
                }
                Finding::Occupied(Fault::Silent(_)) => format!(
                    "holds {address} but does not answer, so it may be paused; end it, and start this release's `keel \
                     node` there"
                ),
                Finding::Occupied(fault) => format!("has something else at {address}: {fault}"),
            };
            obstacles += &format!("\n  {name} {obstacle}");
        }
        for name in &self.off {
            let is_known = migration.contents.registrations.iter().any(|node| node.name == *name);
            ensure!(is_known, "`--off` names {name:?}, and the cluster has no such node");
        }
        ensure!(obstacles.is_empty(), "not every old node is known to have stopped:{obstacles}");
        Ok(Some(off))
    }
}

async fn plan(config: &Config, etcd: &Etcd) -> Result<Option<Migration>> {
    let respell =
        |text: &[u8]| Some(policy::text(policy::plan(&*config.plan, text).ok()?.policy()).into_bytes());
    etcd.plan_migration(respell).await.map_err(|error| config.etcd_failure(error))
}

async fn report_current(config: &Config, etcd: &Etcd) -> Result<()> {
    let (name, stored) =
        (&config.cluster.name, etcd.read().await.map_err(|error| config.etcd_failure(error))?);
    if let Some(unreadable) = stored.unreadable.first().filter(|_| stored.spec.is_none()) {
        bail!("{unreadable}; mend that with `keel restore-map` of the release that the nodes run");
    }
    ensure!(stored.spec.is_some(), "etcd knows no cluster {name:?}; check `cluster.name`");
    say!("Cluster {name:?} is in a format that this release speaks already, so it needs no migration.");
    Ok(())
}

/// Says what will be carried over. Fails if a node with this configuration could not use it, since there is no way back.
fn describe(config: &Config, migration: &Migration) -> Result<()> {
    let (name, from, to) = (&config.cluster.name, migration.from(), migration.to());
    if migration.has_begun() {
        say!("The migration of cluster {name:?} from format {from} was interrupted. This finishes it.");
        return Ok(());
    }
    let stored = &migration.contents;
    let version = check_usable(config, stored).context("nothing was changed")?;
    let nodes: Vec<_> = stored.registrations.iter().filter(|node| !node.gone).collect();
    say!(
        "This takes cluster {name:?} to format {to} from {from}, after which no release that lacks the new one can use it. It keeps {}, \
         the entries of {} shards, and {} nodes, {} of them drained.",
        version
            .map_or("no policy, since etcd has none".to_owned(), |it| format!("version {it} of the policy")),
        stored.entries.len(),
        nodes.len(),
        nodes.iter().filter(|node| node.duty == Duty::Drain).count(),
    );
    Ok(())
}

/// Returns the policy's version.
fn check_usable(config: &Config, stored: &Contents) -> Result<Option<u64>> {
    if let Some(unreadable) = stored.unreadable.first() {
        bail!("{unreadable}; mend that with the old release, as its docs/etcd-recovery.md says");
    }
    let spec = stored.spec.as_ref().context("etcd has no cluster spec")?;
    let keys: Vec<_> =
        stored.registrations.iter().flat_map(|node| &node.keys).chain([&spec.key_fingerprint]).collect();
    ensure!(config.key.shared_with(&keys).is_some(), config.wrong_key());
    config.check_fixed_settings(&policy::beside(&*config.plan, spec))?;
    let Some(text) = &stored.policy else { return Ok(None) };
    let mut node = config.clone();
    node.plan = policy::first(&*config.plan, text, Some(spec))
        .and_then(|plan| config.check_stored_pool(plan, &stored.registrations))
        .context(
            "this release could not use the policy in etcd; replace it with the old release's `keel apply`",
        )?;
    node.check_routes()
        .and_then(|()| node.plan.check_needs())
        .context("this node could not serve the cluster's policy")?;
    Ok(Some(node.plan.policy().version))
}

async fn look_at(node: Registration, credentials: Credentials) -> (Registration, Finding) {
    // The kernel accepts a connection for a program that is paused.
    let finding = match in_time(async { Ok(TcpStream::connect(node.address).await?) }).await {
        Err(fault) => Finding::Unreachable(fault),
        Ok(_) => match in_time(Connection::connect(node.address, &credentials)).await {
            Ok(_) => Finding::Replaced,
            Err(fault) => Finding::Occupied(fault),
        },
    };
    (node, finding)
}

async fn in_time<T>(attempt: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
    timeout(PATIENCE, attempt).await?
}
