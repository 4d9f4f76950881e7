//! Sends segments to the collector, from their cursors on. Flows have a connection of their own, so that no block waits behind them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use keel_functions::EventKind;
use keel_node::admin::Credentials;
use tokio::runtime::Runtime;

use super::record::Page;
use super::requests::Peer;
use super::segment::{Cursor, Name, Segment};
use super::store::{Place, SILENCE};
use super::{FlowHost, FlowStore, LOG};
use crate::block_log::chronicle::{Feed, Period, span};
use crate::block_log::delivery::Deliveries;
use crate::block_log::format::Connection;
use crate::block_log::format::Format;
use crate::block_log::link::{Link, Watcher};
use crate::block_log::recent::Recent;
use crate::block_log::replay::KEPT;
use crate::block_log::{GATHER, Troubles, runtime};
use crate::process::calendar_ms;

/// A segment that neither of its disks could give is tried again after this long.
const RETRY_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Exporter<H> {
    pub collector: String,
    /// Whether nothing tells how fast the collector can read. Old events then go at one page in each turn.
    pub is_udp: bool,
    pub store: FlowStore,
    pub host: H,
    pub credentials: Credentials,
    pub troubles: Troubles,
}

/// One page that has been written: where it ends, its events, and their times.
type Piece = (Place, usize, Period);

impl<H: FlowHost> Exporter<H> {
    /// One connection after another, while any is needed.
    pub fn serve(&self, connect: impl Fn() -> Result<Connection>) {
        let runtime = runtime();
        loop {
            std::thread::sleep(GATHER);
            if self.host.logs_flows() || !self.store.select(Segment::is_in_doubt).is_empty() {
                self.note(connect().and_then(|connection| self.export(connection, &runtime)));
                self.store.is_sending().store(false, Ordering::Relaxed);
            } else {
                self.note(Ok(()));
            }
        }
    }

    /// Returns when the connection has failed.
    pub fn export(&self, (transport, format): Connection, runtime: &Runtime) -> Result<()> {
        let cursors =
            Cursors { exporter: self, unread: VecDeque::new(), events: 0, recent: Recent::default() };
        let link = Link::new(transport, cursors);
        let (sent, unreadable) = Default::default();
        let mut session =
            Session { exporter: self, runtime, link, format, began: Instant::now(), sent, unreadable };
        session.link.send(vec![session.format.probe(calendar_ms())], Some(&[]))?;
        loop {
            if session.turn()? {
                std::thread::sleep(GATHER);
            }
            session.link.look(0)?;
            if session.link.needs_probe() {
                session.link.send(vec![session.format.probe(calendar_ms())], None)?;
            }
        }
    }

    /// From another disk if this one is damaged there. What none has is passed over, unless the twin may be back.
    async fn read(&self, place @ (name, _): Place) -> Result<Page> {
        let own = self.store.read(place).map(Page::of);
        if own.as_ref().is_ok_and(|page| !page.is_damaged) {
            return own;
        }
        let contacts = self.host.contacts().await.context("the node is too busy to say who is in contact")?;
        let twin = self.store.get(name).and_then(|it| it.header.twin);
        // The damage may have taken the header too, which names the twin.
        let mut nodes = Vec::from_iter(contacts.others());
        nodes.sort_by_key(|node| Some(node.member.node) != twin);
        let mut silence = None;
        for node in nodes {
            match async { Peer::connect(node, &self.credentials).await?.read(place).await }.await {
                Ok(page) if page.len > 0 && !page.is_damaged => return Ok(page),
                Err(error) if twin == Some(node.member.node) => silence = Some(error),
                _ => {}
            }
        }
        if let Some(error) = silence {
            bail!("{name} is damaged, and so far {error:#}");
        }
        own.inspect(|_| tracing::warn!("some of {name} is on no disk, and is not sent to the collector"))
    }

    fn note(&self, outcome: Result<()>) {
        let outcome = outcome.with_context(|| self.collector.clone());
        self.troubles.note_of(LOG, "the collector", "unless another node does, events wait for it", &outcome);
    }
}

/// One connection.
struct Session<'a, H> {
    exporter: &'a Exporter<H>,
    runtime: &'a Runtime,
    link: Link<Piece, Cursors<'a, H>>,
    format: Box<dyn Format>,
    began: Instant,
    /// How far it has come in each segment that is due.
    sent: BTreeMap<Name, u64>,
    /// Since when, and why.
    unreadable: BTreeMap<Name, (Instant, String)>,
}

