//! `keel node`: starts the threads, and joins them to each other.
//!
//! | Thread | Does |
//! |---|---|
//! | `worker` (any number) | packets, batches and acknowledgements for its shards |
//! | `io` (one for each worker, if configured) | its system calls, while it is under pressure |
//! | `control_thread` | heartbeats, BFD and every decision about the map |
//! | `memif` (one for each such interface) | connects again when the server has gone |
//! | `dpdk-links` (on DPDK) | notices links that go down |
//! | `spares` | makes and frees the shards' tables |
//! | `placement` | works out where shards belong |
//! | `http` | metrics, health and readiness |
//! | `fencing` (if configured) | asks whether the servers that closed shards wait for have power |
//! | `last-run` | notes on disk that the node is running |
//! | `audit-log` | writes down who ran which command |
//! | `signals` | ends the node when it is told to stop, if a hung thread keeps it from draining |
//! | the main thread | etcd and the operator's commands, which may both take their time |
//!
//! The function's [`Extension`] may add its own.

pub(crate) mod audit_log;
mod control_thread;
mod current_plan;
mod engine;
mod etcd_damage;
mod etcd_members;
mod fencing;
mod flows;
mod founding;
mod handle;
mod http;
mod infrastructure;
mod introspection;
mod join;
mod kernel_drops;
mod lanes;
mod leave;
mod mailbox;
mod main_thread;
mod own_file;
mod policy;
mod policy_pages;
mod rejudge;
mod spares;
mod store;
mod strangers;
mod trial;
mod worker;

use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, bail};
use keel_cluster::{Layout, Placement, Registration};
use keel_state::{Depot, Formats, Member, ShardWorkers};
use tokio::net::TcpListener;
use tracing::{info, warn};

use self::audit_log::AuditLog;
use self::control_thread::ControlThread;
use self::current_plan::CurrentPlan;
use self::etcd_damage::EtcdDamage;
use self::etcd_members::EtcdMembers;
use self::fencing::FencingFaults;
pub use self::handle::Handle;
use self::introspection::Introspection;
use self::kernel_drops::KernelDrops;
use self::mailbox::mailbox;
use self::main_thread::MainThread;
use self::own_file::OwnFile;
use self::spares::{Spares, TableKind};
use self::strangers::Strangers;
pub use self::worker::LoneWorker;
use self::worker::{SharedProgress, Siblings, Worker};
use crate::config::{Config, machine};
use crate::formats_in_use::FormatsInUse;
use crate::function::{Extension, Service};
use crate::process::{StopSignals, block_on, spawn};
use crate::wire::link::{Bound, Link};
use crate::{admin, last_run, wire};

/// Proposals that may wait for the main thread. One that is dropped is made again.
const PROPOSALS: usize = 64;

/// Starts a function's own services, once the node has registered and before it has any shard.
pub type StartExtension = fn(&Config, &Registration, Handle) -> Result<Arc<dyn Extension>>;

/// All of a node that is compiled for its function.
struct Parts {
    tables: TableKind,
    start_worker: fn(&Config, Member, usize, worker::Ends, Spares) -> Result<()>,
    start_extension: StartExtension,
}

/// Runs a node. It returns once it has been told to stop and has drained, or with an error.
///
/// The packet path is compiled in the crate that calls this, and is fastest if that has `codegen-units = 1`.
pub fn run<S: Service>(config: Config, start_extension: StartExtension) -> Result<()> {
    run_parts(
        config,
        Parts { tables: TableKind::of::<S>(), start_worker: Worker::<S>::start, start_extension },
    )
}

fn run_parts(config: Config, function: Parts) -> Result<()> {
    // Keel survives a crash, but not a half-dead node. A function's own program may have been built to unwind.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort()
    }));
    // A slow terminal or disk must not hold up the thread that sends heartbeats.
    let (log, _flush_on_exit) = tracing_appender::non_blocking::NonBlockingBuilder::default()
        .buffered_lines_limit(4096)
        .finish(std::io::stderr());
    tracing_subscriber::fmt().with_writer(log).with_ansi(false).with_target(false).init();
    if let Err(error) = keel_memory::keep_heap_on_small_pages() {
        warn!("cannot read /proc ({error}), so in a virtual machine a burst may stall a worker; mount it");
    }
    block_on(serve(config, function))
}

