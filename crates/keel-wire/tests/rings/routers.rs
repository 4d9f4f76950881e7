//! The rings to the routers.

use std::fs::File;
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::time::Duration;

use etherparse::PacketBuilder;
use keel_io::{ArrivalClock, Inbox};
use keel_packet::arp::{Arp, Operation};
use keel_packet::bfd::{Control, Permit, Session};
use keel_packet::{Mac, ethernet};
use keel_state::{Tally, Time};
use keel_wire::{Counter, Ingress, Neighbours, NextHop, Port, Settings, framing, mac_for, now};

use crate::rig::{Interface, PATIENCE, READ, SLOTS, Server, is_readable, until};

const NODE: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 2);
const ROUTER: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
pub const ROUTER_MAC: Mac = [2, 0, 0, 0, 0, 1];
/// The queues of a node with one worker.
pub const WORKER: usize = 0;
pub const CONTROL: usize = 1;

pub struct Rig {
    pub settings: Settings,
    pub server: Server,
    pub card: Interface,
    pub port: Port,
    neighbours: Neighbours,
    pub ingress: Ingress,
    pub inbox: Inbox,
    pub tally: Tally<Counter>,
}

impl Rig {
    fn new(steered: bool) -> Self {
        let server = Server::start();
        Self::of(server.settings(1, &format!("steered = {steered}")), server)
    }

    pub fn of(settings: Settings, server: Server) -> Self {
        let (mut ports, sockets) = keel_wire::bind(&settings).unwrap();
        let (neighbours, mut ingress) =
            (Neighbours::new(&settings.wire, sockets), Ingress::new(&settings.wire));
        ingress.set_next_hops(
            &[NextHop { mac: Some(ROUTER_MAC), up: true, discriminator: 1, lacks_bgp: false }; 2],
        );
        let (card, port, (inbox, tally)) = (server.interface(), ports.remove(0), Default::default());
        Self { settings, server, card, port, neighbours, ingress, inbox, tally }
    }

    /// The numbers of the packets that one read brings, and what it says of them.
    pub fn read(&mut self) -> (Vec<usize>, Time, bool) {
        let (arrived, more) =
            self.port.inlet.receive_timed(&mut self.inbox, &mut ArrivalClock::default(), true);
        let packets = self.port.inlet.packets(&mut self.inbox, &mut self.ingress, drop);
        let numbers = packets.iter().map(|(_, packet)| usize::from_le_bytes(*packet.last_chunk().unwrap()));
        (numbers.collect(), arrived, more)
    }

    pub fn send(&mut self, packet: &[u8], stale_at: Time) {
        self.send_burst(&[packet], stale_at);
    }

    pub fn send_burst(&mut self, packets: &[&[u8]], stale_at: Time) {
        let headers = framing(&self.settings.wire.inside, ROUTER_MAC, ethernet::IPV4);
        for &packet in packets {
            self.port.outlet.push(0, 0, &headers, packet.into(), stale_at, &mut self.tally);
        }
        self.port.outlet.flush(&mut self.tally);
    }

    /// Sends on what one read brings, from the same buffers.
    pub fn forward(&mut self) {
        let headers = framing(&self.settings.wire.outside, ROUTER_MAC, ethernet::IPV4);
        self.port.inlet.receive(&mut self.inbox);
        for (_, packet) in self.port.inlet.packets(&mut self.inbox, &mut self.ingress, drop) {
            self.port.outlet.push(0, 0, &headers, packet, later(), &mut self.tally);
        }
        self.port.outlet.flush(&mut self.tally);
    }

    /// A turn of the control thread. Returns how many subscribers' packets it met.
    pub fn attend(&mut self, now: Time) -> usize {
        let strays = self.neighbours.receive(now, &mut self.inbox, &mut self.ingress);
        self.neighbours.run(now, Permit::Up);
        strays
    }
}