impl<H: FlowHost> Session<'_, H> {
    /// Sends the new events, and then some old ones, oldest first. Returns whether it should now rest.
    fn turn(&mut self) -> Result<bool> {
        let (store, is_udp) = (&self.exporter.store, self.exporter.is_udp);
        // After an outage the twin gets as long to say that it is back.
        let stands_in = self.began.elapsed() >= SILENCE;
        let is_due = |it: &Segment| it.header.is_sender || stands_in && it.vouched_at.elapsed() >= SILENCE;
        let due = store.select(|it| it.is_in_doubt() && is_due(it));
        let start = |(name, it): &(Name, Segment)| {
            it.header.cursor.read.max(self.sent.get(name).copied().unwrap_or(0))
        };
        self.sent = due.iter().map(|it| (it.0, start(it))).collect();
        self.unreadable.retain(|name, _| self.sent.contains_key(name));
        let (old, new): (Vec<_>, Vec<_>) = due.into_iter().partition(|(_, it)| store.is_closed(it));
        for (name, segment) in new {
            while self.send_page(name, segment.len)? {}
        }
        let (until, mut is_done) = (Instant::now() + if is_udp { Duration::ZERO } else { GATHER }, true);
        for (name, segment) in old {
            while is_done && self.send_page(name, segment.len)? {
                is_done = Instant::now() < until;
            }
        }
        let outcome =
            self.unreadable.values().next().map_or(Ok(()), |(_, why)| Err(anyhow::anyhow!(why.clone())));
        self.exporter.troubles.note_of(
            LOG,
            "the collector with all its files",
            "they are tried again",
            &outcome,
        );
        Ok(is_done || is_udp)
    }

    /// Returns whether there was one before `end`.
    fn send_page(&mut self, name: Name, end: u64) -> Result<bool> {
        let offset = self.sent[&name];
        if offset >= end || self.unreadable.get(&name).is_some_and(|(since, _)| since.elapsed() < RETRY_AFTER)
        {
            return Ok(false);
        }
        match self.runtime.block_on(self.exporter.read((name, offset))) {
            Ok(Page { flows, len, .. }) => {
                self.unreadable.remove(&name);
                self.sent.insert(name, offset + len);
                // A write of no bytes would never be acknowledged.
                let messages = match flows.is_empty() {
                    true => vec![self.format.probe(calendar_ms())],
                    false => self.format.flows(calendar_ms(), &flows),
                };
                let piece = ((name, offset + len), flows.len(), span(flows.iter().map(|it| it.time_ms)));
                self.link.send(messages, Some(&[piece]))?;
                Ok(len > 0)
            }
            Err(error) => {
                self.unreadable.insert(name, (Instant::now(), format!("{error:#}")));
                Ok(false)
            }
        }
    }
}

/// Moves the cursors as one connection delivers.
struct Cursors<'a, H> {
    exporter: &'a Exporter<H>,
    /// What the collector's socket may still hold, oldest first, and how many events that is.
    unread: VecDeque<Piece>,
    events: usize,
    recent: Recent,
}

/// The connection has ended.
impl<H> Drop for Cursors<'_, H> {
    fn drop(&mut self) {
        let gaps = self.recent.take_before(Instant::now(), self.events);
        self.exporter.store.chronicle().note_gaps(&Feed::first(EventKind::Flows), &gaps);
    }
}

impl<H: FlowHost> Watcher<Piece> for Cursors<'_, H> {
    fn handle_deliveries(&mut self, delivered: Vec<Vec<Piece>>) {
        let store = &self.exporter.store;
        if !delivered.is_empty() {
            store.is_sending().store(true, Ordering::Relaxed);
            self.exporter.note(Ok(()));
        }
        for piece @ ((name, end), events, period) in delivered.into_iter().flatten() {
            store.update(name, |it| it.header.cursor.advance(Cursor { delivered: end, read: 0 }));
            self.unread.push_back(piece);
            self.events += events;
            self.recent.note(Instant::now(), events, period);
        }
        while let Some(((name, end), events, _)) =
            self.unread.pop_front_if(|&mut (_, events, _)| self.events - events >= KEPT)
        {
            store.update(name, |it| it.header.cursor.advance(Cursor { delivered: end, read: end }));
            self.events -= events;
        }
    }

    fn handle_delay(&mut self, why: anyhow::Error, _: &mut Deliveries<Piece>) {
        self.exporter.note(Err(why));
    }
}
