//! Puts events on this node's disk and on one other's, so that the log can be read whichever node is lost.

use std::collections::BTreeSet;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use keel_cluster::Registration;
use keel_functions::Sinks;
use tokio::time::timeout;

use super::{Entry, Files, Host, Troubles, gather};
use crate::admin::{Connection, Request, Response};
use crate::config::Config;

/// For another node to write and sync.
const PATIENCE: Duration = Duration::from_secs(3);
/// Events in one request.
const AT_ONCE: usize = 16_384;
const PEERS_TRIED: usize = 3;
const TIDY_EVERY: Duration = Duration::from_secs(600);

pub(super) fn run(
    config: &Config,
    me: &Registration,
    queue: &Receiver<Entry>,
    host: &impl Host,
    troubles: &Troubles,
) {
    let files = Files::of(config).expect("there is no such sink without a directory");
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .expect("it needs only descriptors");
    let (mut second, mut tidy_at) = (Second { config, me, connection: None }, Instant::now());
    // Events are reported until both disks have them. Written here each time, they would fill this disk while no
    // other works. There are no more of them than the shards' backlogs hold.
    let mut only_here = BTreeSet::new();
    loop {
        for entries in gather(queue).chunks(AT_ONCE) {
            let new: Vec<_> = entries.iter().filter(|entry| !only_here.contains(*entry)).copied().collect();
            let stored = files.append(&new).and_then(|()| {
                runtime.block_on(second.store(entries, host)).inspect_err(|_| only_here.extend(new))
            });
            troubles.note("two disks", &stored);
            if stored.is_ok() {
                only_here.clear();
                host.confirm(entries.to_vec(), Sinks::DISK);
            }
        }
        if let Some(days) = config.log.keep_days.filter(|_| Instant::now() >= tidy_at) {
            tidy_at = Instant::now() + TIDY_EVERY;
            files.delete_older_than(days).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    }
}

/// The node that keeps the second copy. It stays the same for as long as it works.
struct Second<'a> {
    config: &'a Config,
    me: &'a Registration,
    connection: Option<Connection>,
}

impl Second<'_> {
    async fn store(&mut self, entries: &[Entry], host: &impl Host) -> Result<()> {
        if let Some(connection) = self.connection.take()
            && self.store_at(async { Ok(connection) }, entries).await.is_ok()
        {
            return Ok(());
        }
        let (me, mut peers) = (self.me, host.peers().await);
        // The next on the ring in another zone, so that each node keeps about one other's.
        peers.sort_by_key(|peer| {
            (me.zone.is_some() && peer.zone == me.zone, peer.member.node < me.member.node)
        });
        let mut outcome = Err(anyhow!("no other node is in contact"));
        for peer in peers.iter().take(PEERS_TRIED) {
            let connect = async {
                let mut connection = Connection::connect(peer.address, &self.config.key).await?;
                // A connection's first request has to be short.
                connection.ask(&Request::Store(Vec::new())).await?;
                Ok(connection)
            };
            outcome = self.store_at(connect, entries).await.with_context(|| peer.name.clone());
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    async fn store_at(
        &mut self,
        connect: impl Future<Output = Result<Connection>>,
        entries: &[Entry],
    ) -> Result<()> {
        let exchange = async {
            let mut connection = connect.await?;
            match connection.ask(&Request::Store(entries.to_vec())).await? {
                Response::Stored(stored) => stored.map(|()| connection).map_err(anyhow::Error::msg),
                _ => bail!("its answer makes no sense"),
            }
        };
        self.connection = Some(timeout(PATIENCE, exchange).await.context("no answer")??);
        Ok(())
    }
}
