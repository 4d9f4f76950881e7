//! The lab's network cards, against a memif client that stands for a node with two workers.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_load::cards::{self, CONTROL, Card, Queues, Reader, Steering};
use keel_load::frame::{Packet, Tag};
use keel_memif::{Cache, Pool, client};
use keel_packet::ethernet;

const OWN: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 10);
const SLOTS: u16 = 64;
/// The node's number for its control thread's queue.
const LAST: usize = 2;

struct Rig {
    socket: PathBuf,
    card: Arc<Card>,
    cache: Cache,
    node: client::Connection,
}

impl Rig {
    fn new(steering: Steering) -> Self {
        let socket = std::env::temp_dir().join(format!("keel-cards-{:x}", rand::random::<u64>()));
        let card = cards::listen(&socket, &[steering]).unwrap().remove(0);
        let mut cache = Cache::new(Pool::new(1024, 128).unwrap());
        Self { node: start_node(&socket, &card, &mut cache), socket, card, cache }
    }

    fn queue_of(&mut self, frame: &[u8]) -> usize {
        self.card.deliver(frame);
        let has_it = |ring: &mut client::Receiver| ring.receive(&mut self.cache, &mut Vec::new(), 1) == Ok(1);
        self.node.receivers.iter_mut().position(has_it).expect("it was delivered")
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        std::fs::remove_file(&self.socket).unwrap();
    }
}

/// Returns once the card has put the new connection to use.
fn start_node(socket: &std::path::Path, card: &Card, cache: &mut Cache) -> client::Connection {
    let settings = client::Settings { queues: 3, receive_slots: SLOTS, ..Default::default() };
    let (mut node, began) = (client::connect(socket, &settings, cache.pool()).unwrap(), Instant::now());
    let mut receive =
        || node.receivers.iter_mut().map(|it| it.receive(cache, &mut Vec::new(), 1).unwrap()).sum::<usize>();
    while receive() == 0 {
        assert!(began.elapsed() < Duration::from_secs(60), "the card never took the connection");
        std::thread::sleep(Duration::from_millis(1));
        card.send(CONTROL, [&[0][..]]);
    }
    node
}

fn udp(from_port: u16, to: Ipv4Addr, to_port: u16) -> Vec<u8> {
    let mut bytes = [0; 46];
    let packet =
        Packet { source: (1, from_port), destination: (to.into(), to_port), len: 46, ..Packet::default() };
    packet.write(Tag::Genuine { lane: 0, ticket: 0 }, &mut bytes);
    [&ethernet::header([2; 6], [4; 6], ethernet::IPV4)[..], &bytes].concat()
}

#[test]
fn flows_are_spread_over_the_workers_and_kept_from_the_control_thread() {
    let mut rig = Rig::new(Steering::ByFlow(OWN));
    assert_eq!(rig.queue_of(&ethernet::header([2; 6], [4; 6], ethernet::ARP)), LAST);
    assert_eq!(rig.queue_of(&udp(1, OWN, 3784)), LAST);
    let queues: BTreeSet<_> =
        (0..50).map(|port| rig.queue_of(&udp(port, Ipv4Addr::LOCALHOST, 3784))).collect();
    assert_eq!(queues, [0, 1].into());
}

#[test]
fn datagrams_between_nodes_go_to_the_thread_of_their_port() {
    let mut rig = Rig::new(Steering::ByPort(7400));
    assert_eq!([7400, 7401, 7402, 7403, 53].map(|port| rig.queue_of(&udp(1, OWN, port))), [LAST, 0, 1, 0, 0]);
}

#[test]
fn what_finds_the_ring_full_is_counted_and_never_comes_later() {
    let mut rig = Rig::new(Steering::ByFlow(OWN));
    let before = rig.card.missed();
    rig.card.send(0, (0..SLOTS + 5).map(|_| &[0][..]));
    let received =
        [(); 2].map(|()| rig.node.receivers[0].receive(&mut rig.cache, &mut Vec::new(), 1000).unwrap());
    assert_eq!((received, rig.card.missed() - before), ([SLOTS.into(), 0], 5));
}

#[test]
fn each_queue_has_one_reader_which_follows_it_to_the_nodes_successor() {
    let mut rig = Rig::new(Steering::ByFlow(OWN));
    let shares =
        [Queues::Workers { share: 0, shares: 2 }, Queues::Workers { share: 1, shares: 2 }, Queues::Control];
    let mut readers = shares.map(|queues| Reader::new([rig.card.clone()], queues));
    for life in 0..2 {
        for (queue, reader) in readers.iter_mut().enumerate() {
            let (mut frame, mut read) = (rig.cache.allocate().unwrap(), Vec::new());
            frame.append(&[life, queue as u8]).unwrap();
            rig.node.senders[queue].send(&mut rig.cache, &mut vec![frame]).unwrap();
            let [(_, ring)] = reader.receivers() else { panic!("it has one ring") };
            ring.receive(8, |frame| read.extend_from_slice(frame)).unwrap();
            assert_eq!(read, [life, queue as u8]);
        }
        rig.node = start_node(&rig.socket, &rig.card, &mut rig.cache);
    }
}
