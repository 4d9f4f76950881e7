//! A lane's thread. Any lane may receive any packet, and passes what it saw to the lane that sent it.

use std::net::SocketAddrV4;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use keel_io::{Inbox, Socket, wait_readable};
use keel_packet::bfd::Echo;
use keel_packet::{ethernet, ipv4, vxlan};
use rtrb::{Consumer, Producer, RingBuffer};

use super::bundles::{self, Bundles, Entry};
use super::trains::Trains;
use super::{Setup, Shared};
use crate::frame::{Packet, Sighting};
use crate::{Breaches, Division, Lane, Nanos, Place, Record, Scenario, Side};

/// Packets gather for this long before they are sent, as they would behind a network card's interrupt. The wait
/// is part of every latency that is reported.
const TICK: Nanos = 50_000;
/// How long a lane without a CPU of its own sleeps when it has nothing to read.
const NAP: Duration = Duration::from_micros(100);

pub(super) struct Ends {
    pub input: Socket,
    pub outputs: Vec<Socket>,
    /// For a part that is beside one node: where bundles arrive, and those that it sends.
    pub bundles: Option<(Socket, Bundles)>,
    /// By lane.
    pub to_others: Vec<Producer<Sighting>>,
    pub from_others: Vec<Consumer<Sighting>>,
    /// For ARP and BFD that came in a train of packets.
    pub frames: mpsc::SyncSender<(SocketAddrV4, Vec<u8>)>,
}

/// Each tick costs a send for each node, so beyond eight they are longer.
pub(super) fn tick(nodes: usize) -> Nanos {
    TICK * (nodes as Nanos / 3).saturating_sub(1).max(1)
}

/// Makes a queue, and leaves its far end among `ends`.
pub(super) fn queue(capacity: usize, ends: &mut Vec<Consumer<Sighting>>) -> Producer<Sighting> {
    let (producer, consumer) = RingBuffer::new(capacity);
    ends.push(consumer);
    producer
}

pub(super) struct Runner {
    lane: Lane,
    /// On this machine.
    number: usize,
    setup: Setup,
    pinned: bool,
    trains: Trains,
    input: Socket,
    bundle_input: Option<Socket>,
    to_others: Vec<Producer<Sighting>>,
    from_others: Vec<Consumer<Sighting>>,
    frames: mpsc::SyncSender<(SocketAddrV4, Vec<u8>)>,
    /// By the number that a lane has in its tags, for every lane whose packets can come out here.
    sorted: Vec<Vec<Sighting>>,
    shared: Arc<Shared>,
}

impl Runner {
    pub fn new(
        scenario: Arc<Scenario>,
        setup: &Setup,
        place: Place,
        division: Option<&Division>,
        ends: Ends,
        shared: Arc<Shared>,
    ) -> Self {
        let Ends { input, outputs, bundles, to_others, from_others, frames } = ends;
        let (bundle_input, bundles) = bundles.unzip();
        let lanes = division.map_or(place.lanes, |_| place.parts * Division::most_lanes(place.parts));
        Self {
            pinned: setup.cpus.get(place.lane).is_some_and(|&cpu| keel_io::pin(cpu).is_ok()),
            lane: Lane::new(scenario, place, division),
            number: place.lane,
            setup: setup.clone(),
            trains: Trains::new(setup, outputs, bundles),
            input,
            bundle_input,
            to_others,
            from_others,
            frames,
            sorted: vec![Vec::new(); lanes],
            shared,
        }
    }

    /// Of the new flows of the whole run.
    pub fn share(&self) -> f64 {
        self.lane.share()
    }

    pub fn run(mut self) -> Record {
        while self.shared.now() == 0 && !self.shared.stop.load(Relaxed) {
            std::thread::sleep(NAP);
        }
        let (mut inbox, mut version, mut send_at) = (Inbox::default(), 0, 0);
        let (mut drained, mut done, mut breaches) = (false, false, Breaches::default());
        let tick = tick((0..self.setup.nodes.len()).filter(|&node| self.setup.is_neighbour(node)).count());
        // A lane that is done goes on receiving for the others.
        while !self.shared.stop.load(Relaxed)
            && (self.shared.lanes_done.load(Relaxed) < self.setup.lanes as u64
                || self.shared.relaying.load(Relaxed))
        {
            let more = self.receive(&mut inbox);
            self.observe();
            let now = self.shared.now();
            // Reading comes first, or a backlog here would look like delay in the middlebox.
            if now >= send_at + if more { 4 * tick } else { 0 } {
                send_at = now + tick;
                if let Some(table) = self.shared.routes.newer_than(&mut version) {
                    self.trains.set_routes(&table);
                }
                self.lane.step(now, &mut self.trains);
                self.trains.flush();
                self.trains.bundles.iter_mut().for_each(|bundles| bundles.send_due(now));
                self.shared.progress[self.number]
                    .iter()
                    .zip(self.lane.progress())
                    .for_each(|(cell, count)| cell.store(count, Relaxed));
                if breaches != self.lane.record.breaches {
                    breaches = self.lane.record.breaches;
                    self.shared.breaches()[self.number] = breaches;
                }
                if self.lane.has_drained() && !std::mem::replace(&mut drained, true) {
                    self.shared.lanes_drained.fetch_add(1, Relaxed);
                }
                if self.lane.is_done() && !std::mem::replace(&mut done, true) {
                    self.shared.lanes_done.fetch_add(1, Relaxed);
                }
            }
            if !self.pinned && !more && self.shared.now() < send_at {
                match &self.bundle_input {
                    Some(bundles) => _ = wait_readable([self.input.as_fd(), bundles.as_fd()], NAP),
                    None => _ = wait_readable([self.input.as_fd()], NAP),
                }
            }
        }
        self.lane.record.dropped_by_generator += self.trains.unsent + self.input.dropped();
        if let Some((input, bundles)) = self.bundle_input.as_ref().zip(self.trains.bundles.as_ref()) {
            self.lane.record.dropped_by_generator += bundles.unsent + input.dropped();
            self.shared.bundles().iter_mut().zip(bundles.counts()).for_each(|(all, ours)| *all += ours);
        }
        self.lane.note_stall(self.shared.now());
        self.lane.finish()
    }

