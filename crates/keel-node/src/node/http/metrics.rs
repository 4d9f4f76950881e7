//! The node's metrics. They are worked out for each scrape, from what the threads keep for themselves anyway.

use std::collections::BTreeMap;

use keel_cluster::Duty;
use keel_state::{Report, Side, Standing};
use prometheus::core::Collector;
use prometheus::{
    Gauge, GaugeVec, Histogram, HistogramOpts, IntCounter, IntCounterVec, Opts, Registry, Result, TextEncoder,
};

use super::stalled::StalledShards;
use crate::admin::{NodeStatus, NodeView, Role, ShardFill};
use crate::function::{LabelledGauge, PoolUse};
use crate::node::control_thread::ControlThread;
use crate::node::handle::inspect;
use crate::node::introspection::Introspection;
use crate::node::worker::WorkerView;
use crate::wire::Bfd;

/// From a round trip in a rack to the default `cluster.hold_ms`.
const LATENCY_BUCKETS: [f64; 12] = [50e-6, 1e-4, 2e-4, 5e-4, 1e-3, 2e-3, 5e-3, 0.01, 0.02, 0.05, 0.1, 0.2];

struct Page(Registry);

/// Picks some of a node's copies.
type Choice<'a> = &'a dyn Fn(&Report) -> bool;

pub(in crate::node) fn commit_latency() -> Histogram {
    let help = "How long the oldest packet of each release waited for its second copy.";
    let options = HistogramOpts::new("commit_latency_seconds", help).buckets(LATENCY_BUCKETS.into());
    Histogram::with_opts(options).expect("the buckets are in order")
}

/// `None` if a thread's mailbox is full.
pub(super) async fn scrape(
    introspection: &Introspection,
    commit_latency: &Histogram,
    stalled: &StalledShards,
) -> Option<String> {
    let (status, sessions) =
        (introspection.status().await?, introspection.inspect_control_thread(ControlThread::sessions).await?);
    let mut held = 0;
    for worker in &introspection.workers {
        held += inspect(worker, look_at).await?;
    }
    let stalled = stalled.count(&status.view).await;
    let write = || {
        let page = Page(Registry::new_custom(Some("keel".to_owned()), None)?);
        page.add(commit_latency.clone())?;
        page.gauge("held_packets", "Packets that wait for a second copy or a new owner.", held as f64)?;
        let help = "Buffers of the rings that hold no frame and wait for none.";
        page.gauge("buffers_free", help, crate::wire::free_buffers() as f64)?;
        page.gauge("shards_stalled", "Shards of the whole cluster that forward nothing.", stalled as f64)?;
        page.counters(&status.counters)?;
        page.copies(&status)?;
        page.retained_log(&status, introspection.spares.retained_log_bound())?;
        page.cluster(&status.view)?;
        page.room(&status)?;
        page.pools(&status.function.pools)?;
        status.function.gauges.iter().try_for_each(|it| page.gauge(it.name, it.help, it.value))?;
        status.function.labelled_gauges.iter().try_for_each(|it| page.labelled(it))?;
        page.routers(&sessions)?;
        page.bad_paths(&status.view)?;
        TextEncoder::new().encode_to_string(&page.0.gather())
    };
    write().inspect_err(|error| tracing::error!("cannot write the metrics: {error}")).ok()
}

/// Returns the packets that it holds.
fn look_at(worker: &WorkerView<'_>) -> usize {
    worker.share_commit_latency();
    worker.engine.held()
}

/// Whether this node's copy is the only complete one that it can reach.
fn is_only_copy(view: &NodeView, report: &Report) -> bool {
    let Some(Some(entry)) = view.map.get(report.shard.index()) else { return false };
    match report.standing {
        Standing::Owner { complete_backups, .. } => !(0..)
            .zip(&entry.backups)
            .any(|(at, &backup)| complete_backups >> at & 1 == 1 && view.hears(backup)),
        Standing::Complete | Standing::Kept => {
            !entry.holders().any(|it| it != view.me.member && view.hears(it))
        }
        Standing::Recovering { .. } => true,
        Standing::Bystander | Standing::LogOnly | Standing::Filling => false,
    }
}

/// Whether fewer complete copies than `cluster.copies` are in reach. The owner says so, or else the only copy.
fn is_short_of_copies(view: &NodeView, report: &Report) -> bool {
    match (report.standing, view.map.get(report.shard.index())) {
        (Standing::Owner { complete_backups, .. }, Some(Some(entry))) => {
            let counts = |&(at, &backup): &(u8, _)| complete_backups >> at & 1 == 1 && view.hears(backup);
            1 + (0..).zip(&entry.backups).filter(counts).count() < view.copies
        }
        _ => is_only_copy(view, report),
    }
}

