//! What can befall etcd while the nodes run on, and what its operator then does.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;

use super::Cluster;
use super::etcd::{CLIENT_PORT, PEER_PORT, disk, url};
use crate::addresses::Network;
use crate::system::{Daemon, command, require_tools, run, wait};

const SNAPSHOT_FILE: &str = "etcd.snapshot";
/// The arguments of a member that `etcdctl snapshot restore` needs too.
const IDENTITY: [&str; 4] =
    ["--name=", "--data-dir=", "--initial-cluster=", "--initial-advertise-peer-urls="];

/// The ending of a copy of a member's disk.
const COPY: &str = "copy";

/// What a member may find in place of its own disk.
#[derive(Clone, Copy, Debug)]
pub enum EtcdDisk {
    /// Nothing.
    Empty,
    /// What [`Cluster::copy_etcd_disk`] kept.
    Copy,
    /// What [`Cluster::snapshot_etcd`] took, restored as a cluster of one.
    RestoredAlone,
}

impl Cluster {
    /// Kills the node's member, and leaves the node alone.
    pub fn kill_etcd(&self, node: usize) -> Result<()> {
        Daemon::signal_all(self.etcd_daemon(node).as_slice(), Signal::SIGKILL)
    }

    /// Kills a member and destroys its disk. It returns as a new member, as one on another server would.
    pub fn replace_etcd_member(&self, node: usize) -> Result<()> {
        let daemon =
            self.etcd_daemon(node).with_context(|| format!("node {node} hosts no member of etcd"))?;
        self.remove_etcd_member(node)?;
        let peer_url = url(Network::Cluster.node(node), PEER_PORT);
        wait::until("etcd to add the member", || match self.etcd_member_id(node)? {
            Some(_) => Ok(()),
            None => self.etcdctl_member(&["add", "new", "--peer-urls", &peer_url]).map(drop),
        })?;
        self.start_etcd(node)?;
        wait::until("the new member to serve", || {
            daemon.check_alive()?;
            self.admin().run(etcdctl(node).args(["endpoint", "health"])).map(drop)
        })
    }

    /// Kills a member, destroys its disk, and has the others strike it off their list.
    pub fn remove_etcd_member(&self, node: usize) -> Result<()> {
        self.destroy_etcd_member(node)?;
        // etcd refuses such changes until its members have been in contact for some seconds, and may make them unanswered.
        wait::until("etcd to remove the member", || {
            self.etcd_member_id(node)?.map_or(Ok(()), |id| self.etcdctl_member(&["remove", &id]).map(drop))
        })
    }

    /// The id of the member on a node's server, if there is one.
    pub fn etcd_member_id(&self, node: usize) -> Result<Option<String>> {
        let members = self.etcdctl_member(&["list"])?;
        let line = members.lines().find(|line| line.contains(&url(Network::Cluster.node(node), PEER_PORT)));
        Ok(line.and_then(|line| line.split(',').next()).map(str::to_owned))
    }

    fn etcdctl_member(&self, words: &[&str]) -> Result<String> {
        self.admin().run(etcdctl(self.wait_for_etcd_leader()?).arg("member").args(words))
    }

    /// Copies a member's disk, as a backup of its server would.
    pub fn copy_etcd_disk(&self, node: usize) -> Result<()> {
        let (member, disk) = (self.etcd_daemon(node), disk(self.site.directory(), node));
        Daemon::signal_all(member.as_slice(), Signal::SIGSTOP)?;
        run(command("cp").args(["--archive", "--sparse=always"]).arg(&disk).arg(disk.with_extension(COPY)))?;
        Daemon::signal_all(member.as_slice(), Signal::SIGCONT)
    }

    /// Kills a member, and gives it another disk.
    pub fn swap_etcd_disk(&self, node: usize, other: EtcdDisk) -> Result<()> {
        self.destroy_etcd_member(node)?;
        let disk = disk(self.site.directory(), node);
        match other {
            EtcdDisk::Empty => Ok(()),
            EtcdDisk::Copy => Ok(fs::rename(disk.with_extension(COPY), disk)?),
            EtcdDisk::RestoredAlone => self.restore_snapshot(&[format!("--data-dir={}", disk.display())]),
        }
    }

    /// Kills a member, and deletes its log and its contents, but nothing else on its disk.
    pub fn delete_etcd_log_and_contents(&self, node: usize) -> Result<()> {
        self.kill_etcd(node)?;
        let member = disk(self.site.directory(), node).join("member");
        fs::remove_dir_all(member.join("wal"))?;
        Ok(fs::remove_file(member.join("snap/db"))?)
    }

    /// A member's data directory.
    pub fn etcd_data_dir(&self, node: usize) -> PathBuf {
        disk(self.site.directory(), node)
    }

