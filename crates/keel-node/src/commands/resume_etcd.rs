//! `keel resume-etcd`: the operator's word that etcd is to go on without servers that stay off (rule 16).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_cluster::Registration;
use keel_etcd::Etcd;
use tokio::time::{sleep, timeout};

use super::consent::Consent;
use crate::admin::Client;
use crate::config::{Config, EtcdHost};
use crate::etcd_guard::{Survey, Word};
use crate::fence_agent::{self, Power};
use crate::output::say;
use crate::process::block_on;

const PATIENCE: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The arguments of `keel resume-etcd`.
#[derive(clap::Args)]
pub struct ResumeEtcd {
    /// Go on without this server, as `keel status` names it. Make sure that it is switched off: its node is forgotten, and any
    /// flows of which that has the last copy are given up.
    #[arg(long, value_name = "SERVER")]
    off: Vec<String>,
    #[command(flatten)]
    consent: Consent,
}

impl ResumeEtcd {
    /// Runs the command, on the server whose configuration is at `path`.
    pub fn run(&self, config: &Config, path: &Path) -> Result<()> {
        let host = &EtcdHost::load(path)?;
        let word = block_on(self.examine(host))?;
        let (kept, off) = (names(host, word.disks.keys(), ", "), names(host, &word.off, ", "));
        say!(
            "etcd goes on from the disks of {kept}, and the nodes forget {off}.\nYou vouch that {off} has no power, and that none \
             of those disks was put back from a copy, or missed a wipe. If one did, etcd MAY LOSE its latest changes."
        );
        if self.consent.dry_run {
            return Ok(());
        }
        self.consent.ask()?;
        block_on(async {
            Client::record_command_if_found(config).await;
            // The operator may have taken minutes to answer.
            ensure!(self.examine(host).await? == word, "a disk has changed meanwhile, so run this again");
            let given = word.give(&host.etcd.data_dir)?;
            let etcd = config.etcd().await?;
            let nodes = timeout(PATIENCE, nodes_once_it_serves(&etcd)).await.ok().context(
                "etcd has not started, and no node was forgotten; `journalctl -u keel-etcd` on each server says what it waits for",
            )?;
            drop(given);
            say!("etcd runs.");
            // These runs had registered before this look, so a server that is silent now has lost them.
            let still_off = &word.off & &Survey::take(host).await.silent;
            for node in nodes.iter().filter(|node| !node.gone && still_off.contains(node.address.ip())) {
                let name = &node.name;
                check_is_off(host, name).await.context("etcd runs, but not every node was forgotten")?;
                // If fencing or a new run was first, there is nothing left to end.
                let written = etcd.register(Some(node), &Registration { gone: true, ..node.clone() }).await;
                written.with_context(|| format!("etcd did not answer; run `keel forget {name}`"))?;
                say!(
                    "No shard waits for {name}. Keep its disks until it is back, or `keel forget {name}` has succeeded."
                );
            }
            Ok(())
        })
    }

    async fn examine(&self, host: &EtcdHost) -> Result<Word> {
        let survey = Survey::take(host).await;
        ensure!(
            !survey.has_leader(),
            "etcd runs; if a shard waits for a node that is off, run `keel forget`"
        );
        let word = survey.judge(|server| host.name_of(server)).context("nothing was changed")?.context(
            "no guard that answers waits for a member that is away; see `journalctl -u keel-etcd` on each server",
        )?;
        let is_named =
            |server: &Ipv4Addr, name: &String| [host.name_of(*server), server.to_string()].contains(name);
        ensure!(
            word.off.iter().all(|server| self.off.iter().any(|name| is_named(server, name)))
                && self.off.iter().all(|name| word.off.iter().any(|server| is_named(server, name)))
                && word.voters.contains(&host.node.address),
            "nothing was changed; {}",
            way_on(host, &word)
        );
        for &server in &word.off {
            check_is_off(host, &host.name_of(server)).await.context("nothing was changed")?;
        }
        Ok(word)
    }
}

/// What `keel status` says of an etcd that waits for servers which are away.
pub(super) async fn advice(path: PathBuf) -> Option<String> {
    let host = &EtcdHost::load_without_keys(&path).ok()?;
    match Survey::take(host).await.judge(|server| host.name_of(server)) {
        Ok(word) => Some(way_on(host, &word?)),
        Err(obstacle) => Some(format!("etcd waits for a member, and cannot go on without it: {obstacle}")),
    }
}

fn way_on(host: &EtcdHost, word: &Word) -> String {
    format!(
        "etcd is down, and there is no answer from {}, which may be alone in knowing its latest writes; start each, or make \
         sure that it is switched off and run `keel resume-etcd --off {}` on {}",
        names(host, &word.off, ", "),
        names(host, &word.off, " --off "),
        names(host, &word.voters, " or "),
    )
}

fn names<'a>(host: &EtcdHost, servers: impl IntoIterator<Item = &'a Ipv4Addr>, between: &str) -> String {
    let sorted = BTreeSet::from_iter(servers.into_iter().map(|&server| host.name_of(server)));
    Vec::from_iter(sorted).join(between)
}

/// An agent that cannot tell is no obstacle, since a management controller may have lost its power with the server.
async fn check_is_off(host: &EtcdHost, name: &str) -> Result<()> {
    let Some(fencing) = &host.fencing else { return Ok(()) };
    let has_power = matches!(fence_agent::ask(fencing, name).await, Ok(Power::On));
    ensure!(!has_power, "the fencing agent says that {name} has power; mend its links, or switch it off");
    Ok(())
}

async fn nodes_once_it_serves(etcd: &Etcd) -> Vec<Registration> {
    loop {
        if let Ok(stored) = etcd.read().await {
            return stored.registrations;
        }
        etcd.reconnect().await;
        sleep(LOOK_EVERY).await;
    }
}
