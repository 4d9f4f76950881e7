//! Wraps released packets and sends them to the routers, in trains.

use std::net::SocketAddrV4;

use ipnet::Ipv4Net;
use keel_io::{Outbox, Socket};
use keel_packet::{ethernet, ipv4};
use keel_state::{Released, Side, Tally, Time};

use super::{FRAMING, NextHop, framing};
use crate::Counter;
use crate::config::{Router, Wire};

/// The frames that wait to go to one router.
struct Train {
    tunnel: SocketAddrV4,
    framing: [u8; FRAMING],
    outbox: Outbox,
    /// Of its oldest packet.
    stale_at: Time,
}

/// A worker's way out. It takes nothing but [`Released`] packets.
pub struct Egress {
    wire: Wire,
    socket: Socket,
    /// By the router's number.
    trains: Vec<Train>,
    /// For each side: the prefixes, longest first, each with the routers that share its flows.
    routes: [Vec<(Ipv4Net, Vec<usize>)>; 2],
    tally: Tally<Counter>,
}

impl Egress {
    /// It drops everything until it is given next hops.
    pub fn new(wire: &Wire, socket: Socket) -> Self {
        let train = |(_, _, router): (_, _, &Router)| Train {
            tunnel: router.tunnel,
            framing: [0; FRAMING],
            outbox: Outbox::default(),
            stale_at: Time::default(),
        };
        let trains = wire.routers().map(train).collect();
        Self { wire: wire.clone(), socket, trains, routes: Default::default(), tally: Tally::default() }
    }

    /// Takes what is known of each router, by its number.
    pub fn set_next_hops(&mut self, next_hops: &[NextHop]) {
        let mut candidates = Vec::new();
        for (number, ((side, network, router), hop)) in self.wire.routers().zip(next_hops).enumerate() {
            let Some(mac) = hop.mac else { continue };
            self.trains[number].framing = framing(network, mac, ethernet::IPV4);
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
        let Some(router) = self.route(packet.side(), packet.bytes()) else {
            return self.tally.count(Counter::DropNoRoute);
        };
        let train = &mut self.trains[router];
        if !train.outbox.can_take(FRAMING + packet.bytes().len()) {
            train.send(&self.socket, &mut self.tally);
        }
        train.push(packet);
    }

    /// Sends all that is queued.
    pub fn flush(&mut self) {
        self.trains.iter_mut().for_each(|train| train.send(&self.socket, &mut self.tally));
    }

    /// What it has counted.
    pub fn tally(&self) -> &Tally<Counter> {
        &self.tally
    }

    #[inline]
    fn route(&self, side: Side, packet: &[u8]) -> Option<usize> {
        let destination = ipv4::destination(packet)?;
        let (_, routers) =
            self.routes[side as usize].iter().find(|(prefix, _)| prefix.contains(&destination))?;
        if let [only] = routers[..] {
            return Some(only);
        }
        let hash = (u32::from(destination) ^ u32::from(ipv4::source(packet)?)).wrapping_mul(0x9e37_79b1);
        Some(routers[(hash as usize * routers.len()) >> 32])
    }
}

impl Train {
    #[inline]
    fn push(&mut self, packet: &Released<'_>) {
        let first = self.outbox.frames() == 0;
        self.stale_at = if first { packet.stale_at() } else { self.stale_at.min(packet.stale_at()) };
        self.outbox.push(&self.framing, packet.bytes());
    }

    fn send(&mut self, socket: &Socket, tally: &mut Tally<Counter>) {
        let frames = self.outbox.frames();
        if frames == 0 {
            return;
        }
        let outcome = if crate::now() > self.stale_at {
            self.outbox.clear();
            Counter::DropStaleAtWire
        } else if self.outbox.send(socket, self.tunnel).is_err() {
            Counter::DropSendFailed
        } else {
            Counter::PacketsOut
        };
        tally.add(outcome, frames);
    }
}
