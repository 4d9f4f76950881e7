//! Keeps the chronicle on this node's disk, and exchanges it with other nodes and with commands.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use keel_cluster::Registration;
use keel_node::admin::Credentials;
use keel_node::function::FunctionRequest;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Chronicle, Disk, Facts, Feed};
use crate::block_log::files::replace;
use crate::block_log::requests::{PATIENCE, ask};
use crate::block_log::{Contacts, Files, Host, NO_LOG, latest, runtime};

/// The peers that are told each time.
const TOLD: usize = 3;
/// The least time between two exchanges, and the most.
const PAUSE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
/// The least is also so many times as long as the file took to write, since the events need a slow disk more.
const PAUSE_FACTOR: u32 = 10;
/// A node that has started gives up waiting for an answer after so many exchanges. An earlier release gives none.
const FIRST_TRIES: usize = 5;

/// All that the sender knows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Exchange(Facts);

impl FunctionRequest for Exchange {
    const TOPIC: u8 = 40;
    type Response = Result<Reply, String>;
}

/// All that the receiver knows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    facts: Facts,
    /// The address to which it sends each feed.
    addresses: BTreeMap<String, String>,
}

impl Exchange {
    /// It waits for the disk.
    pub fn answer(mut self, files: &Files) -> Reply {
        // A command's file may have blocks that no cluster has had.
        let clusters = files.chronicle.clusters();
        if self.0.clusters.present() != clusters.present() {
            self.0.clusters = clusters;
        }
        files.chronicle.merge(self.0);
        notice_loss(files);
        let state = files.chronicle.state();
        let addresses = state.feeds.iter().map(|(feed, address)| (feed.key(), address.clone())).collect();
        Reply { facts: state.facts.clone(), addresses }
    }
}

/// How each of some nodes has answered, by name.
pub(crate) struct Answers(BTreeMap<String, Result<BTreeMap<String, String>>>);

impl Answers {
    /// Whether a collector at this `address` is the one that some node sends the feed to.
    pub fn go_to(&self, feed: &Feed, address: &str) -> bool {
        self.0.values().flatten().any(|addresses| addresses.get(&feed.key()).is_some_and(|it| it == address))
    }

    /// Those that may have lost their copies of some events of the node that is `away`, from that time on.
    pub fn doubted(&self, chronicle: &Chronicle, away: &str, feeds: &[Feed], from_ms: u64) -> Vec<&str> {
        let doubted = self.0.iter().filter(|(node, answer)| match answer {
            Ok(_) => !feeds.iter().all(|feed| chronicle.has_kept(node, away, feed.kind, from_ms)),
            Err(error) => !error.to_string().contains(NO_LOG),
        });
        doubted.map(|(node, _)| node.as_str()).collect()
    }
}

/// Tells the `nodes` all that the chronicle has, and adds what they know.
pub(crate) async fn consult(
    chronicle: &Chronicle,
    nodes: impl IntoIterator<Item = &Registration>,
    credentials: &Credentials,
) -> Answers {
    let exchange = |node: &Registration| {
        let (node, credentials, chronicle) = (node.clone(), credentials.clone(), chronicle.clone());
        async move {
            let answer = async {
                let request = Exchange(chronicle.facts());
                let reply = timeout(3 * PATIENCE, ask(&node, &credentials, &request))
                    .await
                    .context("no answer")??;
                let Reply { facts, addresses } = reply.map_err(|why| anyhow!(why))?;
                chronicle.merge(facts);
                Ok(addresses)
            };
            (node.name.clone(), answer.await)
        }
    };
    Answers(nodes.into_iter().map(exchange).collect::<JoinSet<_>>().join_all().await.into_iter().collect())
}

impl Chronicle {
    /// What those of the `nodes` know that are not forgotten.
    pub async fn of_nodes(nodes: &[Registration], credentials: &Credentials) -> Self {
        let chronicle = Self::new("", &credentials.cluster, None);
        consult(&chronicle, nodes.iter().filter(|node| !node.gone), credentials).await;
        chronicle
    }
}

