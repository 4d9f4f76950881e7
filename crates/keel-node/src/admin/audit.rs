//! The audit log: who ran the commands that change the cluster, or that look at what subscribers do.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jiff::Timestamp;
use keel_cluster::Registration;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::client::ask;
use super::gather::ROUND;
use super::{Caller, Client, Request, Response};
use crate::caller;
use crate::config::Config;
use crate::node::audit_log::AuditLog;
use crate::output::complain;
use crate::process::user_name;

/// For two disks to have an entry.
const PATIENCE: Duration = Duration::from_secs(2);
const NOT_RECORDED: &str = "warning: no node has confirmed that this command is in its audit log";
const LONGEST_USER: usize = 256;

/// One run of a command, by its own account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invocation {
    /// Random, and the same on every node.
    pub id: u32,
    /// With the host.
    pub user: String,
    /// As it was typed.
    pub command: String,
}

/// The same, with what a node knows for itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// By the node's clock.
    pub time: Timestamp,
    /// The caller's address.
    pub from: IpAddr,
    /// The name of its key, if that is read-only.
    pub reader: Option<String>,
    /// What it said of itself.
    pub invocation: Invocation,
}

impl Invocation {
    /// The rest is left out, so that it fits the first message of a connection.
    pub const LONGEST_COMMAND: usize = 3000;

    /// One word of a command line.
    pub fn quoted(word: &str) -> String {
        if word.is_empty() || word.contains([' ', '"']) { format!("{word:?}") } else { word.to_owned() }
    }

    fn of_this_process() -> Self {
        let quoted = |word: std::ffi::OsString| Self::quoted(&word.to_string_lossy());
        let command = caller::with(|it| it.command.clone())
            .unwrap_or_else(|| Vec::from_iter(std::env::args_os().skip(1).map(quoted)).join(" "));
        Self { id: rand::random(), user: user_name(), command }.shortened()
    }

    pub(crate) fn shortened(mut self) -> Self {
        self.user.truncate(self.user.floor_char_boundary(LONGEST_USER));
        self.command.truncate(self.command.floor_char_boundary(Self::LONGEST_COMMAND));
        self
    }
}

impl Client {
    /// Puts this process's command line in the audit log of every node that answers, once however often it is called. If none can
    /// store it, that is only warned of: the command may be what mends the cluster.
    pub async fn record_command(&self) {
        static IS_RECORDED: AtomicBool = AtomicBool::new(false);
        let is_recorded = caller::with(|it| std::mem::replace(&mut it.is_recorded, true));
        if !is_recorded.unwrap_or_else(|| IS_RECORDED.swap(true, Ordering::Relaxed)) {
            self.record(Invocation::of_this_process()).await;
        }
    }

    /// For a command that needs no running node. If none takes the entry, it goes straight into the log of the configuration's node.
    pub async fn record_command_if_found(config: &Config) {
        let invocation = Invocation::of_this_process();
        let is_stored = match Self::find(config).await {
            Ok(client) => client.tell(&invocation).await,
            Err(_) => false,
        };
        if !is_stored {
            record_offline(config, invocation).await;
        }
    }

    /// The same for a command that runs only while no node does.
    pub(crate) async fn record_command_offline(config: &Config) {
        record_offline(config, Invocation::of_this_process()).await;
    }

    /// The same for what a node does by itself.
    pub(crate) async fn record_action(&self, user: &str, action: &str) {
        self.record(Invocation { id: rand::random(), user: user.to_owned(), command: action.to_owned() })
            .await;
    }

    async fn record(&self, invocation: Invocation) {
        if !self.tell(&invocation).await {
            complain(NOT_RECORDED);
        }
    }

    /// Returns whether any node has it on its disk.
    async fn tell(&self, invocation: &Invocation) -> bool {
        let tell = |node: &Registration| {
            ask(node.address, self.credentials().clone(), Request::Record(invocation.clone()))
        };
        let mut telling: JoinSet<_> = self.members().iter().map(tell).collect();
        let (mut disks, mut give_up_at) = (0, Instant::now() + PATIENCE);
        while let Ok(Some(answer)) = timeout_at(give_up_at, telling.join_next()).await {
            disks += usize::from(matches!(answer, Ok(Ok(Response::Record(true)))));
            if disks >= 2 {
                give_up_at = give_up_at.min(Instant::now() + ROUND);
            }
        }
        disks > 0
    }
}

async fn record_offline(config: &Config, invocation: Invocation) {
    let caller = Caller { address: config.node.address.into(), reader: None };
    let is_stored = match AuditLog::start(&config.node) {
        Ok(log) => log.record(&caller, invocation).await,
        Err(_) => false,
    };
    if !is_stored {
        complain(NOT_RECORDED);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("audit-log", |_| keel_samples::json::<AuditEntry>("AuditEntry"));
    }
}
