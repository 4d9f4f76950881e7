//! `keel restore-map`: gives a restored, wiped or damaged etcd back what the running nodes remember (rule 11).

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_cluster::{Proposal, REWRITES_AT_ONCE, Registration};
use keel_etcd::{ClusterSpec, Contents, Etcd};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::admin::{Client, Recall, Repairs, addresses_to_ask};
use crate::config::Config;
use crate::output::say;
use crate::process::block_on;

const PATIENCE: Duration = Duration::from_secs(2);

/// The arguments of `keel restore-map`.
#[derive(clap::Args)]
pub struct RestoreMap {
    /// Go on without this node. Make sure that it is not running: if it is only paused or cut off, it may hold
    /// a newer map than the one that is written.
    #[arg(long, value_name = "NODE")]
    off: Vec<String>,
}

impl RestoreMap {
    /// Runs the command. It never takes etcd back, so it is safe to repeat, and on a healthy cluster.
    pub fn run(&self, config: &Config) -> Result<()> {
        block_on(async {
            let etcd = config.etcd().await?.for_repair();
            etcd.check_for_strays().await?;
            let read = async || etcd.read().await.with_context(|| config.etcd_unreachable());
            let recall = ask_everyone(config, &read().await?).await;
            Client::record_command_if_found(config).await;
            let mut mended = loop {
                let stored = read().await?;
                ensure!(
                    recall.witnesses().next().is_some() || self.can_do_without_nodes(config, &stored).await,
                    "no node answers; give --config the file of one that is running. If none is, no flow is left to \
                     save: start them, after `keel create` if etcd was wiped"
                );
                self.check_all_answered(&recall, &stored)?;
                let repairs = recall.repairs(&stored)?;
                for (version, text) in recall.earlier_policies(&stored) {
                    etcd.restore_archived(version, text).await.with_context(|| config.etcd_unreachable())?;
                }
                if let Some(&(version, _)) = recall.newest_policy()
                    && stored.applied.is_none_or(|note| note.version < version)
                {
                    etcd.note_restored(version).await.with_context(|| config.etcd_unreachable())?;
                }
                if repairs.is_empty() && stored.unreadable.is_empty() {
                    break stored;
                }
                for unreadable in &stored.unreadable {
                    say!("Deleting a key, since {unreadable}.");
                    etcd.delete(unreadable).await.with_context(|| config.etcd_unreachable())?;
                }
                let (entries, registrations) = (repairs.entries.len(), repairs.registrations.len());
                let policy = if repairs.policy.is_some() { "the policy, " } else { "" };
                say!("Writing back {policy}{entries} entries and {registrations} registrations.");
                // A swap that another writer beats shows in the next reading.
                write(&etcd, repairs).await.with_context(|| config.etcd_unreachable())?;
            };
            if recall.witnesses().next().is_none() {
                take_own_keys(config, &etcd, &mended).await.with_context(|| config.etcd_unreachable())?;
            }
            let formats = recall.formats(&mended);
            if !mended.is_confirmed() || formats != mended.formats {
                mended.formats = formats;
                etcd.confirm(&mended).await.with_context(|| config.etcd_unreachable())?;
            }
            etcd.ask_for_rereading().await.with_context(|| config.etcd_unreachable())?;
            say!("etcd has all that the nodes know, and they are reading it again.");
            Ok(())
        })
    }

    /// After a restore, or after a run that [gave the cluster](take_own_keys) a key with which no node can start. Nodes that are
    /// silent only because this file's key is the wrong one still take connections.
    async fn can_do_without_nodes(&self, config: &Config, stored: &Contents) -> bool {
        let Some(spec) = &stored.spec else { return false };
        let has_other_key = !config.key.fingerprints().contains(&spec.key_fingerprint);
        !stored.is_confirmed() || has_other_key && !self.off.is_empty() && !any_node_listens(stored).await
    }

    /// Any node may be the only one to have seen an entry, whether or not older ones name it.
    fn check_all_answered(&self, recall: &Recall, stored: &Contents) -> Result<()> {
        let nodes = recall.newest_registrations(stored)?;
        let answered = |name: &String| recall.witnesses().any(|witness| witness.name == *name);
        let silent: Vec<_> = nodes
            .values()
            .filter(|node| !node.gone && !answered(&node.name) && !self.off.contains(&node.name))
            .map(|node| node.name.as_str())
            .collect();
        ensure!(
            silent.is_empty(),
            "no answer from {}, which may know a newer map; restore contact, or make sure that it is not \
             running and add `--off {}`",
            silent.join(", "),
            silent.join(" --off ")
        );
        Ok(())
    }
}

/// Follows each answer to the nodes that it names, since etcd may have forgotten them.
pub(super) async fn ask_everyone(config: &Config, stored: &Contents) -> Recall {
    let (mut recall, mut asked) = (Recall::default(), BTreeSet::new());
    let mut addresses = addresses_to_ask(config, stored);
    addresses.push(config.address());
    loop {
        addresses.retain(|&address| asked.insert(address));
        if addresses.is_empty() {
            return recall;
        }
        recall.ask(config, &addresses, PATIENCE).await;
        addresses = recall.registrations().filter(|node| !node.gone).map(|node| node.address).collect();
    }
}

async fn any_node_listens(stored: &Contents) -> bool {
    let nodes = stored.registrations.iter().filter(|node| !node.gone);
    let calls: JoinSet<_> = nodes.map(|node| timeout(PATIENCE, TcpStream::connect(node.address))).collect();
    calls.join_all().await.iter().any(|call| matches!(call, Ok(Ok(_))))
}

/// The key may have been rotated since the snapshot, and no node is left to say so. The nodes then have the keys that the
/// operator has.
async fn take_own_keys(config: &Config, etcd: &Etcd, stored: &Contents) -> Result<(), keel_etcd::Error> {
    let keys = config.key.fingerprints();
    for old in stored.registrations.iter().filter(|node| !node.gone && node.keys != keys) {
        etcd.register(Some(old), &Registration { keys: keys.clone(), ..old.clone() }).await?;
    }
    if let Some(old) = stored.spec.as_ref().filter(|spec| !keys.contains(&spec.key_fingerprint)) {
        say!(
            "The snapshot has the key {}. The cluster now takes this file's, {}.",
            old.key_fingerprint,
            keys[0]
        );
        etcd.amend(old, &ClusterSpec { key_fingerprint: keys[0].clone(), ..old.clone() }).await?;
    }
    Ok(())
}

/// The map comes last, because nodes trust etcd again as soon as they find all of that there.
async fn write(etcd: &Etcd, repairs: Repairs) -> Result<(), keel_etcd::Error> {
    if let Some(spec) = &repairs.spec {
        etcd.establish(spec).await?;
    }
    if let Some((old, new)) = &repairs.policy {
        etcd.set_policy(old.as_deref(), new).await?;
    }
    for (old, new) in &repairs.registrations {
        etcd.register(old.as_ref(), new).await?;
    }
    for rewrites in repairs.entries.chunks(REWRITES_AT_ONCE) {
        etcd.propose(&Proposal { rewrites: rewrites.to_vec(), failovers: Vec::new() }).await?;
    }
    Ok(())
}
