//! Why a shard forwards nothing. docs/operate/runbook.md has the remedy for each, under `KeelShardsStalled`.

use strum::IntoStaticStr;

/// The strings are names of nodes and of sides.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, IntoStaticStr, thiserror::Error)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Cause {
    #[error(
        "no node answers, as far as can be told from here; check the nodes, and TCP to their `node.port`"
    )]
    NoAnswer,
    #[error("they have not been given an owner yet, which takes two nodes and a majority of etcd")]
    NoOwner,
    #[error(
        "their owner {0} is down, frozen or cut off, and no backup has taken over; \
         that takes a complete copy, another node and a majority of etcd"
    )]
    OwnerLost(String),
    #[error(
        "their backup {0} is down, frozen or cut off, and has not been replaced; \
         that takes another node and a majority of etcd"
    )]
    BackupLost(String),
    #[error(
        "they are closed until a node returns that may have the copy or the log that they need: {}. \
         If it is only cut off or frozen, restore it without restarting it. \
         If it is dead, start it again or run `keel forget NODE`, either of which may give up their flows",
        .0.join(", ")
    )]
    AwaitingCopy(Vec<String>),
    #[error(
        "their owner {owner} took over from a kept copy, and waits for the log of {}. \
         If that is only cut off or frozen, restore it without restarting it. \
         If it is dead, start it again or run `keel forget NODE`, either of which may give up their flows",
        .awaited.join(", ")
    )]
    Recovering { owner: String, awaited: Vec<String> },
    #[error(
        "no copy of their flows is left that could serve, and they have yet to start empty; \
         that takes two nodes and a majority of etcd"
    )]
    NoCopy,
    #[error(
        "their owner {owner} retains as much log for kept copies as it may, and drops packets until it has \
         finished its copy to {}; check the load on both, and the network between them",
        .backups.join(" or ")
    )]
    RetainedLogFull { owner: String, backups: Vec<String> },
    #[error("they lost every copy of their flows, and open by themselves after `nat.port_rest_s`")]
    Resting,
    #[error(
        "their owner {owner} gets no acknowledgements in time from {}; \
         check the load on both, and the MTU and the workers' ports between them",
        .backups.join(" or ")
    )]
    Unacknowledged { owner: String, backups: Vec<String> },
    #[error(
        "their owner {0} runs, but the worker that should serve them is stuck or has no copy; see its log"
    )]
    WorkerStuck(String),
    #[error(
        "their owner {0} cannot be asked, and its backups see its log standing still; \
         check that node, and the MTU and the workers' ports between them"
    )]
    LogStopped(String),
    #[error("no {1} router answers their owner {0}, by BFD or ARP; check that link")]
    NoRouter(String, &'static str),
    #[error(
        "no node has BFD up over IPv4 with an {0} router, and none is sent any IPv4; check BFD on the routers"
    )]
    NotRouted(&'static str),
    #[error(
        "the routers send some of their flows to {0}, from where no node reaches their owners; \
         mend the network between the nodes"
    )]
    Partitioned(String),
}

impl Cause {
    /// The nodes that may be at fault.
    pub fn nodes(&self) -> Vec<String> {
        match self {
            Self::OwnerLost(node)
            | Self::BackupLost(node)
            | Self::WorkerStuck(node)
            | Self::LogStopped(node)
            | Self::NoRouter(node, _) => vec![node.clone()],
            Self::AwaitingCopy(awaited) | Self::Recovering { awaited, .. } => awaited.clone(),
            Self::RetainedLogFull { owner, backups } | Self::Unacknowledged { owner, backups } => {
                std::iter::once(owner).chain(backups).cloned().collect()
            }
            _ => Vec::new(),
        }
    }

    /// The nodes without which the shards stay closed.
    pub fn awaited(&self) -> &[String] {
        match self {
            Self::AwaitingCopy(awaited) | Self::Recovering { awaited, .. } => awaited,
            _ => &[],
        }
    }
}