    /// Starts a member as an operator might by hand, with no guard.
    pub fn start_etcd_unguarded(&self, node: usize) -> Result<()> {
        let daemon = self.etcd_daemon(node).context("the node hosts no member of etcd")?;
        daemon.start(&self.node_namespace(node), &self.etcd_command_line(node))
    }

    /// Tells a member's guard to go on without the members that do not answer.
    pub fn excuse_absent_etcd_members(&self, node: usize) -> Result<()> {
        Daemon::signal_all(self.etcd_daemon(node).as_slice(), Signal::SIGUSR1)
    }

    /// Overwrites one of the cluster's keys, such as `policy` or `shards/3`, as a slip with `etcdctl` would.
    pub fn put_in_etcd(&self, key: &str, value: &[u8]) -> Result<()> {
        self.ask_etcd_leader(&["put".as_ref(), full_key(key).as_ref(), OsStr::from_bytes(value)]).map(drop)
    }

    /// The value of one of the cluster's keys.
    pub fn get_from_etcd(&self, key: &str) -> Result<String> {
        self.ask_etcd_leader(&["get", "--print-value-only", &full_key(key)])
    }

    /// Replaces a value by what `edit` makes of it, and undoes no write that a node makes meanwhile.
    pub fn edit_in_etcd(&self, key: &str, edit: impl Fn(&str) -> Result<String>) -> Result<()> {
        wait::until("etcd to take an edit", || {
            let (printed, key) = (self.get_from_etcd(key)?, full_key(key));
            let old = printed.strip_suffix('\n').context("there is no such key")?;
            let transaction = format!("value({key:?}) = {old:?}\n\nput {key} {:?}\n\n\n", edit(old)?);
            let leader = url(Network::Cluster.node(self.wait_for_etcd_leader()?), CLIENT_PORT);
            let said = self.admin().script("etcdctl", &["--endpoints", &leader, "txn"], &transaction)?;
            ensure!(said.starts_with("SUCCESS"), said);
            Ok(())
        })
    }

    /// Takes the snapshot that [`Self::restore_etcd`] goes back to.
    pub fn snapshot_etcd(&self) -> Result<()> {
        self.ask_etcd_leader(&["snapshot".into(), "save".into(), self.site.path(SNAPSHOT_FILE)]).map(drop)
    }

    /// Runs `etcdctl` until it succeeds. It does not sit out an election by itself.
    fn ask_etcd_leader(&self, words: &[impl AsRef<OsStr>]) -> Result<String> {
        wait::until("etcd to answer", || self.admin().run(etcdctl(self.wait_for_etcd_leader()?).args(words)))
    }

    /// Puts every member back to the snapshot.
    pub fn restore_etcd(&self) -> Result<()> {
        self.rebuild_etcd(|node| {
            let mut identity = self.etcd_command_line(node);
            identity.retain(|word| IDENTITY.iter().any(|flag| word.starts_with(flag)));
            self.restore_snapshot(&identity)
        })
    }

    fn restore_snapshot(&self, arguments: &[String]) -> Result<()> {
        let snapshot = self.site.path(SNAPSHOT_FILE);
        // etcd 3.4 has only the second, and 3.6 restores only with the first.
        let tool = if require_tools(&["etcdutl"]).is_ok() { "etcdutl" } else { "etcdctl" };
        run(command(tool).args(["snapshot", "restore"]).arg(snapshot).args(arguments)).map(drop)
    }

    /// Starts every member again with an empty disk.
    pub fn wipe_etcd(&self) -> Result<()> {
        self.rebuild_etcd(|_| Ok(()))
    }

    /// Deletes every member's disk, has `fill_disk` make each anew, and starts them.
    pub fn rebuild_etcd(&self, fill_disk: impl FnMut(usize) -> Result<()>) -> Result<()> {
        self.etcd_hosts().try_for_each(|node| self.destroy_etcd_member(node))?;
        self.etcd_hosts().try_for_each(fill_disk)?;
        self.etcd_hosts().try_for_each(|node| self.start_etcd(node))?;
        self.wait_for_etcd_members()
    }

    fn destroy_etcd_member(&self, node: usize) -> Result<()> {
        self.kill_etcd(node)?;
        Ok(fs::remove_dir_all(disk(self.site.directory(), node))?)
    }
}

fn full_key(key: &str) -> String {
    format!("/keel/keel/{key}")
}

fn etcdctl(node: usize) -> Command {
    let mut etcdctl = command("etcdctl");
    etcdctl.args(["--endpoints", &url(Network::Cluster.node(node), CLIENT_PORT)]);
    etcdctl
}
