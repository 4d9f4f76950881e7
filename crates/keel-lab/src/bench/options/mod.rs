//! The command line of `keel-lab bench`.

mod remote;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use keel_load::net::{Medium, Transport};
use serde::Serialize;

pub use self::remote::Remote;
use crate::cluster::{CardKind, Delay, Fabric, Setting, Wire};

/// Exits with 0 on a pass, 1 on a breach, an unjudged flow or an error, 4 if a live flow had three probes dropped,
/// and 3 if the run only missed a limit or was void.
#[derive(Args, Clone, Debug)]
pub struct Options {
    /// The workload, as in workloads/README.md
    pub file: PathBuf,
    /// How many nodes. The workload's figures are for each
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..=100))]
    pub nodes: u16,
    /// Put the nodes in this many zones, by turns
    #[arg(long)]
    pub zones: Option<std::num::NonZeroUsize>,
    /// The traffic is drawn from it
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Multiplies subscribers, addresses and rates: a larger or smaller carrier
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    pub scale: f64,
    /// Multiplies rates and divides gaps and timeouts: the same table, faster or slower
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    pub pace: f64,
    /// Run again and again, to find the highest pace that passes
    #[arg(long, conflicts_with = "pace")]
    pub find_pace: bool,
    /// Add a flow in every shard that sends each millisecond, so that outages are timed exactly at any pace
    #[arg(long, conflicts_with_all = ["at", "subject"])]
    pub canaries: bool,
    /// What carries packets between the routers and the nodes
    #[arg(long, value_enum, default_value_t = Wire::Vxlan)]
    pub wire: Wire,
    /// On VXLAN, the routers send as hardware does: one datagram at a time, from a port for each flow
    #[arg(long)]
    pub single_datagrams: bool,
    /// Between the nodes
    #[command(flatten)]
    pub delay: Delay,
    /// How the routers choose a node
    #[arg(long, value_enum, default_value_t = Steering::Ecmp)]
    pub steering: Steering,
    /// On rings, how the lab's cards choose among a node's workers [default: lanes]
    #[arg(long, value_enum)]
    pub card: Option<CardKind>,
    /// Worker threads on each node
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=127))]
    pub workers: u8,
    /// Seconds of warm-up, in place of the workload's
    #[arg(long, value_name = "S")]
    pub warmup: Option<f64>,
    /// Warm up until flows expire as fast as they open: for UDP's timeout at this pace, the rest of a port and 2 s, or for --warmup if that is longer
    #[arg(long)]
    pub steady: bool,
    /// End the run this long after the warm-up, if its phases last longer
    #[arg(long, value_name = "S")]
    pub seconds: Option<f64>,
    /// Give every class of the workload this family: ipv4, ipv6 or nat64
    #[arg(long)]
    pub family: Option<keel_load::Family>,
    /// Change every node's configuration, as in cluster.mtu=1500
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<Setting>,
    /// Print one JSON document
    #[arg(long)]
    pub json: bool,
    /// Also write the report to a file, as JSON, without the `timeline` that makes up most of it
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Also write the flows that were lost to a file, one on each line
    #[arg(long, value_name = "FILE")]
    pub lost: Option<PathBuf>,
    /// Also write a page with plots over time
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// What the traffic goes through
    #[arg(long, value_enum, default_value_t = SubjectKind::Keel)]
    pub subject: SubjectKind,
    /// For --subject other: a shell command that runs the NAT, as in docs/dev/bench.md
    #[arg(long, value_name = "COMMAND")]
    pub command: Option<String>,
    /// The generator's threads [default: as many as the workload calls for and the machine has room for]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    pub threads: Option<u8>,
    /// On rings, add this many threads that only read what the nodes send [default: one for each worker that sends over 3 Gbit/s, if there is room]
    #[arg(long, value_name = "N")]
    pub readers: Option<u8>,
    /// On rings, the threads that copy frames from node to node [default: one for every two workers]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    pub switch_threads: Option<u8>,
    /// The first node owns nearly every shard, so that with --steering direct a small generator can saturate its workers
    #[arg(long, conflicts_with = "at")]
    pub one_owner: bool,
    /// Give each worker and each of the generator's threads a CPU of its own even if the load is light
    #[arg(long)]
    pub pin: bool,
    /// Give no worker an I/O thread, even if there are CPUs to spare
    #[arg(long)]
    pub no_io_threads: bool,
    /// For nodes on other machines
    #[command(flatten)]
    pub remote: Remote,
}

