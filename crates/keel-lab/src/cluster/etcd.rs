//! The etcd members, which live on the first three nodes' servers unless zones call for others. The others have spares, which stand in for one that is dead.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use toml::{Table, toml};

use super::{Cluster, Status, etcd_tls, node_name};
use crate::addresses::Network;
use crate::system::{Daemon, wait};

pub const MEMBERS: usize = 3;
/// If `etcd.max_members` is raised.
const MOST_MEMBERS: usize = 5;
pub(super) const CLIENT_PORT: u16 = 2379;
pub(super) const PEER_PORT: u16 = 2380;
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

const TUNING: [&str; 8] = [
    // etcd's leader can die with a node. With these, the election is over about when the failure is noticed.
    "--heartbeat-interval=5",
    "--election-timeout=25",
    // Without these, a member that returns would depose a healthy leader.
    "--pre-vote",
    "--initial-election-tick-advance=false",
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=1000",
    // Every write stays in memory until a snapshot, and the default is one in 100,000.
    "--snapshot-count=1000",
    "--logger=zap",
];

impl Cluster {
    /// The etcd member on a node's server, or the spare that waits there.
    pub fn etcd_daemon(&self, node: usize) -> Option<Daemon> {
        (self.manages_etcd() || self.etcd_hosts().contains(&node))
            .then(|| self.server_daemon(&format!("{}-etcd", node_name(node))))
    }

    /// The node that hosts etcd's leader, once a member that the operator can reach claims to be it.
    pub fn wait_for_etcd_leader(&self) -> Result<usize> {
        wait::until("etcd to elect a leader", || {
            let links = self.switch().links()?;
            let is_running = |node| self.etcd_daemon(node).is_some_and(|member| member.is_running());
            let port = if self.manifest.etcd_tls { etcd_tls::METRICS_PORT } else { CLIENT_PORT };
            let leads = |host| leads_at(host, port);
            (0..self.nodes())
                .filter(|&node| links.reaches(node) && is_running(node))
                .find(|&node| self.admin().enter(|| Ok(leads(Network::Cluster.node(node)))).unwrap_or(false))
                .with_context(|| self.etcd_log_tails())
        })
    }

    pub(crate) fn manages_etcd(&self) -> bool {
        self.manifest.manages_etcd
    }

    pub(super) fn etcd_hosts(&self) -> Range<usize> {
        0..self.nodes().min(MEMBERS)
    }