fn packet(to: Ipv4Addr, number: usize) -> Vec<u8> {
    let mut packet = Vec::new();
    let builder = PacketBuilder::ipv4([100, 64, 0, 1], to.octets(), 64).udp(1000, 1000);
    builder.write(&mut packet, &number.to_le_bytes()).unwrap();
    packet
}

pub fn from_router(ether_type: u16, payload: &[u8]) -> Vec<u8> {
    [&ethernet::header(mac_for(NODE), ROUTER_MAC, ether_type), payload].concat()
}

pub fn transit(number: usize) -> Vec<u8> {
    from_router(ethernet::IPV4, &packet(Ipv4Addr::new(198, 19, 0, 1), number))
}

pub fn arp_request() -> Vec<u8> {
    let (operation, target_mac) = (Operation::Request, Mac::default());
    let arp = Arp { operation, sender_mac: ROUTER_MAC, sender: ROUTER, target_mac, target: NODE };
    from_router(ethernet::ARP, &arp.to_bytes())
}

pub fn later() -> Time {
    now() + PATIENCE
}

#[test]
fn a_short_frame_is_padded_with_zeros_and_one_over_the_mtu_is_not_sent() {
    let mut rig = Rig::new(true);
    for len in [1500, 1501, 20, 20, 20] {
        rig.send(&vec![0xee; len], later());
        let header = ethernet::header(ROUTER_MAC, mac_for(NODE), ethernet::IPV4);
        let expected = [&header[..], &vec![0xee; len], &vec![0; 46usize.saturating_sub(len)]].concat();
        assert_eq!(rig.card.take(WORKER), Vec::from_iter((len <= 1500).then_some(expected)));
    }
    assert_eq!([Counter::PacketsOut, Counter::DropSendFailed].map(|it| rig.tally.get(it)), [4, 1]);
}

#[test]
fn a_frame_leaves_from_the_very_memory_that_it_arrived_in() {
    expect_no_copy(Rig::new(true));
}

/// Many times more frames pass than there are buffers. Each comes with a trailer, which must not leave.
pub fn expect_no_copy(mut rig: Rig) {
    let headers = framing(&rig.settings.wire.outside, ROUTER_MAC, ethernet::IPV4);
    for number in 0..40 * SLOTS {
        let address = rig.card.put_and_locate(WORKER, &[transit(number), vec![0xee; 30]].concat());
        rig.forward();
        let mut expected = [&headers[8..], &transit(number)[ethernet::HEADER_LEN..]].concat();
        expected.resize(ethernet::SHORTEST_FRAME, 0);
        assert_eq!(rig.card.take_and_locate(WORKER), [(expected, address)]);
    }
    assert_eq!(rig.tally.get(Counter::PacketsCopied), 0);
}

/// The ring is kept full while it is read slowly.
#[test]
fn frames_never_look_newer_than_they_are_nor_older_than_the_ring_allows() {
    let mut rig = Rig::new(true);
    let (mut reads, mut came_by, mut next) = (vec![now()], Vec::new(), 0);
    rig.read();
    for turn in 0..16 {
        while turn < 12 && rig.card.put(WORKER, &transit(came_by.len())) {
            came_by.push(now());
        }
        reads.push(now());
        let (numbers, arrived, _) = rig.read();
        assert_eq!(numbers, Vec::from_iter(next..came_by.len().min(next + READ)));
        assert!(numbers.iter().all(|&number| arrived <= came_by[number]), "turn {turn}");
        assert!(arrived >= reads[reads.len().saturating_sub(SLOTS / READ + 1)], "turn {turn}");
        next += numbers.len();
    }
    assert_eq!((next, rig.port.inlet.overflows()), (SLOTS + 11 * READ, 12));
    assert!(Some(&rig.read().1) >= reads.last());
}

