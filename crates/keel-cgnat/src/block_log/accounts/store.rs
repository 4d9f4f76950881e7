//! Puts reports on two disks.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use keel_cluster::Registration;
use keel_node::admin::Credentials;
use keel_node::function::FunctionRequest;
use keel_state::{Member, ShardId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::block_log::directory::ACCOUNT_FILES;
use crate::block_log::report::Report;
use crate::block_log::requests::{PATIENCE, ask};
use crate::block_log::time::HOUR_MS;
use crate::block_log::{Files, Host};
use crate::process::calendar_ms;

/// A disk that has failed is the last to be asked for so long, since it may hang.
const HOLD_DOWN: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Asks a node to add these lines to its files of one hour, and to sync them.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AccountLines {
    hour: u64,
    by_file: BTreeMap<ShardId, ByteBuf>,
}

impl FunctionRequest for AccountLines {
    const TOPIC: u8 = 11;
    type Response = Result<(), String>;
}

impl AccountLines {
    /// They are filed by when they came, so no client's word can put them out of a search's reach.
    fn of<'a>(reports: impl Iterator<Item = &'a Report>) -> Self {
        let mut by_file = BTreeMap::<_, ByteBuf>::new();
        reports
            .flat_map(Report::lines)
            .for_each(|(file, line)| by_file.entry(file).or_default().extend(line));
        Self { hour: calendar_ms() / HOUR_MS, by_file }
    }

    pub fn answer(self, files: &Files) -> Result<()> {
        ensure!(
            self.by_file.keys().all(|it| ACCOUNT_FILES.contains(&it.0)),
            "those are no files of accounts"
        );
        files.append_each(
            self.by_file.into_iter().map(|(file, lines)| ((self.hour, file), lines.into_vec())).collect(),
        )
    }
}

pub(crate) struct Keeper {
    files: Files,
    credentials: Credentials,
    failed_at: BTreeMap<Member, Instant>,
}

impl Keeper {
    pub fn new(files: Files, credentials: Credentials) -> Self {
        Self { files, credentials, failed_at: BTreeMap::new() }
    }

    /// Succeeds once two servers have synced them. Those are in two zones if the disks of two work, or else the scrub sees to that later.
    pub async fn store<'a>(
        &mut self,
        reports: impl Iterator<Item = &'a Report>,
        host: &impl Host,
    ) -> Result<()> {
        let lines = AccountLines::of(reports);
        if lines.by_file.is_empty() {
            return Ok(());
        }
        let contacts = host.contacts().await.context("the node is too busy to say who is in contact")?;
        self.failed_at.retain(|_, at| at.elapsed() < HOLD_DOWN);
        let mut candidates = Vec::from_iter([&contacts.me].into_iter().chain(contacts.ranked()));
        let (mut first, mut failure) = (None, anyhow!("too few other servers are in contact"));
        loop {
            candidates.retain(|node| first.is_none_or(|first| contacts.are_on_two_servers(first, node)));
            let rank = |node: &Registration| {
                (
                    self.failed_at.contains_key(&node.member),
                    first.is_some_and(|first| !contacts.are_apart(first, node)),
                )
            };
            let Some(best) = (0..candidates.len()).min_by_key(|&at| rank(candidates[at])) else {
                return Err(failure);
            };
            let node = candidates.remove(best);
            let storing = self.store_at(node, node.member == contacts.me.member, &lines);
            match while_in_contact(host, node.member, storing).await.context("it is out of contact").flatten()
            {
                Ok(()) if first.replace(node).is_some() => return Ok(()),
                Ok(()) => {}
                Err(error) => {
                    self.failed_at.insert(node.member, Instant::now());
                    failure = error.context(node.name.clone());
                }
            }
        }
    }

    async fn store_at(&self, node: &Registration, is_here: bool, lines: &AccountLines) -> Result<()> {
        if is_here {
            let (files, lines) = (self.files.clone(), lines.clone());
            return spawn_blocking(move || lines.answer(&files)).await?;
        }
        timeout(PATIENCE, ask(node, &self.credentials, lines))
            .await
            .context("no answer")??
            .map_err(anyhow::Error::msg)
    }
}

/// The result of some `work`, unless a `node` drops out of contact first. One that has died would hold up messages for as long as it is waited for.
pub(crate) async fn while_in_contact<T>(
    host: &impl Host,
    node: Member,
    work: impl Future<Output = T>,
) -> Option<T> {
    let loss = async {
        loop {
            sleep(LOOK_EVERY).await;
            if host
                .contacts()
                .await
                .is_some_and(|it| it.present.iter().chain([&it.me]).all(|it| it.member != node))
            {
                return;
            }
        }
    };
    tokio::select! {
        result = work => Some(result),
        () = loss => None,
    }
}