    /// Waits until every member has got past its guard, and serves.
    pub fn wait_for_etcd_members(&self) -> Result<()> {
        let port = if self.manifest.etcd_tls { etcd_tls::METRICS_PORT } else { CLIENT_PORT };
        wait::until("every member of etcd to serve", || {
            self.etcd_hosts().try_for_each(|node| {
                let health = || http(Network::Cluster.node(node), port, "GET /health HTTP/1.0\r\n\r\n");
                let is_well = self.admin().enter(health).is_ok_and(|it| it.contains(r#""health":"true""#));
                ensure!(is_well, self.etcd_log_tails());
                Ok(())
            })
        })
    }

    /// Fails while a member that was started has yet to join: etcd answers clients only after that. Its node may be back
    /// sooner, but until then etcd would not outlast the loss of another server.
    pub(super) fn check_etcd_members_joined(&self, status: &Status) -> Result<()> {
        let (port, request, answer) = match self.manifest.etcd_tls {
            true => (etcd_tls::METRICS_PORT, "GET /health HTTP/1.0\r\n\r\n", r#""health":"true""#),
            false => (CLIENT_PORT, "GET /version HTTP/1.0\r\n\r\n", "etcdserver"),
        };
        let is_paused = |member: Daemon| member.pid().is_some() && !member.is_running();
        let members = self.settled_etcd_members(status)?.into_iter();
        members.filter(|&node| !self.etcd_daemon(node).is_some_and(is_paused)).try_for_each(|node| {
            let said = self.admin().enter(|| http(Network::Cluster.node(node), port, request));
            ensure!(
                said.is_ok_and(|it| it.contains(answer)),
                "the member of etcd on node {node} has not joined"
            );
            Ok(())
        })
    }

    /// The nodes that are to have members. Once etcd knows of zones, it spreads its members over them, and this fails until it has.
    fn settled_etcd_members(&self, status: &Status) -> Result<Vec<usize>> {
        let zone = |node| {
            let config: Table = fs::read_to_string(self.config_file(node)).ok()?.parse().ok()?;
            Some(config.get("node")?.get("zone")?.to_string())
        };
        let zones: Option<Vec<_>> = (0..self.nodes()).map(zone).collect();
        let Some(zones) = zones.filter(|_| self.manages_etcd()) else {
            return Ok(self.etcd_hosts().collect());
        };
        let listed = &status.etcd_members;
        let members: Vec<_> =
            (0..self.nodes()).filter(|&node| listed.contains_key(&node_name(node))).collect();
        let spread = BTreeSet::from_iter(members.iter().map(|&node| &zones[node])).len();
        // A member is added before the one that it replaces is removed.
        let is_changing = listed.values().any(|role| role == "learner")
            || ![self.etcd_hosts().len(), MOST_MEMBERS].contains(&listed.len());
        ensure!(
            !is_changing && spread == BTreeSet::from_iter(&zones).len().min(listed.len()),
            "etcd's members have yet to spread over the zones: {listed:?}"
        );
        Ok(members)
    }

    /// Starts the node's member, if it hosts one, through its guard as the package does.
    pub fn start_etcd(&self, node: usize) -> Result<()> {
        self.start_etcd_with(node, &[])
    }

    /// The same, with further arguments for etcd.
    pub fn start_etcd_with(&self, node: usize, arguments: &[&str]) -> Result<()> {
        let Some(daemon) = self.etcd_daemon(node) else { return Ok(()) };
        let mut words = self.etcd_command_line(node);
        let program = words.iter().position(|word| word == "etcd").context("no etcd is run")?;
        if self.manages_etcd() {
            let metrics =
                words.split_off(program).into_iter().filter(|word| word.starts_with("--listen-metrics"));
            let program = self.program_of(node);
            let (keel, config) = (program.display(), self.config_file(node));
            words.extend([
                keel.to_string(),
                "etcd".into(),
                format!("--config={}", config.display()),
                "--".into(),
            ]);
            words.extend(metrics);
            // Its first election need not wait for the whole of a long timeout.
            words.extend(self.site.is_calm().then(|| "--initial-election-tick-advance=true".to_owned()));
        } else {
            words.splice(program..program, self.etcd_guard());
        }
        words.extend(arguments.iter().map(|&word| word.to_owned()));
        // etcd exits if the others go just as it joins them, and the package then starts it again.
        daemon.start_supervised(&self.node_namespace(node), &words)
    }

    fn etcd_guard(&self) -> Vec<String> {
        let urls = endpoints(self.etcd_hosts().map(|host| Network::Cluster.node(host))).join(",");
        let mut words = vec![self.program().display().to_string(), "guard-etcd".to_owned()];
        match self.manifest.etcd_tls {
            true => words.extend(etcd_tls::client_flags(&urls, self.site.directory())),
            false => words.push(format!("--etcd={urls}")),
        }
        words.push("--".to_owned());
        words
    }

    pub(super) fn etcd_command_line(&self, node: usize) -> Vec<String> {
        let hosts: Vec<_> = (0..self.nodes()).map(|host| Network::Cluster.node(host)).collect();
        let words = command_line(&hosts, node, self.site.directory());
        if self.manifest.etcd_tls {
            etcd_tls::secure(words, hosts[node], self.site.directory())
        } else {
            words
        }
    }

    fn etcd_log_tails(&self) -> String {
        let members = self.etcd_hosts().filter_map(|node| self.etcd_daemon(node));
        members.map(|member| member.log_tail()).collect::<Vec<_>>().join("\n")
    }
}

/// The members' URLs for clients, given every node's address.
pub fn endpoints(nodes: impl Iterator<Item = Ipv4Addr>) -> Vec<String> {
    nodes.take(MEMBERS).map(|host| url(host, CLIENT_PORT)).collect()
}

/// A node's `[etcd]`. However large a lab is, it has three members unless it is told otherwise.
pub(super) fn section(founders: &[Ipv4Addr], node: usize, directory: &Path) -> Table {
    let founder = |(node, host): (usize, &Ipv4Addr)| (node_name(node), host.to_string().into());
    toml! {
        founders = (founders.iter().enumerate().map(founder).collect::<Table>())
        data_dir = (disk(directory, node).display().to_string())
        max_members = (MEMBERS as i64)
    }
}

/// What starts the member on one of `nodes`, with its disk under `directory`.
pub fn command_line(nodes: &[Ipv4Addr], node: usize, directory: &Path) -> Vec<String> {
    let (name, host) = (node_name(node), nodes[node]);
    let member = |(node, &host)| format!("{}={}", node_name(node), url(host, PEER_PORT));
    let members: Vec<_> = nodes.iter().take(MEMBERS).enumerate().map(member).collect();
    let mut words = vec![
        // With one thread it is as quick at what Keel asks of it, and its idle cost is less than half.
        "env".to_owned(),
        "GOMAXPROCS=1".to_owned(),
        // Its timers are too short to wait behind busy workers.
        "nice".to_owned(),
        "--adjustment=-10".to_owned(),
        "etcd".to_owned(),
        format!("--name={name}"),
        format!("--data-dir={}", disk(directory, node).display()),
        format!("--listen-client-urls={}", url(host, CLIENT_PORT)),
        format!("--advertise-client-urls={}", url(host, CLIENT_PORT)),
        format!("--listen-peer-urls={}", url(host, PEER_PORT)),
        format!("--initial-advertise-peer-urls={}", url(host, PEER_PORT)),
        format!("--initial-cluster={}", members.join(",")),
    ];
    words.extend(TUNING.map(String::from));
    words
}

pub(super) fn disk(directory: &Path, node: usize) -> PathBuf {
    directory.join(format!("{}-etcd", node_name(node)))
}

/// Whether the member on `host` answers, and claims to be the leader.
/// Dozens of machines may ask at once, so it does not fetch the metrics, which would keep the member from its heartbeats.
pub fn says_it_leads(host: Ipv4Addr) -> bool {
    let answer =
        http(host, CLIENT_PORT, "POST /v3/maintenance/status HTTP/1.0\r\nContent-Length: 2\r\n\r\n{}");
    let status = answer.ok().and_then(|answer| serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok());
    status.is_some_and(|status: Value| {
        status["leader"].is_string() && status["leader"] == status["header"]["member_id"]
    })
}

fn leads_at(host: Ipv4Addr, port: u16) -> bool {
    http(host, port, "GET /metrics HTTP/1.0\r\n\r\n")
        .is_ok_and(|text| text.contains("\netcd_server_is_leader 1"))
}

fn http(host: Ipv4Addr, port: u16, request: &str) -> Result<String> {
    let mut stream = TcpStream::connect_timeout(&(host, port).into(), QUERY_TIMEOUT)?;
    stream.set_read_timeout(Some(QUERY_TIMEOUT))?;
    stream.write_all(request.as_bytes())?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    Ok(response)
}

pub(super) fn url(host: Ipv4Addr, port: u16) -> String {
    format!("http://{host}:{port}")
}
