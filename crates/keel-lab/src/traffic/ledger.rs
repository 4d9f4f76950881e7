//! The record of what both ends saw, and the verdict. Nothing here asks Keel for its opinion.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde::Serialize;

use super::message::{self, CALL_BACK, Message};

/// A flow's protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Protocol {
    /// A connection.
    Tcp,
    /// Datagrams, never sent twice.
    Udp,
}

/// What happened to one flow.
#[derive(Clone, Debug)]
pub struct FlowRecord {
    /// Its protocol.
    pub protocol: Protocol,
    /// Where the server first saw it come from, if it ever did.
    pub external: Option<SocketAddr>,
    /// Messages that arrived whole, at either end.
    pub delivered: u64,
    is_stream: bool,
    sent: u32,
    /// One more than the highest sequence number that has come back.
    echoed: u32,
    last_echo: Instant,
    /// Between two echoes, and when it ended.
    longest_gap: (Duration, Option<Instant>),
    is_remapped: bool,
    is_reset: bool,
    is_called_back: bool,
}

impl FlowRecord {
    /// The payload of the delivered messages.
    pub fn bytes_delivered(&self) -> u64 {
        self.delivered * message::SIZE as u64
    }

    /// A lone datagram may be lost on its way out, and then nothing was promised. TCP tries until it is through.
    fn is_awaited(&self) -> bool {
        let is_promised = self.external.is_some() || self.protocol == Protocol::Tcp;
        let is_complete = self.protocol == Protocol::Udp || self.echoed == self.sent;
        is_promised && !self.is_reset && !(self.is_called_back && is_complete)
    }

    fn is_live_stream(&self) -> bool {
        self.is_stream && !self.is_reset
    }
}

/// The longest time between two echoes of one stream. It includes the stream's own sending interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stalls {
    /// Of any UDP stream.
    pub udp: Duration,
    /// When that one ended.
    pub udp_ended_at: Option<Instant>,
    /// Of any TCP stream, which also waits for its own retransmission timer.
    pub tcp: Duration,
}

/// Broken promises. All should be zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Breaches {
    /// Connections that were reset, refused or closed.
    pub resets: usize,
    /// Flows seen outside on more than one address and port.
    pub changed_mappings: usize,
    /// Flows seen outside that could not be reached there at the end.
    pub lost_flows: usize,
    /// Flows that had the external address and port of another.
    pub shared_ports: usize,
    /// Messages that were damaged or came to the wrong flow.
    pub corrupted: usize,
    /// Strangers' packets that got in.
    pub leaked: usize,
}

/// The end of a run.
#[derive(Debug)]
pub struct Outcome {
    /// The verdict.
    pub breaches: Breaches,
    /// The record that it rests on.
    pub flows: Vec<FlowRecord>,
}

impl Outcome {
    /// The payload that arrived and was checked, counting both directions.
    pub fn bytes_verified(&self) -> u64 {
        self.flows.iter().map(FlowRecord::bytes_delivered).sum()
    }
}

#[derive(Default)]
pub(super) struct Ledger(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    flows: Vec<FlowRecord>,
    /// Connections that broke before they could say which flow they were.
    nameless_resets: usize,
    corrupted: usize,
    leaked: usize,
    /// Trouble of our own, such as running out of sockets. It voids the run.
    own_error: Option<String>,
}

impl Ledger {
    pub fn open(&self, protocol: Protocol, is_stream: bool) -> usize {
        let flows = &mut self.entries().flows;
        flows.push(FlowRecord {
            protocol,
            external: None,
            delivered: 0,
            is_stream,
            sent: 0,
            echoed: 0,
            last_echo: Instant::now(),
            longest_gap: (Duration::ZERO, None),
            is_remapped: false,
            is_reset: false,
            is_called_back: false,
        });
        flows.len() - 1
    }

    pub fn next_sequence(&self, flow: usize) -> u32 {
        let record = &mut self.entries().flows[flow];
        record.sent += 1;
        record.sent - 1
    }

    pub fn arrived_outside(&self, from: SocketAddr, message: Option<Message>) {
        let entries = &mut *self.entries();
        match message.and_then(|message| entries.flows.get_mut(message.flow)) {
            Some(record) => {
                record.delivered += 1;
                record.is_remapped |= *record.external.get_or_insert(from) != from;
            }
            None => entries.corrupted += 1,
        }
    }

    pub fn arrived_inside(&self, flow: usize, message: Option<Message>) {
        let entries = &mut *self.entries();
        let Some(Message { sequence, .. }) = message.filter(|message| message.flow == flow) else {
            entries.corrupted += 1;
            return;
        };
        let record = &mut entries.flows[flow];
        record.delivered += 1;
        if sequence == CALL_BACK {
            record.is_called_back = true;
        } else {
            let now = Instant::now();
            record.echoed = record.echoed.max(sequence + 1);
            record.longest_gap = record.longest_gap.max((now - record.last_echo, Some(now)));
            record.last_echo = now;
        }
    }

    pub fn leaked(&self) {
        self.entries().leaked += 1;
    }

