//! The simplest NAT that is correct. An inside port keeps its external one for good, whatever the server.

use std::collections::{BTreeMap, HashMap};

use etherparse::TcpHeader;
use keel_load::frame::End;
use keel_load::workload::Timeouts;
use keel_load::{FlowKey, ListedFlow, Listing, Nanos, Scenario, Side, nanos};

use crate::parsed::{Flaw, Parsed};
use crate::rig::Frame;

const WINDOW: u32 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Refusal {
    Malformed(Flaw),
    NoMapping,
    WrongRemote,
    Expired,
    OutOfWindow,
    MidStream,
}

#[derive(Default)]
pub struct Flow {
    packets: u64,
    pub expires: Nanos,
    pub established: bool,
    closing: bool,
    /// By the side that acknowledges.
    acknowledged: [Option<u32>; 2],
}

pub struct Nat {
    /// By whether they are for TCP.
    pub externals: HashMap<(bool, End), End>,
    pub flows: BTreeMap<FlowKey, Flow>,
    pub refusals: BTreeMap<Refusal, u64>,
    pub ports_on_address: u32,
    insides: HashMap<(bool, End), End>,
    first_address: u32,
    timeouts: Timeouts,
    pace: f64,
}

impl Nat {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            externals: HashMap::new(),
            flows: BTreeMap::new(),
            refusals: BTreeMap::new(),
            ports_on_address: 64_512,
            insides: HashMap::new(),
            first_address: scenario.pool.start,
            timeouts: scenario.workload.timeouts,
            pace: scenario.parameters.pace,
        }
    }

    /// What comes out on the other side, at once.
    pub fn forward(&mut self, frame: Frame) -> Option<Frame> {
        let bytes = self.translate(&frame).inspect_err(|why| *self.refusals.entry(*why).or_default() += 1);
        Some(Frame { bytes: bytes.ok()?, side: frame.side.opposite(), ..frame })
    }

    /// Has an inside end appear as itself.
    pub fn leave_untranslated(&mut self, tcp: bool, end: End) {
        self.externals.insert((tcp, end), end);
        self.insides.insert((tcp, end), end);
    }

    /// The flows that are live at `now`, in order.
    pub fn list(&self, now: Nanos) -> Listing {
        let listed = |(&key, flow): (&FlowKey, &Flow)| ListedFlow {
            key,
            external: self.externals[&(key.tcp, key.inside)],
            packets: flow.packets,
        };
        Listing::whole(
            self.flows.iter().filter(|(_, flow)| flow.expires > now).map(listed).collect(),
            now,
            now,
        )
    }

    fn translate(&mut self, frame: &Frame) -> Result<Vec<u8>, Refusal> {
        let mut packet = Parsed::new(&frame.bytes).map_err(Refusal::Malformed)?;
        let tcp = packet.tcp().is_some();
        let key = if frame.side == Side::Inside {
            let key = FlowKey { inside: packet.source, remote: packet.destination, tcp };
            if self.flows.get(&key).is_none_or(|flow| flow.expires <= frame.at) {
                if tcp && !packet.is_syn() {
                    return Err(Refusal::MidStream);
                }
                self.flows.insert(key, Flow { expires: Nanos::MAX, ..Flow::default() });
            }
            packet.source = self.map(tcp, key.inside);
            key
        } else {
            packet.destination = *self.insides.get(&(tcp, packet.destination)).ok_or(Refusal::NoMapping)?;
            FlowKey { inside: packet.destination, remote: packet.source, tcp }
        };
        let flow = self.flows.get_mut(&key).ok_or(Refusal::WrongRemote)?;
        if flow.expires <= frame.at {
            return Err(Refusal::Expired);
        }
        let idle_s = match packet.tcp() {
            None => self.timeouts.udp_s,
            Some(segment) if flow.track(frame.side, segment, packet.payload.len())? => self.timeouts.tcp_s,
            Some(_) => self.timeouts.tcp_transitory_s,
        };
        (flow.packets, flow.expires) = (flow.packets + 1, frame.at + nanos(idle_s / self.pace));
        Ok(packet.to_bytes())
    }

    fn map(&mut self, tcp: bool, inside: End) -> End {
        let given = self.insides.len() as u32;
        *self.externals.entry((tcp, inside)).or_insert_with(|| {
            let external = (
                self.first_address + given / self.ports_on_address,
                1024 + (given % self.ports_on_address) as u16,
            );
            self.insides.insert((tcp, external), inside);
            external
        })
    }
}

impl Flow {
    /// Returns whether the connection is open.
    fn track(&mut self, from: Side, segment: &TcpHeader, len: usize) -> Result<bool, Refusal> {
        let end = segment.sequence_number.wrapping_add(len as u32);
        let acknowledged = self.acknowledged[from.opposite() as usize];
        if acknowledged.is_some_and(|number| (end.wrapping_sub(number) as i32).unsigned_abs() > WINDOW) {
            return Err(Refusal::OutOfWindow);
        }
        if segment.ack {
            self.acknowledged[from as usize] = Some(segment.acknowledgment_number);
        }
        self.established |= from == Side::Inside && segment.ack;
        self.closing |= segment.fin || segment.rst;
        Ok(self.established && !self.closing)
    }
}
