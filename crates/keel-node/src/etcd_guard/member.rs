//! A member of etcd, as its command line and its environment describe it.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use keel_etcd::{Peer, Tls};

/// With the first two etcd would not use the disk that the guard has read, and with the last it would leave the others.
const REFUSED: [&str; 3] = ["config-file", "wal-dir", "force-new-cluster"];
const ELECTION_TIMEOUT: &str = "election-timeout";

/// The two flags with which the guard ends etcd's command line.
pub(super) type Ending = [(&'static str, String); 2];

#[derive(Clone)]
pub(super) struct Member {
    command: Vec<String>,
    pub data_dir: PathBuf,
    /// The URL at which it listens for its peers.
    pub listens_at: String,
    /// All members, in the same order for each of them.
    pub peers: Vec<Peer>,
    /// Its own among them.
    pub place: usize,
    /// What it shows its peers, and believes of them.
    pub peer_tls: Option<Tls>,
}

impl Member {
    pub fn new(command: &[String], environment: impl Fn(&str) -> Option<String>) -> Result<Self> {
        let setting = |flag: &str| argument(command, flag).or_else(|| environment(&variable(flag)));
        let needed =
            |flag| setting(flag).with_context(|| format!("etcd needs --{flag} or {}", variable(flag)));
        for flag in REFUSED {
            let is_unset = setting(flag).is_none_or(|value| value == "false");
            ensure!(is_unset, "etcd cannot be guarded with --{flag} or {}; remove it", variable(flag));
        }
        let (name, peers) = (needed("name")?, parse_peers(&needed("initial-cluster")?)?);
        let place = peers.iter().position(|peer| peer.name == name);
        // From etcd 3.5 on, a member may have a second certificate for the connections that it opens.
        let file = |kind| {
            let flags = [format!("peer-client-{kind}-file"), format!("peer-{kind}-file")];
            flags.iter().find_map(|flag| setting(flag)).map(PathBuf::from)
        };
        let identity = file("cert").zip(file("key"));
        Ok(Self {
            peer_tls: setting("peer-trusted-ca-file").map(|ca| Tls { ca: ca.into(), identity }),
            command: command.to_vec(),
            data_dir: needed("data-dir")?.into(),
            listens_at: needed("listen-peer-urls")?.split(',').take(1).collect(),
            place: place
                .with_context(|| format!("etcd's --initial-cluster does not have its --name, {name}"))?,
            peers,
        })
    }

    /// Whether the others know this member as `peer`.
    pub fn is(&self, peer: &Peer) -> bool {
        peer.urls.iter().any(|url| self.peers[self.place].urls.contains(url))
    }

    /// The arguments that a restore needs to make this member's disk.
    pub fn identity(&self) -> [String; 3] {
        let me = &self.peers[self.place];
        [
            format!("--name={}", me.name),
            format!("--initial-advertise-peer-urls={}", me.urls.join(",")),
            format!("--initial-cluster={}", self.list(&self.peers)),
        ]
    }

    /// If its disk is empty, it then takes its old place among `peers`.
    pub fn join(&self, peers: &[Peer]) -> Ending {
        [("initial-cluster-state", "existing".to_owned()), ("initial-cluster", self.list(peers))]
    }

    /// If its disk is empty, it then derives new ids from `token`.
    pub fn found(token: String) -> Ending {
        [("initial-cluster-state", "new".to_owned()), ("initial-cluster-token", token)]
    }

    /// `peers` as `--initial-cluster` has them.
    fn list(&self, peers: &[Peer]) -> String {
        let name = |at: usize, peer: &Peer| match peer.name.as_str() {
            _ if self.is(peer) => self.peers[self.place].name.clone(),
            "" => format!("unstarted{at}"),
            name => name.to_owned(),
        };
        let pairs = peers
            .iter()
            .enumerate()
            .flat_map(|(at, peer)| peer.urls.iter().map(move |url| format!("{}={url}", name(at, peer))));
        pairs.collect::<Vec<_>>().join(",")
    }

    /// Becomes etcd.
    pub fn exec(&self, settings: Ending) -> Result<()> {
        let mut etcd = Command::new(&self.command[0]);
        etcd.args(&self.command[1..]);
        // Nodes can read etcd's command line, but not its environment.
        let timeout = std::env::var(variable(ELECTION_TIMEOUT)).ok().filter(|it| !it.is_empty());
        // Of two flags etcd takes the later, but it refuses a flag beside its variable.
        for (flag, value) in timeout.map(|it| (ELECTION_TIMEOUT, it)).into_iter().chain(settings) {
            etcd.arg(format!("--{flag}={value}")).env_remove(variable(flag));
        }
        Err(etcd.exec()).with_context(|| format!("cannot run {}", self.command[0]))
    }
}

/// Whether etcd's command line ends as [`Member::join`] and [`Member::found`] end it.
pub(crate) fn is_guarded(command: &[String]) -> bool {
    let [.., state, last] = command else { return false };
    match state.strip_prefix("--initial-cluster-state=") {
        Some("existing") => last.starts_with("--initial-cluster="),
        Some("new") => last.starts_with("--initial-cluster-token=keel-"),
        _ => false,
    }
}

/// The election timeout on etcd's command line.
pub(crate) fn election_timeout_ms(command: &[String]) -> Option<u64> {
    argument(command, ELECTION_TIMEOUT)?.parse().ok()
}

fn variable(flag: &str) -> String {
    format!("ETCD_{}", flag.to_uppercase().replace('-', "_"))
}

/// The last value of a flag, as `--flag=value` or `--flag value`, with one dash or two.
fn argument(command: &[String], flag: &str) -> Option<String> {
    let value = |(at, word): (usize, &String)| match word
        .strip_prefix('-')?
        .trim_start_matches('-')
        .strip_prefix(flag)?
    {
        "" => Some(command.get(at + 1).cloned().unwrap_or_default()),
        rest => rest.strip_prefix('=').map(str::to_owned),
    };
    command.iter().enumerate().rev().find_map(value)
}

fn parse_peers(list: &str) -> Result<Vec<Peer>> {
    let pairs = list.split(',').map(|pair| pair.split_once('=')).collect::<Option<Vec<_>>>();
    let mut pairs =
        pairs.with_context(|| format!("etcd's --initial-cluster is {list}; write NAME=URL,..."))?;
    pairs.sort_unstable();
    let peer = |pairs: &[(&str, &str)]| Peer {
        name: pairs[0].0.to_owned(),
        urls: pairs.iter().map(|&(_, url)| url.to_owned()).collect(),
    };
    Ok(pairs.chunk_by(|one, next| one.0 == next.0).map(peer).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(arguments: &str) -> Result<Member> {
        let command: Vec<_> = arguments.split(' ').map(str::to_owned).collect();
        Member::new(&command, |name| match name {
            "ETCD_INITIAL_CLUSTER" => Some("b=http://b:1,a=http://a:1".to_owned()),
            "ETCD_LISTEN_PEER_URLS" => Some("http://b:1,http://localhost:1".to_owned()),
            _ => None,
        })
    }

    #[test]
    fn settings_come_from_the_last_flag_or_else_the_environment() {
        let member = member("etcd --name=a -name b --data-dir=/d --initial-cluster-state=new").unwrap();
        assert_eq!((member.place, member.listens_at.as_str()), (1, "http://b:1"));
        assert_eq!(member.identity()[2], "--initial-cluster=a=http://a:1,b=http://b:1");
    }

    #[test]
    fn a_member_that_would_leave_the_others_is_refused() {
        let error = member("etcd --name=a --data-dir=/d --force-new-cluster").err().unwrap();
        assert!(error.to_string().contains("--force-new-cluster"), "{error}");
    }
}
