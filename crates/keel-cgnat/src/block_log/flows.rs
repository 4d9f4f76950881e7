//! Sends the events of flows to the collector. They have a connection of their own, so that no block waits behind them.

use std::sync::mpsc::Receiver;

use anyhow::{Context, Result};
use keel_cluster::Registration;
use keel_functions::FlowEvent;
use keel_state::ShardId;

use super::collector::{Connection, connect};
use super::delivery::Deliveries;
use super::ipfix::RECORDS_IN_MESSAGE;
use super::link::{Link, Watcher};
use super::replay::Unstored;
use super::{FlowCopies, GATHER, Troubles};
use crate::config::Config;
use crate::process::calendar_ms;

/// Added to the node's id. Each connection numbers its records, and over UDP a collector tells them apart only by this.
const FIRST_DOMAIN: u32 = 1 << u16::BITS;

/// An event, and its shard.
pub(crate) type FlowEntry = (ShardId, FlowEvent);

/// What this sink needs of the node.
pub(crate) trait FlowHost: Send + 'static {
    /// Tells the events' shards that the collector has them.
    fn confirm_flows(&self, entries: Vec<FlowEntry>);

    /// Whether the newest plan logs any flows.
    fn logs_flows(&self) -> bool;
}

pub(super) struct FlowSink<H> {
    pub collector: String,
    pub queue: Receiver<FlowEntry>,
    pub copies: FlowCopies,
    pub host: H,
    pub troubles: Troubles,
}

impl<H: FlowHost> FlowSink<H> {
    /// One connection after another, while any is needed. The events that a failed one had not delivered will be reported again.
    pub fn run(&self, config: &Config, me: &Registration) {
        self.serve(|| connect(&self.collector, config, FIRST_DOMAIN + u32::from(me.member.node.0)));
    }

    fn serve(&self, connect: impl Fn() -> Result<Connection>) {
        let mut unstored = Unstored::default();
        loop {
            let entries = self.gather();
            if entries.is_empty()
                && unstored.is_empty()
                && !self.copies.has_orphans()
                && !self.host.logs_flows()
            {
                self.note(Ok(()));
            } else {
                self.note(connect().and_then(|connection| self.export(connection, entries, &mut unstored)));
                unstored.handle_end();
            }
        }
    }

    /// Returns when the connection has failed.
    fn export(
        &self,
        (transport, mut format): Connection,
        entries: Vec<FlowEntry>,
        unstored: &mut Unstored<FlowEvent>,
    ) -> Result<()> {
        let mut link = Link::new(transport, Export { sink: self, unstored });
        link.send(vec![format.probe(calendar_ms())], Some(&[]))?;
        link.deliveries.handle_reports(entries);
        loop {
            link.deliveries.handle_reports(self.gather());
            link.look(0)?;
            let room = link.room_for_old_events();
            let mut old = link.watcher.unstored.take(room);
            for orphan in self.copies.take_orphans(room - old.len()) {
                link.watcher.unstored.handle_delivery(orphan);
                old.push(orphan);
            }
            link.send(
                format.flows(calendar_ms(), &Vec::from_iter(old.iter().map(FlowEvent::flow))),
                Some(&[]),
            )?;
            for _ in 0..link.deliveries.waiting().div_ceil(RECORDS_IN_MESSAGE) {
                let entries = link.deliveries.take(RECORDS_IN_MESSAGE);
                self.copies.add(entries.iter().map(|&(_, event)| event));
                let flows = Vec::from_iter(entries.iter().map(|(_, event)| event.flow()));
                link.send(format.flows(calendar_ms(), &flows), Some(&entries))?;
            }
            link.look(0)?;
            if link.needs_probe() {
                link.send(vec![format.probe(calendar_ms())], None)?;
            }
        }
    }

    fn gather(&self) -> Vec<FlowEntry> {
        std::thread::sleep(GATHER);
        self.queue.try_iter().collect()
    }

    fn note(&self, outcome: Result<()>) {
        let consequence = "classes with `log_flows` are refused new flows once `log.backlog` is half full";
        let outcome = outcome.with_context(|| self.collector.clone());
        self.troubles.note_of("the log of flows", "the collector", consequence, &outcome);
    }
}

/// The sink, during one connection.
struct Export<'a, H> {
    sink: &'a FlowSink<H>,
    unstored: &'a mut Unstored<FlowEvent>,
}

impl<H: FlowHost> Watcher<FlowEntry> for Export<'_, H> {
    fn handle_deliveries(&mut self, delivered: Vec<Vec<FlowEntry>>) {
        if !delivered.is_empty() {
            delivered.iter().flatten().for_each(|&(_, event)| self.unstored.handle_delivery(event));
            self.sink.copies.handle_deliveries(delivered.iter().flatten().map(|&(_, event)| event));
            self.sink.note(Ok(()));
            self.sink.host.confirm_flows(delivered.concat());
        }
    }

    fn handle_delay(&mut self, why: anyhow::Error, deliveries: &mut Deliveries<FlowEntry>) {
        self.sink.note(Err(why));
        // The queue has no bound but the backlog's, so repeats must not pile up in it.
        deliveries.handle_reports(self.sink.queue.try_iter());
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::mpsc::{self, Sender};

    use super::*;
    use crate::block_log::fixtures::{expect_bytes, flow_event, ipfix_to, plan};
    use crate::block_log::format::Format;
    use crate::block_log::ipfix::{Dialect, Session};

    impl FlowHost for Sender<FlowEntry> {
        fn confirm_flows(&self, entries: Vec<FlowEntry>) {
            entries.into_iter().for_each(|entry| _ = self.send(entry));
        }

        fn logs_flows(&self) -> bool {
            false
        }
    }

    /// Starts a sink, and reports one event to it. Returns that, the collector, and what the sink confirms.
    fn report_a_flow() -> (FlowEvent, &'static TcpListener, Receiver<FlowEntry>) {
        let event = flow_event(0);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let ((report, queue), (host, confirmed)) = (mpsc::channel(), mpsc::channel());
        let collector = listener.local_addr().unwrap().to_string();
        let sink =
            FlowSink { collector, queue, copies: FlowCopies::default(), host, troubles: Troubles::default() };
        std::thread::spawn(move || sink.serve(|| ipfix_to(&sink.collector)));

        report.send((ShardId(0), event)).unwrap();
        // The thread goes on calling this port, so no other test may get it.
        (event, Box::leak(Box::new(listener)), confirmed)
    }

    #[test]
    fn a_collector_that_dies_without_reading_a_flow_is_sent_it_again() {
        let (event, listener, confirmed) = report_a_flow();
        let hung = listener.accept().unwrap().0;
        assert_eq!(confirmed.recv().unwrap().1, event);
        drop(hung);
        let sent = Session::new(plan(), 0, Dialect::IpfixStream).flows(0, &[event.flow()]).concat();
        expect_bytes(&listener.accept().unwrap().0, &sent[16..]);
    }
}