impl Options {
    /// Refuses options that do not go with the wire.
    pub(super) fn check_wire(&self) -> Result<()> {
        let wire = self.wire.name();
        ensure!(
            self.wire.has_rings() || Duration::from(self.delay).is_zero(),
            "--delay-us is for nodes on rings; add --wire memif"
        );
        ensure!(self.wire.has_rings() || self.readers.is_none(), "--readers is for rings; add --wire memif");
        ensure!(
            self.card != Some(CardKind::Lanes) || self.wire.has_rings() && self.subject != SubjectKind::Other,
            "--card lanes is for Keel on rings, since elsewhere the lab has no card for it to set; add --wire memif"
        );
        let is_other = self.subject == SubjectKind::Other;
        ensure!(is_other == self.command.is_some(), "--subject other and --command go together; give both");
        ensure!(!is_other || self.wire == Wire::Memif, "another NAT attaches by memif; add --wire memif");
        ensure!(
            !is_other || self.settings.is_empty() && Duration::from(self.delay).is_zero(),
            "--set and --delay-us are for Keel; leave them out for another NAT"
        );
        if self.wire != Wire::Vxlan {
            ensure!(
                !self.single_datagrams,
                "--single-datagrams is for VXLAN; leave it out with --wire {wire}"
            );
            ensure!(
                self.remote.at.is_empty(),
                "only VXLAN reaches other machines; leave out --wire {wire} or --at"
            );
            ensure!(
                self.subject != SubjectKind::Peer,
                "the peer runs only on VXLAN; leave out --wire {wire}"
            );
        }
        Ok(())
    }

    /// How the generator sends, if the wire is VXLAN.
    pub(super) fn tunnels(&self) -> Medium {
        if self.single_datagrams { Medium::SingleDatagrams } else { Medium::Trains }
    }

    /// What the wire costs the generator, given whether the subject sends trains.
    pub(super) fn transport(&self, receives_trains: bool) -> Transport {
        match self.wire {
            Wire::Vxlan => Transport::Sockets { sends_trains: !self.single_datagrams, receives_trains },
            Wire::Xdp => Transport::Sockets { sends_trains: false, receives_trains: false },
            Wire::Memif | Wire::Dpdk => Transport::Rings,
        }
    }

    /// How many threads copy frames from node to node.
    pub(super) fn fabric_threads(&self) -> usize {
        match self.wire {
            _ if self.subject == SubjectKind::Other => 0,
            Wire::Memif | Wire::Dpdk => (self.switch_threads.map(usize::from))
                .unwrap_or(Fabric::threads(usize::from(self.nodes) * usize::from(self.workers))),
            Wire::Vxlan | Wire::Xdp => 0,
        }
    }

    /// Whether the subject sends many datagrams in one call. Linux's own NAT sends each packet as it forwards it.
    pub fn batches_sends(&self) -> bool {
        self.subject != SubjectKind::Peer && !self.turns_off("node.segmentation_offload")
    }

    /// Whether the nodes take the word of the lab's cards for TCP's checksums, and so read no payload.
    pub fn offloads_checksums(&self) -> bool {
        self.subject != SubjectKind::Other
            && self.wire == Wire::Memif
            && !self.turns_off("wire.memif.checksum_offload")
    }

    fn turns_off(&self, key: &str) -> bool {
        let value = self.settings.iter().rev().find_map(|setting| setting.value_of(key));
        value.and_then(toml::Value::as_bool) == Some(false)
    }
}

/// How the routers choose a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Steering {
    /// Hash each flow over the nodes whose BFD is up
    Ecmp,
    /// Follow the map, with a route for each shard
    Direct,
}

/// What the traffic goes through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum SubjectKind {
    /// Keel, as it is installed
    Keel,
    /// A yardstick that only rewrites an address and sends. Hostile traffic is left out
    Bare,
    /// A yardstick: Keel's own packet path with replication left out. `make yardsticks` builds it
    Unreplicated,
    /// A pair of Linux NATs, with conntrackd and keepalived. --nodes only sizes the traffic, and --workers is the
    /// CPUs that forward
    Peer,
    /// Any NAT that attaches by memif, such as VPP, which --command starts. --nodes only sizes the traffic
    Other,
}