async fn serve(mut config: Config, function: Parts) -> Result<()> {
    config.check_full_key()?;
    machine::check_resources(&config)?;
    config.notes().iter().for_each(|note| warn!("{note}"));
    let wire_settings = config.wire_settings();
    wire::wait_for_last_run(&wire_settings);
    // Sockets come first. A second process started by mistake then fails here, before it can register in place
    // of the one that is running.
    let (heartbeats, lanes) = Bound::all(&wire_settings)?;
    let strangers = Strangers::new(lanes.iter().chain([&heartbeats]))?;
    let commands = TcpListener::bind(config.address()).await;
    let commands = commands
        .with_context(|| format!("cannot listen on {}; choose a free `node.port`", config.address()))?;
    let (ports, neighbours) = wire::bind(&wire_settings)?;
    let kernel_drops = KernelDrops::new(&heartbeats, &lanes, &ports, &neighbours)
        .context("cannot read the kernel's counts of drops")?;
    tokio::spawn(kernel_drops.clone().sample());
    let http = http::Server::bind(&config)?;

    let etcd = config.etcd().await?;
    join::wait_for_migration(&config, &etcd, &commands).await?;
    let file = config.clone();
    join::take_policy(&mut config, &etcd).await?;
    last_run::check_format(&config)?;
    let plan = CurrentPlan::new(config.plan.clone());
    let (me, stored) = join::register(&config, &etcd).await?;
    info!(name = me.name, id = %me.member.node, workers = me.workers, "registered with cluster {:?}", config.cluster.name);
    let formats = FormatsInUse::new(stored.formats.unwrap_or(Formats::only(me.formats.oldest)));
    let (earlier_rest, noted) = (last_run::rest(&config.node), plan.clone());
    let seen =
        last_run::keep_noting(&config.node, me.member, &stored, formats.clone(), move || noted.get().rest())?;
    let spares =
        Spares::start(&config, function.tables, founding::wait_for_nodes(&config, &etcd, stored).await)?;

    let capacity = 1024 + 4 * usize::from(config.cluster.shards);
    let (to_control_thread, control_thread_mail) = mailbox(capacity)?;
    let mailboxes = lanes.iter().map(|_| mailbox(capacity)).collect::<Result<Vec<_>, _>>()?;
    let bells = mailboxes.iter().map(|(_, mail)| mail.bell()).collect();
    let siblings = Siblings::join(bells, config.wire.frames_between_workers(config.node.workers));
    let workers = mailboxes.iter().map(|(worker, _)| worker.clone()).collect();
    let shards = usize::from(config.cluster.shards);
    let (shard_workers, depot) = (Arc::new(ShardWorkers::new(shards)), Depot::new(shards));
    let handle = Handle {
        plan: plan.clone(),
        control_thread: to_control_thread.clone(),
        workers,
        shard_workers: shard_workers.clone(),
    };
    let extension = (function.start_extension)(&config, &me, handle.clone())?;
    lanes::start(&config, handle.clone())?;
    let (mut workers, mut from_workers) = (Vec::new(), Vec::new());
    let parts = lanes.into_iter().zip(ports).zip(mailboxes.into_iter().zip(siblings));
    for (number, ((lane, port), ((to_worker, mail), siblings))) in parts.enumerate() {
        let (link, progress) =
            (Link::new(lane, &wire_settings, me.member), Arc::new(SharedProgress::default()));
        let (mut to_control_thread, news) = control_thread_mail.add_queue(capacity);
        from_workers.push(news);
        let ends = worker::Ends {
            link,
            siblings,
            depot: depot.clone(),
            port,
            mail,
            tell_control_thread: Box::new(move |news| to_control_thread.try_send(news)),
            progress: progress.clone(),
            extension: extension.clone(),
            commit_latency: http.commit_latency(),
        };
        (function.start_worker)(&config, me.member, number, ends, spares.clone())?;
        workers.push((to_worker, progress));
    }
    let introspection = Introspection {
        cluster: config.cluster.name.clone(),
        spec: config.spec(),
        audit_log: AuditLog::start(&config.node)?,
        formats: formats.clone(),
        own_file: OwnFile::watch(file, plan)?,
        handle,
        notes: config.notes(),
        etcd: etcd.clone(),
        etcd_damage: EtcdDamage::default(),
        etcd_members: EtcdMembers::default(),
        fencing_faults: FencingFaults::default(),
        spares: spares.clone(),
        searched: Default::default(),
        rejudged: Default::default(),
        kernel_drops,
        extension: extension.clone(),
    };
    let (proposals, proposed) = tokio::sync::mpsc::channel(PROPOSALS);
    let alone = Arc::new(tokio::sync::Notify::new());
    tokio::spawn(store::step_down_when_alone(etcd.clone(), *me.address.ip(), alone.clone()));
    let (failed, failures) = tokio::sync::mpsc::channel(PROPOSALS);
    tokio::spawn(store::replace_failed_leaders(etcd.clone(), failures));
    let probe = Arc::new(tokio::sync::Notify::new());
    tokio::spawn(store::probe(etcd.clone(), probe.clone(), to_control_thread.clone()));
    let (claims, unsent) = tokio::sync::mpsc::channel(1);
    tokio::spawn(store::write_claims(etcd.clone(), unsent));
    let behind = Arc::new(tokio::sync::Notify::new());
    let (policy_mail, policy_inbox) = tokio::sync::mpsc::channel(policy_pages::QUEUE);
    let fetcher = policy_pages::Fetcher::start(introspection.clone(), policy_inbox);
    tokio::spawn(policy::catch_up(config.clone(), introspection.clone(), behind.clone(), fetcher));
    let layouts = place_elsewhere(shards, to_control_thread.clone())?;
    let heartbeats = Link::new(heartbeats, &wire_settings, me.member);
    let ends = control_thread::Ends {
        heartbeats,
        strangers: strangers.clone(),
        mail: control_thread_mail,
        from_workers,
        workers,
        shard_workers,
        proposals,
        claims,
        alone,
        failed,
        probe,
        behind,
        policy_mail,
        spares,
        layouts,
        extension,
        formats,
        earlier_rest,
        main_thread: MainThread::watch(crate::now(), config.control_settings().stall()),
    };
    let control_thread = ControlThread::new(&config, &me, neighbours, ends);
    spawn("pulse", move || control_thread.run())?;

    let informed = store::follow(&config, &etcd, &me, &introspection, strangers, seen.clone());
    // Until then it would answer that the cluster has one node, and no shard that forwards.
    let answering = async {
        informed.notified().await;
        http.start(introspection.clone(), config.credentials())?;
        let identity = admin::Identity {
            cluster: config.cluster.name.clone(),
            node: me.member.node,
            address: me.address,
        };
        tokio::spawn(admin::serve(commands, config.key.clone(), identity, introspection.clone()));
        std::future::pending::<Result<()>>().await
    };
    tokio::spawn(introspection.etcd_members.clone().watch_own_member(etcd.clone(), *me.address.ip()));
    tokio::spawn(introspection.etcd_members.clone().watch_alarms(etcd.clone()));
    tokio::spawn(introspection.etcd_members.clone().watch_guards(etcd.clone()));
    tokio::spawn(introspection.etcd_members.clone().take_censuses(etcd.clone(), config.clone()));
    tokio::spawn(introspection.etcd_members.clone().assist_members(etcd.clone(), *me.address.ip()));
    tokio::spawn(store::recheck_while_behind(etcd.clone(), introspection.clone()));
    fencing::start(&config, &etcd, introspection.handle.clone(), introspection.fencing_faults.clone())?;
    let signals = StopSignals::catch()?;
    leave::even_if_hung(introspection.clone())?;
    tokio::select! {
        failed = answering => return failed,
        () = leave::when_told(signals, &etcd, &introspection) => return Ok(()),
        () = store::propose(&etcd, proposed, &to_control_thread, &seen) => {}
    }
    bail!(
        "another process has registered as {:?}, or an operator declared this one gone; give each node its own `node.name`",
        me.name
    )
}

/// In a large cluster a placement takes longer than a heartbeat may be late.
fn place_elsewhere(
    shards: usize,
    control_thread: mailbox::Sender<control_thread::Input>,
) -> Result<mpsc::Sender<Layout>> {
    let (layouts, asked) = mpsc::channel();
    let answer =
        move |layout| control_thread.send(control_thread::Input::Placement(Placement::new(layout, shards)));
    spawn("placement", move || asked.into_iter().for_each(answer))?;
    Ok(layouts)
}