/// The ring is never empty, but no frame stays in it for over two reads. If they looked old, an overloaded worker would shed them.
#[test]
fn the_frames_of_a_short_backlog_look_young_however_long_it_lasts() {
    let mut rig = Rig::new(true);
    let (mut reads, mut came_by, waiting) = (vec![now(); 2], Vec::new(), READ * 3 / 2);
    rig.read();
    for turn in 0..16 {
        while came_by.len() < turn * READ + waiting {
            assert!(rig.card.put(WORKER, &transit(came_by.len())));
            came_by.push(now());
        }
        reads.push(now());
        let (numbers, arrived, more) = rig.read();
        assert!(more && (reads[turn]..=came_by[numbers[0]]).contains(&arrived), "turn {turn}");
        assert_eq!(rig.port.inlet.fill(), waiting as f32 / SLOTS as f32);
    }
}

#[test]
fn stale_frames_do_not_leave_even_if_it_was_the_server_that_stalled() {
    expect_nothing_stale_to_leave(Rig::new(true));
}

/// Only a node that runs can spoil a frame, and memif has no field for a deadline.
#[test]
#[should_panic = "a stale frame has left"]
fn open_bug_stale_frames_do_not_leave_if_both_ends_of_a_ring_stalled() {
    let mut rig = Rig::new(true);
    until("a frame to be sent in time", || {
        let stale_at = now() + Duration::from_millis(50);
        rig.card.take(WORKER);
        rig.send(&[2; 50], stale_at);
        (now() < stale_at).then_some(())
    });
    std::thread::sleep(Duration::from_millis(51));
    assert!(!rig.card.take(WORKER)[0].starts_with(&ROUTER_MAC), "a stale frame has left");
}

pub fn expect_nothing_stale_to_leave(mut rig: Rig) {
    rig.send(&[1; 50], Time::default());
    assert!(rig.card.take(WORKER).is_empty() && rig.tally.get(Counter::DropStaleAtWire) == 1);

    let stale_at = until("a frame to be sent in time", || {
        let stale_at = now() + Duration::from_millis(50);
        rig.send(&[2; 50], stale_at);
        (rig.tally.get(Counter::PacketsOut) == 1).then_some(stale_at)
    });
    rig.send(&[3; 50], later());
    std::thread::sleep(stale_at.since(now()) + Duration::from_millis(1));
    rig.port.outlet.flush(&mut rig.tally);
    let frames = rig.card.take(WORKER);
    let for_router = frames.iter().filter(|frame| frame.starts_with(&ROUTER_MAC));
    assert_eq!(Vec::from_iter(for_router.map(|frame| frame[20])), [3]);
    assert_eq!(rig.tally.get(Counter::DropStaleInRing), 1);
}

#[test]
fn a_worker_is_woken_only_while_it_waits_and_misses_no_frame() {
    let mut rig = Rig::new(true);
    assert!(rig.card.put(WORKER, &transit(0)) && !is_readable(&rig.port.inlet));
    rig.port.inlet.prepare_to_wait();
    assert!(is_readable(&rig.port.inlet), "it would sleep on a frame that came just before");
    assert_eq!(rig.read().0, [0]);

    rig.port.inlet.prepare_to_wait();
    assert!(!is_readable(&rig.port.inlet), "it would never sleep");
    assert!(rig.card.put(WORKER, &transit(1)) && is_readable(&rig.port.inlet));
    assert_eq!(rig.read().0, [1]);
}

/// The pool has little to spare, so it would run dry if a connection took its buffers with it.
#[test]
fn the_wire_comes_back_whole_each_time_that_the_server_does() {
    let mut rig = Rig::new(true);
    for _ in 0..8 {
        (0..2 * SLOTS).for_each(|_| rig.send(&[1; 50], later()));
        drop(rig.card);
        let card = until("the node to attach again", || {
            rig.neighbours.receive(now(), &mut rig.inbox, &mut rig.ingress);
            rig.neighbours.run(now(), Permit::Up);
            rig.server.try_interface()
        });
        rig = Rig { card, ..rig };
        for queue in [WORKER, CONTROL] {
            until("buffers in the ring", || {
                _ = (rig.read(), rig.attend(now()));
                rig.card.put(queue, &[0; 60]).then_some(())
            });
        }
        rig.read();
        assert!((0..SLOTS).all(|number| rig.card.put(WORKER, &transit(number))));
        assert!((0..SLOTS / READ).flat_map(|_| rig.read().0).eq(0..SLOTS));
        (0..SLOTS).for_each(|_| rig.send(&[2; 50], later()));
        let frames = rig.card.take(WORKER);
        assert!(frames.len() == SLOTS && frames.iter().all(|frame| frame[20] == 2));
    }
}

