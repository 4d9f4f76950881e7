//! `keel guard-etcd`: holds a member of etcd back until its disk, which may be old, can do no harm (rule 16).
//!
//! Raft takes it that a member remembers what it stored. One that comes back with an old disk can elect a member that
//! was cut off, and the two then have a majority for a past that nodes have already left. No member can tell that its
//! own disk is old. So none starts until one of these is so:
//!
//! - **The others can do without it.** They have elected a leader while it was down, so a majority without it holds all
//!   that was ever committed. It puts its disk aside, and gets everything from that leader. If they run but cannot
//!   reach each other, the guard carries their messages until they have: see `election`.
//! - **Every member is present**, and too few run. Those with the latest logs then start, until they are a majority and
//!   no more: see `admission`.
//!
//! The guard then becomes etcd, under the same process id. `managed` adds what it takes when the members can change.

mod admission;
mod attempts;
mod disk;
mod election;
mod guard;
mod managed;
mod member;
mod records;
mod roll_call;
mod run_etcd;
mod seal;
mod wal;

use std::path::Path;

use anyhow::Result;
use keel_etcd::Membership;

use self::guard::{Guard, start_logging};
pub(crate) use self::managed::{Survey, Word, is_attended};
use self::member::Member;
pub(crate) use self::member::{election_timeout_ms, is_guarded};
pub use self::run_etcd::RunEtcd;
use crate::config::EtcdTls;
use crate::process::block_on;

/// The arguments of `keel guard-etcd`.
#[derive(clap::Args)]
pub struct GuardEtcd {
    /// etcd's members, as in a node's `cluster.etcd`.
    #[arg(long, required = true, value_name = "URL,...", value_delimiter = ',')]
    etcd: Vec<String>,
    #[command(flatten)]
    etcd_tls: EtcdTls,
    /// etcd and its arguments. The member's name, data directory and peers are taken from these, or from its ETCD_ variables.
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<String>,
}

impl GuardEtcd {
    /// Returns only if it fails.
    pub fn run(self) -> Result<()> {
        crate::config::check_cluster_address(["", "--etcd"], "keel", &self.etcd)?;
        let tls = self.etcd_tls.load(EtcdTls::FLAGS, &self.etcd, Path::new(""))?;
        let member = Member::new(&self.command, |name| std::env::var(name).ok())?;
        start_logging();
        let mut guard = Guard { member, urls: self.etcd, membership: Membership::Fixed, tls, seal: None };
        let start = block_on(guard.wait(None))?;
        guard.member.exec(guard.prepare(start)?)
    }
}
