//! The etcd members, which live on the first three nodes' servers.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};

use super::{Cluster, node_name};
use crate::addresses::Network;
use crate::system::{Daemon, wait};

const MEMBERS: usize = 3;
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

const TUNING: [&str; 7] = [
    // etcd's leader can die with a node, and the takeover then waits for an election.
    "--heartbeat-interval=10",
    "--election-timeout=50",
    // Without these, a member that returns would depose a healthy leader.
    "--pre-vote",
    "--initial-election-tick-advance=false",
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=1000",
    "--logger=zap",
];

impl Cluster {
    /// The etcd member on a node's server, if it hosts one.
    pub fn etcd_daemon(&self, node: usize) -> Option<Daemon> {
        self.etcd_hosts().contains(&node).then(|| self.site.daemon(&format!("{}-etcd", node_name(node))))
    }

    /// The node that hosts etcd's leader, once a member that the operator can reach claims to be it.
    pub fn wait_for_etcd_leader(&self) -> Result<usize> {
        wait::until("etcd to elect a leader", || {
            let links = self.switch().links()?;
            let is_running = |node| self.etcd_daemon(node).is_some_and(|member| member.is_running());
            self.etcd_hosts()
                .filter(|&node| links.reaches(node) && is_running(node))
                .find(|&node| {
                    self.etcd_metrics(node).is_ok_and(|text| text.contains("\netcd_server_is_leader 1"))
                })
                .with_context(|| self.etcd_log_tails())
        })
    }

    pub(super) fn etcd_hosts(&self) -> Range<usize> {
        0..self.nodes().min(MEMBERS)
    }

    pub(super) fn etcd_endpoints(&self) -> Vec<String> {
        self.etcd_hosts().map(|node| url(node, CLIENT_PORT)).collect()
    }

    /// Starts the node's member, if it hosts one. A member that finds its disk ignores `--initial-*`.
    pub(super) fn start_etcd(&self, node: usize) -> Result<()> {
        let Some(daemon) = self.etcd_daemon(node) else { return Ok(()) };
        let name = node_name(node);
        let members = self.etcd_hosts().map(|host| format!("{}={}", node_name(host), url(host, PEER_PORT)));
        let mut words = vec![
            "etcd".to_owned(),
            format!("--name={name}"),
            format!("--data-dir={}", self.site.path(&format!("{name}-etcd")).display()),
            format!("--listen-client-urls={}", url(node, CLIENT_PORT)),
            format!("--advertise-client-urls={}", url(node, CLIENT_PORT)),
            format!("--listen-peer-urls={}", url(node, PEER_PORT)),
            format!("--initial-advertise-peer-urls={}", url(node, PEER_PORT)),
            format!("--initial-cluster={}", members.collect::<Vec<_>>().join(",")),
        ];
        words.extend(TUNING.map(String::from));
        daemon.start(&self.node_namespace(node), &words)
    }

    fn etcd_metrics(&self, node: usize) -> Result<String> {
        let address = SocketAddr::from((Network::Cluster.node(node), CLIENT_PORT));
        let mut stream = self.admin().enter(|| Ok(TcpStream::connect_timeout(&address, QUERY_TIMEOUT)?))?;
        stream.set_read_timeout(Some(QUERY_TIMEOUT))?;
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        Ok(response)
    }

    fn etcd_log_tails(&self) -> String {
        let members = self.etcd_hosts().filter_map(|node| self.etcd_daemon(node));
        members.map(|member| member.log_tail()).collect::<Vec<_>>().join("\n")
    }
}

fn url(node: usize, port: u16) -> String {
    format!("http://{}:{port}", Network::Cluster.node(node))
}
