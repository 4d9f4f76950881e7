//! Wraps released packets and sends them to the routers, in trains.

use std::net::{Ipv4Addr, SocketAddrV4};

use ipnet::Ipv4Net;
use keel_io::{Outbox, Socket, Sorter};
use keel_packet::{ethernet, ipv4};
use keel_state::{Released, Side, Tally, Time};

use super::{FRAMING, NextHop, framing};
use crate::Counter;
use crate::config::{Router, Wire};

/// The frames that wait to go to one router.
struct Exit {
    tunnel: SocketAddrV4,
    framing: [u8; FRAMING],
    sorter: Sorter,
    /// Of its oldest packet.
    stale_at: Time,
}

/// A worker's way out. It takes nothing but [`Released`] packets.
pub struct Egress {
    wire: Wire,
    socket: Socket,
    /// By the router's number.
    exits: Vec<Exit>,
    /// For each side: the prefixes, longest first, each with the routers that share its flows.
    routes: [Vec<(Ipv4Net, Vec<usize>)>; 2],
    tally: Tally<Counter>,
}

impl Egress {
    /// It drops everything until it is given next hops.
    pub fn new(wire: &Wire, socket: Socket) -> Self {
        let exit = |(_, _, router): (_, _, &Router)| Exit {
            tunnel: router.tunnel,
            framing: [0; FRAMING],
            sorter: Sorter::default(),
            stale_at: Time::default(),
        };
        let exits = wire.routers().map(exit).collect();
        Self { wire: wire.clone(), socket, exits, routes: Default::default(), tally: Tally::default() }
    }

    /// Takes what is known of each router, by its number.
    pub fn set_next_hops(&mut self, next_hops: &[NextHop]) {
        let mut candidates = Vec::new();
        for (number, ((side, network, router), hop)) in self.wire.routers().zip(next_hops).enumerate() {
            let Some(mac) = hop.mac else { continue };
            self.exits[number].framing = framing(network, mac, ethernet::IPV4);
            // A router whose BFD is down is still a last resort: it may be this node that is out of the routes.
            candidates.extend(
                router
                    .routes
                    .iter()
                    .map(|&prefix| ((!hop.up, !prefix.prefix_len(), prefix, side as usize), number)),
            );
        }
        candidates.sort();
        self.routes = Default::default();
        for equals in candidates.chunk_by(|one, other| one.0 == other.0) {
            let (_, _, prefix, side) = equals[0].0;
            self.routes[side].push((prefix, equals.iter().map(|&(_, number)| number).collect()));
        }
    }

    /// Queues a packet. It leaves when its train is full, or at the next [`flush`](Self::flush).
    #[inline]
    pub fn transmit(&mut self, packet: &Released<'_>) {
        let routed = ipv4::source(packet.bytes()).zip(ipv4::destination(packet.bytes())).and_then(
            |(source, destination)| {
                let flow = source.to_bits() ^ destination.to_bits();
                Some((flow, self.route(packet.side(), destination, flow)?))
            },
        );
        let Some((flow, router)) = routed else { return self.tally.count(Counter::DropNoRoute) };
        let Exit { tunnel, framing, sorter, stale_at } = &mut self.exits[router];
        *stale_at = if sorter.is_empty() { packet.stale_at() } else { packet.stale_at().min(*stale_at) };
        sorter.push(flow, framing, packet.bytes(), |outbox| {
            send(outbox, &self.socket, *tunnel, *stale_at, &mut self.tally)
        });
    }

    /// Sends all that is queued.
    pub fn flush(&mut self) {
        for Exit { tunnel, sorter, stale_at, .. } in &mut self.exits {
            sorter.flush(|outbox| send(outbox, &self.socket, *tunnel, *stale_at, &mut self.tally));
        }
    }

    /// What it has counted.
    pub fn tally(&self) -> &Tally<Counter> {
        &self.tally
    }

    #[inline]
    fn route(&self, side: Side, destination: Ipv4Addr, flow: u32) -> Option<usize> {
        let (_, routers) =
            self.routes[side as usize].iter().find(|(prefix, _)| prefix.contains(&destination))?;
        Some(routers[(flow.wrapping_mul(0x85eb_ca6b) as usize * routers.len()) >> 32])
    }
}

fn send(outbox: &mut Outbox, socket: &Socket, to: SocketAddrV4, stale_at: Time, tally: &mut Tally<Counter>) {
    let frames = outbox.frames();
    let outcome = if crate::now() > stale_at {
        outbox.clear();
        Counter::DropStaleAtWire
    } else if outbox.send(socket, to).is_err() {
        Counter::DropSendFailed
    } else {
        Counter::PacketsOut
    };
    tally.add(outcome, frames);
}