    pub fn failed(&self, flow: Option<usize>, error: &io::Error) {
        use ErrorKind::*;
        let entries = &mut *self.entries();
        let is_reset = matches!(
            error.kind(),
            ConnectionReset | ConnectionRefused | ConnectionAborted | BrokenPipe | UnexpectedEof | TimedOut
        );
        match flow.and_then(|flow| entries.flows.get_mut(flow)) {
            _ if !is_reset => entries.own_error = Some(error.to_string()),
            Some(record) => record.is_reset = true,
            None => entries.nameless_resets += 1,
        }
    }

    pub fn udp_flows_to_call(&self) -> Vec<(usize, SocketAddr)> {
        let entries = self.entries();
        let flows = entries.flows.iter().enumerate();
        flows
            .filter(|(_, record)| record.protocol == Protocol::Udp && record.is_awaited())
            .filter_map(|(flow, record)| Some((flow, record.external?)))
            .collect()
    }

    /// How many messages each flow has sent.
    pub fn sent_so_far(&self) -> Vec<u32> {
        self.entries().flows.iter().map(|record| record.sent).collect()
    }

    pub fn check_echoed_beyond(&self, marks: &[u32]) -> Result<()> {
        let entries = self.entries();
        let stalled: Vec<_> = (entries.flows.iter().zip(marks))
            .filter(|&(record, &mark)| record.is_live_stream() && record.echoed <= mark)
            .collect();
        match stalled.first() {
            Some((record, _)) => bail!("{} streams are stalled, such as {record:?}", stalled.len()),
            None => Ok(()),
        }
    }

    pub fn check_any_echoed_from(&self, first: usize) -> Result<()> {
        let new = &self.entries().flows[first..];
        ensure!(new.iter().any(|record| record.echoed > 0), "none of {} new flows had an echo", new.len());
        Ok(())
    }

    pub fn check_called_back(&self) -> Result<()> {
        ensure!(!self.entries().flows.iter().any(FlowRecord::is_awaited), "some flows have not been reached");
        Ok(())
    }

    pub fn take_stalls(&self, now: Instant) -> Stalls {
        let [mut tcp, mut udp] = [(Duration::ZERO, None); 2];
        for record in self.entries().flows.iter_mut().filter(|record| record.is_live_stream()) {
            let longest = match record.protocol {
                Protocol::Tcp => &mut tcp,
                Protocol::Udp => &mut udp,
            };
            // A stall that has not ended counts too.
            let unended = (now.saturating_duration_since(record.last_echo), Some(now));
            *longest = (*longest).max(std::mem::take(&mut record.longest_gap)).max(unended);
        }
        Stalls { udp: udp.0, udp_ended_at: udp.1, tcp: tcp.0 }
    }

    pub fn outcome(&self) -> Result<Outcome> {
        let entries = self.entries();
        if let Some(error) = &entries.own_error {
            bail!("the traffic generator itself failed, with {} flows open: {error}", entries.flows.len());
        }
        let count =
            |test: fn(&FlowRecord) -> bool| entries.flows.iter().filter(|record| test(record)).count();
        let mut ports = HashSet::new();
        let mappings = entries.flows.iter().filter_map(|record| Some((record.protocol, record.external?)));
        let breaches = Breaches {
            resets: count(|record| record.is_reset) + entries.nameless_resets,
            changed_mappings: count(|record| record.is_remapped),
            lost_flows: count(FlowRecord::is_awaited),
            shared_ports: mappings.filter(|&mapping| !ports.insert(mapping)).count(),
            corrupted: entries.corrupted,
            leaked: entries.leaked,
        };
        Ok(Outcome { breaches, flows: entries.flows.clone() })
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().expect("a task panicked while writing the ledger")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_verdict_notices_each_kind_of_breach() {
        let ledger = Ledger::default();
        let see = |flow, port| {
            ledger.arrived_outside(([198, 18, 0, 1], port).into(), Some(Message { flow, sequence: 0 }))
        };
        let call = |to, flow| ledger.arrived_inside(to, Some(Message { flow, sequence: CALL_BACK }));
        let [sound, remapped, sharing, lost, _never_out] =
            [(); 5].map(|()| ledger.open(Protocol::Udp, false));
        see(sound, 1);
        call(sound, sound);
        assert_eq!(ledger.outcome().unwrap().breaches, Breaches::default());

        for (flow, port) in [(remapped, 2), (remapped, 3), (sharing, 1), (lost, 4)] {
            see(flow, port);
        }
        for (to, flow) in [(remapped, remapped), (sharing, sharing), (sound, lost)] {
            call(to, flow);
        }
        ledger.failed(Some(ledger.open(Protocol::Tcp, true)), &ErrorKind::ConnectionReset.into());
        ledger.leaked();
        let expected = Breaches {
            resets: 1,
            changed_mappings: 1,
            lost_flows: 1,
            shared_ports: 1,
            corrupted: 1,
            leaked: 1,
        };
        assert_eq!(ledger.outcome().unwrap().breaches, expected);
    }
}
