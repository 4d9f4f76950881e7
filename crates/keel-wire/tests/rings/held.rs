//! Frames that wait in a real gate. They get their headers before they are released, and the routers may change meanwhile.

use keel_io::Inbox;
use keel_memory::Buffer;
use keel_packet::{Mac, ethernet};
use keel_state::testing::{Network, Refused, first_entry, member};
use keel_state::*;
use keel_wire::{Counter, Egress, Ingress, Inlet, NextHop, framing, now};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::rig::{Interface, Server};
use crate::routers::{self, ROUTER_MAC, WORKER, transit};

const OWNER: usize = 0;
const BACKUP: usize = 1;
const ENTRY: usize = 2;
const OTHER_MAC: Mac = [2, 0, 0, 0, 0, 9];

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Unused(ShardTime);

impl Record for Unused {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(0)
    }

    fn deadline(&self) -> ShardTime {
        self.0
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.0 = deadline;
    }
}

struct Forwarding;

impl NetworkFunction for Forwarding {
    type Record = Unused;
    type Derived = ();
    type Parsed = ();
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(ShardId(0))
    }

    fn classify(&self, _: Side, _: &[u8]) -> Result<Classified<()>, Refused> {
        Ok(Classified { index: 0, key: Key(0), parsed: () })
    }

    fn process(
        &mut self,
        _: &mut Transaction<'_, Unused, ()>,
        _: &(),
        _: Option<Slot>,
        _: &mut [u8],
    ) -> Result<Fate, Refused> {
        Ok(Fate::Leaves(Side::Outside))
    }
}

impl BurstFunction for Forwarding {}

/// The owner's way out, and the messages that any engine has sent.
struct Wire {
    egress: Egress,
    messages: Vec<u8>,
}

impl Output for Wire {
    fn send(&mut self, _: Member, _: ShardId, _: Channel, head: &[u8], body: &[u8]) {
        self.messages.extend([head, body].concat());
    }

    fn transmit(&mut self, packet: Released<'_>) {
        self.egress.transmit(packet);
    }

    fn transmit_all(&mut self, frames: ReleasedFrames<'_>) {
        self.egress.transmit_all(frames);
    }

    fn address(&mut self, side: Side, packets: &mut [Buffer]) -> Option<Addressing> {
        self.egress.address(side, packets)
    }

    fn copy_to_buffer(&mut self, side: Side, packet: &[u8]) -> Option<Buffer> {
        self.egress.copy_to_buffer(side, packet)
    }
}

struct Rig {
    engines: Vec<Engine<Forwarding>>,
    wire: Wire,
    settings: keel_wire::Settings,
    card: Interface,
    inlet: Inlet,
    ingress: Ingress,
    _server: Server,
}

impl Rig {
    fn new() -> Self {
        let server = Server::start();
        let routers::Rig { settings, server, card, port, ingress, .. } =
            routers::Rig::of(server.settings(1, "steered = true"), server);
        let of_engine = Settings { held_buffers: 100, hold: crate::rig::PATIENCE, ..Settings::new(1) };
        let mut network = Network::new(3, of_engine, || Forwarding, || Store::new(1, HashKey([1, 2]), ()));
        network.now = now();
        (0..3).for_each(|node| network.adopt(node, ShardId(0), &first_entry(&[OWNER, BACKUP])));
        network.finish_work();
        let wire = Wire { egress: Egress::new(&settings.wire, port.outlet), messages: Vec::new() };
        let engines = std::mem::take(&mut network.engines);
        let mut rig = Self { engines, wire, settings, card, inlet: port.inlet, ingress, _server: server };
        rig.route_by(Some(ROUTER_MAC));
        rig
    }

    fn route_by(&mut self, mac: Option<Mac>) {
        self.wire.egress.set_next_hops(&[NextHop { mac, up: true, discriminator: 1, lacks_bgp: false }; 2]);
    }

