//! Messages that are too long for a datagram.

use std::net::SocketAddrV4;

use keel_state::{Channel, Output, ShardId};
use keel_worker::Io;

use super::rig::{End, Node, expect_input, pair};

/// Sends messages of these lengths, each made of its own number from 1. Returns their datagrams, taken from the network.
fn datagrams([node, peer]: &mut [Node; 2], lengths: &[usize]) -> Vec<Vec<u8>> {
    let mut datagrams = Vec::new();
    for (number, &len) in (1..).zip(lengths) {
        peer.workers[0].io.send(node.member, ShardId(0), Channel::HandOff, &[number], &vec![number; len - 1]);
    }
    peer.workers[0].io.flush_messages();
    let (socket, mut inbox) = (node.workers[0].io.link.socket().unwrap(), keel_io::Inbox::default());
    while datagrams.len() < peer.workers[0].io.datagrams_sent(node.member, 0) as usize {
        expect_input(socket);
        socket.receive(&mut inbox);
        datagrams.extend(inbox.trains().flat_map(|train| train.datagrams).map(|datagram| datagram.to_vec()));
    }
    datagrams
}

/// Puts datagrams back one at a time, and returns the number and the length of each message that is read.
fn deliver<'a>(node: &mut Node, datagrams: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<(u8, usize)> {
    let address = SocketAddrV4::new(node.config.node.address, node.config.node.port + 1);
    let (End { io, inbox }, mut messages) = (&mut node.workers[0], Vec::new());
    for datagram in datagrams {
        node.router.send_to(datagram, address).unwrap();
        expect_input(&io.link);
        let read = io.read_peers(inbox);
        assert_eq!(read.items.len(), 1, "each datagram counts on its path");
        let runs = read.items[0].payload.chunk_by(|one, next| one == next);
        messages.extend(runs.take_while(|run| run[0] != 0).map(|run| (run[0], run.len())));
    }
    messages
}

#[test]
fn no_datagram_exceeds_the_mtu_and_every_message_arrives_whole_and_in_order() {
    let mut nodes = pair(1);
    let lengths: Vec<_> = (1400..1510).chain([40, 1441, 40, 40, 65_000, 2860, 2861, 1440, 9000, 1]).collect();
    let datagrams = datagrams(&mut nodes, &lengths);
    assert_eq!(datagrams.iter().map(Vec::len).max(), Some(1500 - 28));
    assert_eq!(deliver(&mut nodes[0], &datagrams), (1..).zip(lengths).collect::<Vec<_>>());
}

#[test]
fn a_run_of_long_messages_wastes_no_room() {
    assert_eq!(datagrams(&mut pair(1), &[1454; 100]).len(), 102);
}

#[test]
fn pieces_of_different_messages_are_never_joined() {
    // The second datagram ends the first message and begins the third, and the next ends that one.
    for (order, expected) in [
        (&[0, 2, 3][..], &[(4, 1500)][..]),
        (&[1, 2, 3], &[(2, 40), (3, 1500), (4, 1500)]),
        (&[0, 3, 1], &[(1, 1500), (2, 40)]),
    ] {
        let mut nodes = pair(1);
        let datagrams = datagrams(&mut nodes, &[1500, 40, 1500, 1500]);
        assert_eq!(deliver(&mut nodes[0], order.iter().map(|&at| &datagrams[at])), expected, "{order:?}");
    }
}

#[test]
fn every_message_arrives_whole_in_whatever_order_its_datagrams_do() {
    let lengths = [1500, 40, 1500, 1500, 9000, 1500, 40, 2861, 1500];
    for (at_once, step) in [(2, 1), (5, 2), (17, 5), (17, 16)] {
        let mut nodes = pair(1);
        let datagrams = datagrams(&mut nodes, &lengths);
        let mut order = Vec::from_iter(0..datagrams.len());
        order.sort_by_key(|at| (at / at_once, (at + 1) * step % at_once));
        let mut messages = deliver(&mut nodes[0], order.iter().map(|&at| &datagrams[at]));
        messages.sort_unstable();
        assert_eq!(messages, Vec::from_iter((1..).zip(lengths)), "{order:?}");
    }
}