impl Page {
    fn counters(&self, counters: &BTreeMap<String, u64>) -> Result<()> {
        let drops = IntCounterVec::new(
            Opts::new(
                "drops_total",
                "Packets dropped. In the kernel's UDP sockets, a GRO batch counts once.",
            ),
            &["reason"],
        )?;
        for (name, &count) in counters {
            match name.strip_prefix("drop_") {
                Some(reason) => drops.with_label_values(&[reason]).inc_by(count),
                None => {
                    self.counter(name, &format!("The node's count of {}.", name.replace('_', " ")), count)?
                }
            }
        }
        self.add(drops)
    }

    fn copies(&self, status: &NodeStatus) -> Result<()> {
        let NodeView { me, map, .. } = &status.view;
        let role = |report: &Report| Role::of(me.member, map.get(report.shard.index())?.as_ref()?);
        let kinds: [(_, _, Choice); 7] = [
            ("owned", "that this node owns", &|report| role(report) == Some(Role::Owner)),
            ("backed_up", "that this node backs up", &|report| role(report) == Some(Role::Backup)),
            ("kept", "of which this node has a kept copy", &|report| role(report) == Some(Role::Kept)),
            (
                "recovering",
                "that this node owns, and may not serve until it has other nodes' logs",
                &|report| matches!(report.standing, Standing::Recovering { .. }),
            ),
            ("with_one_copy", "of which this node has the only complete copy in reach", &|report| {
                is_only_copy(&status.view, report)
            }),
            ("short_of_copies", "that have fewer complete copies in reach than cluster.copies", &|report| {
                is_short_of_copies(&status.view, report)
            }),
            ("resting", "that lost every copy, and are closed until their ports have rested", &|report| {
                matches!(report.standing, Standing::Owner { resting: true, .. })
            }),
        ];
        for (kind, which, test) in kinds {
            let flows = || status.shards.iter().filter(|copy| test(&copy.report)).map(|copy| copy.flows);
            self.gauge(&format!("shards_{kind}"), &format!("Shards {which}."), flows().count() as f64)?;
            if kind != "resting" {
                let help = format!("Live flows in the shards {which}.");
                self.gauge(&format!("flows_{kind}"), &help, flows().sum::<usize>() as f64)?;
            }
        }
        Ok(())
    }

    /// The `bound` applies to each shard alone.
    fn retained_log(&self, status: &NodeStatus, bound: usize) -> Result<()> {
        let retained = || status.shards.iter().map(|copy| copy.retained_bytes);
        let help = "Memory of the log that this node retains for kept copies.";
        self.gauge("retained_log_bytes", help, retained().sum::<usize>() as f64)?;
        let help = "The share of its bound that the longest retained log uses.";
        self.gauge("retained_log_fullest_ratio", help, retained().max().unwrap_or(0) as f64 / bound as f64)
    }

    fn cluster(&self, view: &NodeView) -> Result<()> {
        let entries = || view.map.iter().flatten();
        let losses = entries().map(|entry| u64::from(entry.losses)).sum();
        self.counter("failovers", "Evictions of a node in the whole cluster.", view.failovers as u64)?;
        self.counter("shard_losses", "Times that any shard of the cluster lost every copy.", losses)?;
        let in_contact = view.health.values().filter(|health| health.in_contact()).count();
        let ownerless = view.map.len() - entries().filter(|entry| view.hears(entry.owner)).count();
        let gauges = [
            ("peers", "Other nodes that are registered.", view.health.len()),
            ("peers_in_contact", "Other nodes that this one is in contact with.", in_contact),
            ("shards_without_owner", "Shards of the cluster whose owner this node does not hear.", ownerless),
            (
                "shards_moving",
                "Shards that this node owns and that have yet to reach their place.",
                view.misplaced,
            ),
            ("serving", "Whether this node offers itself to the routers.", view.serving.into()),
            ("draining", "Whether this node is to give up its shards.", (view.me.duty != Duty::Serve).into()),
            ("format", "The runtime's format that this node writes.", view.formats.newest.runtime.into()),
            (
                "upgrade_unfinished",
                "Whether this node speaks a later format than some record may be in.",
                (view.me.formats.newest != view.formats.oldest).into(),
            ),
            ("etcd_reachable", "Whether any member of etcd answers this node.", view.reaches_etcd.into()),
            (
                "etcd_behind",
                "Whether etcd holds an older map or policy than this node.",
                view.etcd_is_behind.into(),
            ),
        ];
        gauges.into_iter().try_for_each(|(name, help, value)| self.gauge(name, help, value as f64))
    }