    /// Has a node take a frame from the ring, which comes with a trailer. Returns where it was.
    fn arrive(&mut self, node: usize, number: usize) -> usize {
        let address = self.card.put_and_locate(WORKER, &[transit(number), vec![0xee; 30]].concat());
        let mut inbox = Inbox::default();
        self.inlet.receive(&mut inbox);
        let mut packets = self.inlet.packets(&mut inbox, &mut self.ingress, drop);
        self.engines[node].handle_read(now(), &mut packets, &mut self.wire);
        address
    }

    fn deliver(&mut self, from: usize, to: usize) {
        self.engines[from].flush(now(), &mut self.wire);
        let messages = std::mem::take(&mut self.wire.messages);
        self.engines[to].handle_datagram(now(), member(from), &messages, &mut self.wire);
    }

    /// The frames that leave once the backup has answered, and not before, each with where it was.
    fn commit(&mut self) -> Vec<(Vec<u8>, usize)> {
        self.deliver(OWNER, BACKUP);
        self.wire.egress.flush();
        assert_eq!(self.card.take(WORKER), [[0; 0]; 0]);
        self.deliver(BACKUP, OWNER);
        self.engines[OWNER].flush(now(), &mut self.wire);
        self.wire.egress.flush();
        self.card.take_and_locate(WORKER)
    }

    fn frame_to(&self, router: Mac, number: usize) -> Vec<u8> {
        let headers = framing(&self.settings.wire.outside, router, ethernet::IPV4);
        let mut frame = [&headers[8..], &transit(number)[ethernet::HEADER_LEN..]].concat();
        frame.resize(ethernet::SHORTEST_FRAME, 0);
        frame
    }

    fn counted(&self, counter: Counter) -> u64 {
        self.wire.egress.tally().get(counter)
    }
}

#[test]
fn a_held_frame_leaves_from_where_it_arrived_and_is_padded_with_zeros() {
    let mut rig = Rig::new();
    let address = rig.arrive(OWNER, 1);
    assert_eq!(rig.commit(), [(rig.frame_to(ROUTER_MAC, 1), address)]);
    let len = (transit(1).len() - ethernet::HEADER_LEN) as u64;
    assert_eq!([Counter::BytesOut, Counter::PacketsCopied].map(|it| rig.counted(it)), [len, 0]);
}

#[test]
fn it_goes_to_the_router_that_is_chosen_when_it_is_released_and_keeps_its_place() {
    for before in [Some(ROUTER_MAC), None] {
        let mut rig = Rig::new();
        rig.route_by(before);
        let first = rig.arrive(OWNER, 1);
        rig.route_by(Some(OTHER_MAC));
        let second = rig.arrive(OWNER, 2);
        assert_eq!(rig.commit(), [(rig.frame_to(OTHER_MAC, 1), first), (rig.frame_to(OTHER_MAC, 2), second)]);
    }
}

#[test]
fn it_is_counted_as_dropped_if_there_is_no_router_by_then() {
    let mut rig = Rig::new();
    rig.arrive(OWNER, 1);
    rig.route_by(None);
    assert_eq!(rig.commit(), []);
    assert_eq!((rig.counted(Counter::DropNoRoute), rig.wire.egress.accounted()), (1, 1));
}

#[test]
fn a_packet_that_is_handed_off_whole_waits_in_a_buffer_and_is_copied_only_once() {
    let mut rig = Rig::new();
    rig.arrive(ENTRY, 1);
    rig.deliver(ENTRY, OWNER);
    rig.wire.egress.flush();
    assert_eq!(rig.counted(Counter::PacketsCopied), 1);
    rig.arrive(OWNER, 2);
    let frames = Vec::from_iter(rig.commit().into_iter().map(|(frame, _)| frame));
    assert_eq!(frames, [1, 2].map(|number| rig.frame_to(ROUTER_MAC, number)));
    assert_eq!(rig.counted(Counter::PacketsCopied), 1);
}