/// As a run of the node begins, before it writes or sends anything. A disk that fails is tried again by [`run`].
pub(in crate::block_log) fn begin(files: &Files) {
    files.chronicle.state().is_asking = true;
    let is_empty = files.hung.guard(files.root(), |root, _| is_empty(root));
    if is_empty.unwrap_or(false) {
        files.chronicle.note_empty()
    } else {
        files.chronicle.note_loss()
    }
    let _ = load(files);
}

/// A new file system may be mounted there.
fn is_empty(folder: &Path) -> io::Result<bool> {
    Ok(fs::read_dir(folder)?.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found")))
}

pub(in crate::block_log) fn run(files: &Files, host: &impl Host, credentials: &Credentials) {
    let (chronicle, mut tries) = (&files.chronicle, 0);
    runtime().block_on(async {
        loop {
            if let Some(contacts) = host.contacts().await.filter(|it| !it.present.is_empty()) {
                tries += 1;
                let is_answered = tell_peers(chronicle, &contacts, credentials).await;
                chronicle.state().is_asking &= !is_answered && tries < FIRST_TRIES;
            }
            let began = Instant::now();
            // A disk that fails has a warning of its own.
            let _ = save(files);
            sleep(PAUSE[0].max(began.elapsed() * PAUSE_FACTOR).min(PAUSE[1])).await;
            if !chronicle.is_asking() {
                let _ = timeout(PAUSE[1], chronicle.0.news.notified()).await;
            }
        }
    })
}

pub(super) async fn tell_peers(
    chronicle: &Chronicle,
    contacts: &Contacts,
    credentials: &Credentials,
) -> bool {
    chronicle.state().present = contacts.present.iter().map(|node| node.name.clone()).collect();
    let safe_ms = chronicle.state().facts.disks.get(&chronicle.0.node).map_or(0, Disk::safe_until_ms);
    let answers = consult(chronicle, contacts.ranked().into_iter().take(TOLD), credentials).await;
    // Even if none has answered, as an earlier release never will.
    chronicle.state().told_ms = safe_ms;
    answers.0.values().any(Result::is_ok)
}

/// Where an earlier release has left no file, its last checkpoint names the cluster.
fn load(files: &Files) -> Result<()> {
    if files.chronicle.state().is_loaded {
        return Ok(());
    }
    let stored = match files.hung.guard(&path(files), |path, _| fs::read(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        bytes => serde_json::from_slice(&bytes?).ok(),
    };
    let inferred = || Some(Facts { clusters: latest::cluster(files).ok()??, ..Facts::default() });
    stored.or_else(inferred).into_iter().for_each(|facts| files.chronicle.merge(facts));
    files.chronicle.state().is_loaded = true;
    Ok(())
}

pub(in crate::block_log) fn save(files: &Files) -> Result<()> {
    load(files)?;
    notice_loss(files);
    let bytes = serde_json::to_vec(&files.chronicle.facts()).expect("its keys are text and numbers");
    files.hung.guard(&path(files), move |path, _| replace(path, &bytes))?;
    files.chronicle.state().is_on_disk = true;
    Ok(())
}

/// A disk that lacks the file has been swapped under the node.
fn notice_loss(files: &Files) {
    let is_on_disk = files.chronicle.state().is_on_disk;
    if is_on_disk && matches!(files.hung.guard(&path(files), |path, _| fs::exists(path)), Ok(false)) {
        files.chronicle.state().is_on_disk = false;
        files.chronicle.note_empty();
    }
}

fn path(files: &Files) -> PathBuf {
    files.root().join("chronicle.json")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::fixtures::Scratch;

    #[test]
    fn a_new_file_system_is_empty() {
        let folder = Scratch::new();
        for (name, expected) in [("lost+found", true), ("n1", false)] {
            fs::create_dir_all(folder.path().join(name)).unwrap();
            assert_eq!(is_empty(folder.path()).unwrap(), expected, "{name}");
        }
    }
}