    /// Limits apply to each shard alone, so the fullest says more than the sum.
    fn room(&self, status: &NodeStatus) -> Result<()> {
        let fills = &status.fills;
        let sum = |part: fn(&ShardFill) -> usize| fills.iter().map(part).sum::<usize>() as f64;
        let most = |share: fn(&ShardFill) -> f64| fills.iter().map(share).fold(0.0, f64::max);
        let gauges = [
            ("table_records", "The part of flows.max that the shards owned have.", sum(ShardFill::flow_room)),
            (
                "table_records_used",
                "Records in the shards owned, resting flows included.",
                sum(ShardFill::flow_records),
            ),
            (
                "table_fullest_ratio",
                "The share of records used in the fullest shard.",
                most(ShardFill::table_share),
            ),
            (
                "etcd_unusable_values",
                "Values in etcd that this node cannot use.",
                status.etcd_damage.len() as f64,
            ),
            (
                "etcd_members_out",
                "Members of etcd that this node cannot use.",
                status.etcd_members_out.len() as f64,
            ),
            ("etcd_alarms", "Alarms with which etcd refuses writes.", status.etcd_alarms.len() as f64),
            (
                "file_differs",
                "Whether this node's file has another policy than the one in force.",
                u8::from(status.file.differs || status.file.is_placed_otherwise).into(),
            ),
            (
                "load_after_failure_ratio",
                "The cluster's load, as a share of the capacity that the worst failure of a node or zone would leave.",
                status.view.strain.as_ref().map_or(0.0, keel_cluster::Strain::ratio),
            ),
            ("room_shards", "More shards that this node has the memory for.", status.room as f64),
            (
                "shards_to_inherit",
                "The most shards that one more failure would bring.",
                status.view.to_inherit as f64,
            ),
        ];
        gauges.into_iter().try_for_each(|(name, help, value)| self.gauge(name, help, value))
    }

    fn bad_paths(&self, view: &NodeView) -> Result<()> {
        let help = "Paths from another node's workers to this one's that lose datagrams.";
        let bad = GaugeVec::new(Opts::new("bad_paths", help), &["from"])?;
        for node in view.members.iter().filter(|node| node.member.node != view.me.member.node) {
            let paths = view.bad_paths.iter().filter(|path| path.from == node.member.node);
            bad.with_label_values(&[&node.name]).set(paths.count() as f64);
        }
        self.add(bad)
    }

    fn pools(&self, pools: &BTreeMap<String, PoolUse>) -> Result<()> {
        let by_pool = |name, help, value: fn(&PoolUse) -> f64| {
            let values = pools.iter().map(|(name, pool)| (name.clone(), value(pool))).collect();
            self.labelled(&LabelledGauge { name, help, label: "pool", values })
        };
        by_pool("named_pool_addresses", "Addresses of a pool that the shards owned give out.", |it| {
            it.addresses as f64
        })?;
        by_pool("named_pool_blocks", "Blocks of ports on those addresses.", |it| it.blocks as f64)?;
        by_pool("named_pool_blocks_used", "Those of the blocks that subscribers have.", |it| {
            it.blocks_taken as f64
        })?;
        by_pool("named_pool_fullest_ratio", "The share of blocks taken on a pool's fullest address.", |it| {
            it.fullest_address
        })
    }

    fn routers(&self, sessions: &[Bfd]) -> Result<()> {
        let bfd =
            GaugeVec::new(Opts::new("bfd_up", "Whether BFD is up with a router."), &["side", "router"])?;
        for Bfd { side, router, up, .. } in sessions {
            let side = if *side == Side::Inside { "inside" } else { "outside" };
            bfd.with_label_values(&[side, &router.to_string()]).set(u8::from(*up).into());
        }
        self.add(bfd)
    }

    fn counter(&self, name: &str, help: &str, count: u64) -> Result<()> {
        let counter = IntCounter::new(format!("{name}_total"), help)?;
        counter.inc_by(count);
        self.add(counter)
    }

    fn labelled(&self, LabelledGauge { name, help, label, values }: &LabelledGauge) -> Result<()> {
        let gauge = GaugeVec::new(Opts::new(*name, *help), &[label])?;
        values.iter().for_each(|(label, value)| gauge.with_label_values(&[label]).set(*value));
        self.add(gauge)
    }

    fn gauge(&self, name: &str, help: &str, value: f64) -> Result<()> {
        let gauge = Gauge::new(name, help)?;
        gauge.set(value);
        self.add(gauge)
    }

    fn add(&self, metric: impl Collector + 'static) -> Result<()> {
        self.0.register(Box::new(metric))
    }
}

#[cfg(test)]
mod tests {
    use keel_state::ShardId;
    use keel_state::testing::first_entry;

    use super::*;

    #[test]
    fn two_complete_copies_of_three_are_too_few() {
        let is_short = |copies, holders: &[usize], complete_backups| {
            let entry = first_entry(holders);
            let standing = Standing::Owner {
                complete_backups,
                caught_up_kept: 0,
                has_enlisted: false,
                is_resized: false,
                drained: false,
                resting: false,
            };
            let report = Report { shard: ShardId(0), epoch: entry.epoch, standing };
            is_short_of_copies(&NodeView { map: vec![Some(entry)], copies, ..NodeView::among(0, 3) }, &report)
        };
        assert!(is_short(3, &[0, 1], 0b1) && is_short(3, &[0, 1, 2], 0b10) && is_short(2, &[0, 1], 0));
        assert!(!is_short(3, &[0, 1, 2], 0b11) && !is_short(2, &[0, 1, 2], 0b1));
    }
}