#[test]
fn packets_on_the_last_queue_are_forwarded_unless_the_server_is_said_to_steer() {
    for (steered, forwarded, strays) in [(false, vec![7], 0), (true, vec![], 1)] {
        let mut rig = Rig::new(steered);
        assert!(rig.card.put(CONTROL, &transit(7)));
        assert_eq!((rig.attend(now()), rig.read().0), (strays, forwarded));
    }
}

#[test]
fn a_memif_server_vouches_for_checksums_only_if_it_is_said_to_verify_them() {
    for (setting, is_vouched_for) in [("", false), ("checksum_offload = true", true)] {
        let server = Server::start();
        let mut rig = Rig::of(server.settings(1, setting), server);
        assert!(rig.card.put(WORKER, &transit(0)));
        rig.port.inlet.receive(&mut rig.inbox);
        let packets = rig.port.inlet.packets(&mut rig.inbox, &mut rig.ingress, drop);
        assert_eq!(packets[0].1.is_vouched_for(), is_vouched_for);
    }
}

/// The router's BFD is always the last frame in a ring that is full of junk and of forged ARP.
#[test]
fn bfd_comes_up_through_a_flood_of_which_little_is_answered() {
    let (mut rig, mut clock) = (Rig::new(true), now());
    let mut router = Session::new(9, Duration::from_millis(10), 3);
    router.permit(Permit::Up);
    assert!(rig.card.put(CONTROL, &arp_request()));
    for turn in 0..400 {
        clock = clock + Duration::from_millis(5);
        rig.attend(clock);
        let (frames, elapsed) = (rig.card.take(CONTROL), clock.since(Time::default()));
        assert!(frames.len() < 70, "{} frames in turn {turn}", frames.len());
        let controls = frames.iter().filter_map(|frame| Control::parse_ip(&frame[ethernet::HEADER_LEN..]));
        controls.for_each(|(.., control)| router.handle(elapsed, &control));
        for number in 0..SLOTS - 1 {
            let junk = from_router(ethernet::IPV4, &packet(NODE, number));
            assert!(rig.card.put(CONTROL, &if number % 2 == 0 { junk } else { arp_request() }));
        }
        if let Some(control) = router.poll(elapsed) {
            assert!(
                rig.card.put(CONTROL, &from_router(ethernet::IPV4, &control.to_ip(ROUTER, NODE, 49_152)))
            );
        }
    }
    assert!(router.is_up() && rig.neighbours.sessions()[0].up);
    assert!(rig.neighbours.ignored() >= 399 * (SLOTS as u64 - 1 - 64));
}

/// Each turn of the control thread costs far more than a frame does.
#[test]
fn a_slow_flood_wakes_the_control_thread_seldom() {
    let mut rig = Rig::new(true);
    rig.attend(now());
    let junk = from_router(ethernet::IPV4, &packet(NODE, 0));
    until("a turn that the machine does not stall", || {
        std::thread::sleep(Duration::from_millis(3));
        let began = now();
        assert!(rig.card.put(CONTROL, &junk));
        rig.attend(began);
        std::thread::sleep(Duration::from_micros(500));
        rig.neighbours.run(now(), Permit::Up);
        assert!(rig.card.put(CONTROL, &junk));
        let is_woken = is_readable(&rig.neighbours);
        (now().since(began) < Duration::from_millis(2)).then(|| assert!(!is_woken))
    });
    std::thread::sleep(Duration::from_millis(3));
    rig.neighbours.run(now(), Permit::Up);
    assert!(is_readable(&rig.neighbours), "the ring would never be read");
}

