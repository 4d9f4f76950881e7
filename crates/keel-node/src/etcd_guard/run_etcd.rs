//! `keel etcd`: the guard for an etcd that Keel runs itself, and whose members follow the live servers.
//!
//! It runs on every server, and makes etcd's command line from the node's file. Where there is no member it goes on waiting, as
//! a spare.

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use keel_etcd::{Membership, Tls};

use super::guard::{Guard, start_logging};
use super::managed::{ChangingPeers, attendant, supervisor};
use super::member::Member;
use super::seal::Seal;
use crate::config::{EtcdHost, EtcdPort};
use crate::process::block_on;

const HEARTBEATS_IN_ELECTION: u64 = 5;
/// Whenever etcd wakes, a thread of Go's runtime looks at it every 20 µs for a while. So the kernel may put off etcd's timers by a
/// tenth of a heartbeat, which saves half of its wake-ups.
const SLACKS_IN_HEARTBEAT: u64 = 10;
const LONGEST_SLACK_NS: u64 = 1_000_000;
const TUNING: [&str; 7] = [
    // Without these, a member that returns would depose a healthy leader.
    "--pre-vote",
    "--initial-election-tick-advance=false",
    // Without these, the writes during a partition would fill etcd in six days.
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=1000",
    // Every write stays in memory until a snapshot, and the default is one in 100,000.
    "--snapshot-count=1000",
    // Or it would refuse any change for five seconds after a member has connected. `keel-roster` asks for more: that every
    // member which stays has a leader, and has applied the last change.
    "--strict-reconfig-check=false",
    "--logger=zap",
];

/// The arguments of `keel etcd`.
#[derive(clap::Args)]
pub struct RunEtcd {
    /// Print etcd's command line, a word to a line, and start nothing.
    #[arg(long)]
    dry_run: bool,
    /// End with the process that has this id. Unless told to attend, be the supervisor of that member's attendant.
    #[arg(long, hide = true)]
    parent: Option<u32>,
    /// Be the attendant of the member with this process id.
    #[arg(long, hide = true, requires = "parent")]
    attend: Option<u32>,
    /// Further arguments for etcd.
    #[arg(last = true, value_name = "ARGUMENT")]
    arguments: Vec<String>,
}

impl RunEtcd {
    /// Becomes etcd, once this server is to have a member.
    pub fn run(self, config: &Path) -> Result<()> {
        if let Some(parent) = self.parent {
            start_logging();
            supervisor::belong_to(parent, self.attend.map_or(c"keel-supervisor", |_| c"keel-attendant"))?;
            let Some(member) = self.attend else { supervisor::run(parent, config) };
            return block_on(attendant::run(config, member));
        }
        let host = EtcdHost::load(config)?;
        let command = [command_line(&host), self.arguments].concat();
        if self.dry_run {
            crate::output::say!("{}", command.join("\n"));
            return Ok(());
        }
        start_logging();
        let mut guard = Guard {
            member: Member::new(&command, |name| std::env::var(name).ok())?,
            urls: host.cluster.etcd.clone(),
            membership: Membership::Managed,
            tls: host.tls.clone(),
            seal: Seal::of(&host),
        };
        let slack = LONGEST_SLACK_NS.min(host.etcd.heartbeat_ms * 1_000_000 / SLACKS_IN_HEARTBEAT);
        let mut peers = ChangingPeers::new(host)?;
        let start = block_on(guard.wait(Some(&mut peers)))?;
        let settings = guard.prepare(start)?;
        supervisor::start(peers.into_listener(), config)?;
        nix::sys::prctl::set_timerslack(slack)?;
        guard.member.exec(settings)
    }
}

fn command_line(host: &EtcdHost) -> Vec<String> {
    let EtcdHost { node, etcd, .. } = host;
    let [clients, peers] = [EtcdPort::Clients, EtcdPort::Peers].map(|port| host.url(port, node.address));
    // etcd wants to find itself there. The guard lets only a founder go by this list.
    let mut first = etcd.founders.clone();
    first.insert(node.name.clone(), node.address);
    let first: Vec<_> =
        first.iter().map(|(name, &it)| format!("{name}={}", host.url(EtcdPort::Peers, it))).collect();
    // With one thread it is as quick at what Keel asks of it, and its idle cost is less than half.
    let mut words = ["env", "GOMAXPROCS=1", "etcd"].map(String::from).to_vec();
    words.extend([
        format!("--name={}", node.name),
        format!("--data-dir={}", etcd.data_dir.display()),
        format!("--listen-client-urls={clients}"),
        format!("--advertise-client-urls={clients}"),
        format!("--listen-peer-urls={peers}"),
        format!("--initial-advertise-peer-urls={peers}"),
        format!("--initial-cluster={}", first.join(",")),
        format!("--heartbeat-interval={}", etcd.heartbeat_ms),
        format!("--election-timeout={}", HEARTBEATS_IN_ELECTION * etcd.heartbeat_ms),
    ]);
    words.extend(TUNING.map(String::from));
    if let Some(Tls { ca, identity: Some((cert, key)) }) = &host.tls {
        for side in ["", "peer-"] {
            let files = [("trusted-ca", ca), ("cert", cert), ("key", key)];
            words.extend(files.map(|(kind, file)| format!("--{side}{kind}-file={}", file.display())));
            words.push(format!("--{side}client-cert-auth"));
        }
        // etcd calls its peers from whichever address the route gives, and a certificate names only `node.address`.
        let version = Command::new("etcd").arg("--version").output().map(|it| it.stdout).unwrap_or_default();
        let prefix = experimental_prefix(&String::from_utf8_lossy(&version));
        words.push(format!("--{prefix}peer-skip-client-san-verification"));
    }
    words
}

/// What that flag begins with, by the output of `etcd --version`. Only 3.6 knows it both with and without.
fn experimental_prefix(version: &str) -> &'static str {
    let numbers = version.lines().find_map(|line| line.strip_prefix("etcd Version: ")).unwrap_or_default();
    let numbers = Vec::from_iter(numbers.split('.').map_while(|it| it.parse::<u32>().ok()));
    if numbers[..] >= [3, 6][..] { "" } else { "experimental-" }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_flag_is_spelt_as_the_installed_etcd_knows_it() {
        let is_experimental = |version| {
            !super::experimental_prefix(&format!("etcd Version: {version}\nGo Version: go1.19.8\n"))
                .is_empty()
        };
        assert!(["3.4.23", "3.5.16", ""].into_iter().all(is_experimental));
        assert!(!["3.6.0", "3.7.0-rc.1", "3.10.2", "4.0.0"].into_iter().any(is_experimental));
    }
}
