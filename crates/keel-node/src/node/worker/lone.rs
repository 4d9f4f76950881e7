//! A worker with no node around it, so that a tool can run its rounds one at a time.

use std::sync::Arc;

use anyhow::{Context, Result};
use keel_cluster::Registration;
use keel_state::{Depot, Engine, Entry, Member, NodeId, ShardId};

use super::{Command, Ends, Siblings, Worker};
use crate::config::Config;
use crate::function::Service;
use crate::node::http::commit_latency;
use crate::node::mailbox::{Sender, mailbox};
use crate::node::spares::{Spares, TableKind};
use crate::wire;
use crate::wire::NextHop;
use crate::wire::link::{self, Bound, Link};

/// A node's only worker, with its own sockets. There are no heartbeats, no BFD and no etcd: the caller says what the
/// node would have learnt from them.
pub struct LoneWorker<S: Service> {
    worker: Worker<S>,
    mail: Sender<Command>,
    /// The control thread's link, which on rings resolves the other nodes' addresses.
    control: (Link, link::Inbox),
}

impl<S: Service> LoneWorker<S> {
    /// Binds its sockets, and makes a table for every shard. It writes the newest format.
    pub fn new(config: &Config, me: Member) -> Result<Self> {
        let (mail, inbox) = mailbox(1024)?;
        let settings = config.wire_settings();
        let (control, mut lanes) = Bound::all(&settings)?;
        let ends = Ends {
            link: Link::new(lanes.remove(0), &settings, me),
            siblings: Siblings::join(vec![inbox.bell()], 0).remove(0),
            depot: Depot::new(config.cluster.shards.into()),
            port: wire::bind(&settings)?.0.into_iter().next().context("the wire has no port")?,
            mail: inbox,
            tell_control_thread: Box::new(|_| true),
            progress: Arc::default(),
            extension: Arc::new(()),
            commit_latency: commit_latency().local(),
        };
        let mut worker =
            Worker::<S>::new(config, me, 0, ends, Spares::start(config, TableKind::of::<S>(), 1)?);
        S::set_infrastructure(worker.core.engine.function_mut(), &config.infrastructure());
        worker.core.engine.use_format(config.plan.formats().newest);
        Ok(Self { worker, mail, control: (Link::new(control, &settings, me), link::Inbox::default()) })
    }

    /// Tells it of another node. Like the next three, this takes effect in the next round.
    pub fn meet(&mut self, node: Registration) {
        self.control.0.meet(&node);
        self.mail.send(Command::Control(keel_cluster::Command::Meet(node)));
    }

    /// Tells it of a shard's entry in the map.
    pub fn adopt(&self, shard: ShardId, entry: Entry) {
        self.mail.send(Command::Control(keel_cluster::Command::Adopt(shard, entry)));
    }

    /// Tells it what is known of each router.
    pub fn set_next_hops(&self, next_hops: Vec<NextHop>) {
        self.mail.send(Command::NextHops(next_hops));
    }

    /// Tells it for which owners it may park packets.
    pub fn park_for(&self, owners: Vec<NodeId>) {
        self.mail.send(Command::Control(keel_cluster::Command::ParkFor(owners)));
    }

    /// Does the control thread's part of ARP between nodes, if they are on rings.
    pub fn resolve_peers(&mut self) {
        let (link, inbox) = &mut self.control;
        link.read(inbox);
        link.prepare_to_wait(false);
    }

    /// Runs one round.
    pub fn round(&mut self) {
        self.worker.round(crate::now());
    }

    /// Its shards.
    pub fn engine(&self) -> &Engine<S::Function> {
        &self.worker.core.engine
    }

    /// What it has counted, by the names that `keel status` uses.
    pub fn counters(&mut self) -> impl Iterator<Item = (String, u64)> {
        self.worker.inspect(|worker| worker.counters()).into_iter()
    }
}