/// A server may see that interrupts are wanted, and raise one only after the node has read its frame.
#[test]
fn a_late_interrupt_in_a_flood_does_not_keep_the_control_thread_spinning() {
    let mut rig = Rig::new(true);
    let junk = from_router(ethernet::IPV4, &packet(NODE, 0));
    let mut interrupt = File::from(rig.neighbours.as_fd().try_clone_to_owned().unwrap());
    for _ in 0..3 {
        assert!(rig.card.put(CONTROL, &junk));
        rig.neighbours.receive(now(), &mut rig.inbox, &mut rig.ingress);
        assert!(!is_readable(&rig.neighbours));
        interrupt.write_all(&1u64.to_ne_bytes()).unwrap();
    }
}

#[test]
fn traffic_is_counted_although_no_kernel_sees_it() {
    let mut rig = Rig::new(true);
    assert!((0..3).all(|number| rig.card.put(WORKER, &transit(number))));
    rig.read();
    rig.send(&[1; 986], later());
    assert_eq!(rig.neighbours.totals(), Some([3 * transit(0).len() as u64, 3, 1000, 1]));
}

#[test]
fn each_side_has_the_interface_that_it_names() {
    let server = Server::start();
    let mut settings = server.settings(1, "");
    (settings.wire.inside.memif, settings.wire.outside.memif) = (Some(2), Some(1));
    let mut neighbours = Neighbours::new(&settings.wire, keel_wire::bind(&settings).unwrap().1);
    neighbours.run(now(), Permit::Up);
    for (id, network) in [(2, &settings.wire.inside), (1, &settings.wire.outside)] {
        let mut card = server.interface();
        let asked =
            card.take(CONTROL).into_iter().map(|it| Arp::parse(&it[ethernet::HEADER_LEN..]).unwrap().target);
        assert_eq!((Vec::from_iter(asked), card.id()), (vec![network.routers[0].address], id));
    }
}

/// A worker's ring is all that it has while its CPU is taken away. BFD must not wait behind so many packets.
#[test]
fn by_default_a_worker_has_the_longest_ring_if_bfd_has_its_own() {
    let room = |more, ring_slots| {
        let server = Server::start();
        let mut settings = server.settings(1, more);
        settings.wire.memif.as_mut().unwrap().ring_slots = ring_slots;
        let (_node, mut card) = (keel_wire::bind(&settings).unwrap(), server.interface());
        [0, 1].map(|queue| (0..).take_while(|&number| card.put(queue, &transit(number))).count())
    };
    assert_eq!(room("steered = true", None), [16_384, 4096]);
    assert_eq!(room("steered = true", Some(4096)), [4096; 2]);
    assert_eq!(room("", None), [4096; 2]);
}

#[test]
fn thirty_two_workers_fit_with_the_usual_rings_and_what_does_not_fit_is_named() {
    let server = Server::start();
    let mut settings = server.settings(32, "steered = true\n[peers]\nmemif = 2\naddress = '10.9.0.1/24'");
    (settings.wire.outside.memif, settings.datagram_bytes) = (Some(1), 8972);
    settings.wire.memif.as_mut().unwrap().ring_slots = None;
    keel_wire::check_interfaces(&settings).unwrap();

    settings.wire.mtu = 9000;
    let errors =
        [keel_wire::check_interfaces(&settings).unwrap_err(), keel_wire::bind(&settings).err().unwrap()];
    assert!(
        errors.iter().all(|error| error.to_string().contains("over 4 GiB; lower `wire.memif.ring_slots`"))
    );
    assert!(server.try_interface().is_none());
}

#[test]
fn a_server_that_refuses_the_interface_is_quoted() {
    let server = Server::start();
    let mut settings = server.settings(2, "");
    settings.wire.inside.memif = Some(7);
    let error = keel_wire::bind(&settings).err().expect("it has attached").to_string();
    assert!(["memif 7", "no such id", "3 queues"].iter().all(|words| error.contains(words)), "{error}");
}
