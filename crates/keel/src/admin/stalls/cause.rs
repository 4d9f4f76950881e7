//! Why a shard forwards nothing. docs/runbook.md has the remedy for each, under `KeelShardsStalled`.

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
    #[error("they lost every copy of their flows, and open by themselves after `nat.port_rest_s`")]
    Resting,
    #[error(
        "their owner {owner} gets no acknowledgements in time from {backups}; \
         check the load on both, and the MTU and the workers' ports between them"
    )]
    Unacknowledged { owner: String, backups: String },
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
    #[error("no node has BFD up with an {0} router, so none is sent any traffic; check BFD on the routers")]
    NotRouted(&'static str),
    #[error(
        "the routers send some of their flows to {0}, from where no node reaches their owners; \
         mend the network between the nodes"
    )]
    Partitioned(String),
}