    /// Returns whether more may be waiting.
    fn receive(&mut self, inbox: &mut Inbox) -> bool {
        let more = self.input.receive(inbox);
        let at = self.shared.now();
        for train in inbox.trains() {
            if let Some(node) = self.setup.nodes.iter().position(|node| node.ip() == train.from.ip()) {
                self.shared.emitted[node].fetch_add(train.datagrams.len() as u64, Relaxed);
            }
            train.datagrams.for_each(|datagram| self.read(at, train.from, datagram));
        }
        let more_bundles = self.receive_bundles(inbox);
        self.pass_on();
        more || more_bundles
    }

    /// Returns whether more may be waiting.
    fn receive_bundles(&mut self, inbox: &mut Inbox) -> bool {
        let Some(input) = &self.bundle_input else { return false };
        let more = input.receive(inbox);
        let at = self.shared.now();
        for train in inbox.trains() {
            for bundle in train.datagrams {
                let is_admitted =
                    self.trains.bundles.as_mut().is_some_and(|bundles| bundles.admit(train.from));
                let mut rest = if is_admitted { &*bundle } else { &[] };
                while let Some(entry) = bundles::next_entry(&mut rest, at) {
                    match entry {
                        Entry::Packet(side, packet, tag) => {
                            self.trains.deliver(side, &packet, |bytes| packet.write(tag, bytes))
                        }
                        Entry::Damaged(side, damaged) => {
                            let packet = Packet { len: damaged.len() as u16, ..Packet::default() };
                            self.trains.deliver(side, &packet, |bytes| bytes.copy_from_slice(damaged));
                        }
                        Entry::Sighting(lane, seen) => {
                            self.sorted.get_mut(lane).into_iter().for_each(|all| all.push(seen))
                        }
                    }
                }
            }
        }
        more
    }

    /// Sends each sighting of another lane's packet to that lane, on this machine or on another.
    fn pass_on(&mut self) {
        let (own, record) = (self.lane.number(), &mut self.lane.record);
        for (lane, sightings) in self.sorted.iter_mut().enumerate() {
            if lane == own || sightings.is_empty() {
                continue;
            }
            let part = lane / Division::most_lanes(self.setup.part.1);
            if let Some(queue) = self.to_others.get_mut(lane.wrapping_sub(own - self.number)) {
                record.dropped_by_generator += queue.push_partial_slice(sightings).1.len() as u64;
            } else if let Some(bundles) = self.trains.bundles.as_mut().filter(|bundles| bundles.here != part)
            {
                sightings.iter().for_each(|seen| bundles.add_sighting(part, lane as u8, seen));
            } else {
                let example = || format!("a packet came out with the tag of lane {lane}, and there is none");
                sightings.iter().for_each(|_| record.breach(|all| &mut all.misdelivered, example));
            }
            sightings.clear();
        }
    }

    #[inline]
    fn read(&mut self, at: Nanos, from: SocketAddrV4, datagram: &[u8]) {
        let unwrapped = vxlan::parse(datagram).and_then(|(vni, frame)| {
            Some((
                self.setup.networks.iter().position(|network| network.vni == vni)?,
                ethernet::parse(frame)?,
            ))
        });
        let record = &mut self.lane.record;
        let Some((network, frame)) = unwrapped else {
            return record.breach(
                |all| &mut all.misdelivered,
                || format!("{from} sent a datagram that is not a frame of either network"),
            );
        };
        if frame.ether_type != ethernet::IPV4
            || ipv4::destination(frame.payload) == Some(self.setup.networks[network].address)
            || Echo::parse_ip(frame.payload).is_some_and(|it| {
                [it.from, it.to].iter().all(|end| self.setup.networks[network].next_hops.contains(end))
            })
        {
            return drop(self.frames.try_send((from, datagram.to_vec())));
        }
        let side = if network == 0 { Side::Inside } else { Side::Outside };
        if let Some((lane, sighting)) = record.sight(side, at, frame.payload, self.sorted.len()) {
            self.sorted[lane].push(sighting);
        }
    }

    fn observe(&mut self) {
        let now = self.shared.now();
        let own = &mut self.sorted[self.lane.number()];
        self.lane.observe(now, own, &mut self.trains);
        own.clear();
        for other in &mut self.from_others {
            if let Ok(chunk) = other.read_chunk(other.slots()) {
                let (first, second) = chunk.as_slices();
                for sightings in [first, second].into_iter().filter(|sightings| !sightings.is_empty()) {
                    self.lane.observe(now, sightings, &mut self.trains);
                }
                chunk.commit_all();
            }
        }
    }
}
