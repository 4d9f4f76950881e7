//! Wraps released packets and sends them to the routers, in trains.

use std::net::SocketAddrV4;

use ipnet::Ipv4Net;
use keel_io::{MAX_TRAIN_BYTES, MAX_TRAIN_SEGMENTS, Socket};
use keel_packet::{ethernet, ipv4};
use keel_state::{Released, Side, Tally, Time};

use super::{FRAMING, NextHop, framing};
use crate::Counter;
use crate::config::Wire;

/// A train's frames are all one size, which Ethernet's padding can make up. This much is cheaper than a send.
const MAX_PADDING: usize = 128;

/// The frames that wait to go to one router.
struct Train {
    tunnel: SocketAddrV4,
    framing: [u8; FRAMING],
    bytes: Vec<u8>,
    frames: usize,
    stride: usize,
    shortest: usize,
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
        let train = |(_, _, router): (_, _, &crate::config::Router)| Train {
            tunnel: router.tunnel,
            framing: [0; FRAMING],
            bytes: Vec::with_capacity(MAX_TRAIN_BYTES),
            frames: 0,
            stride: 0,
            shortest: 0,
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
        if !train.can_take(FRAMING + packet.bytes().len()) {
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
    fn can_take(&self, len: usize) -> bool {
        let stride = self.stride.max(len);
        self.frames < MAX_TRAIN_SEGMENTS
            && stride - self.shortest.min(len) <= MAX_PADDING
            && stride * (self.frames + 1) <= MAX_TRAIN_BYTES
    }

    #[inline]
    fn push(&mut self, packet: &Released<'_>) {
        let len = FRAMING + packet.bytes().len();
        if self.frames == 0 {
            (self.stride, self.shortest, self.stale_at) = (len, len, packet.stale_at());
        } else if len > self.stride {
            self.widen(len);
        }
        self.shortest = self.shortest.min(len);
        self.stale_at = self.stale_at.min(packet.stale_at());
        // The frame before is padded only now, since the last of a train need not be.
        self.bytes.resize(self.frames * self.stride, 0);
        self.bytes.extend_from_slice(&self.framing);
        self.bytes.extend_from_slice(packet.bytes());
        self.frames += 1;
    }

    /// Moves the frames apart. The gaps are zeroed, or they would show one subscriber another's bytes.
    fn widen(&mut self, stride: usize) {
        self.bytes.resize(self.frames * stride, 0);
        for frame in (0..self.frames).rev() {
            self.bytes.copy_within(frame * self.stride..(frame + 1) * self.stride, frame * stride);
            self.bytes[frame * stride + self.stride..(frame + 1) * stride].fill(0);
        }
        self.stride = stride;
    }

    fn send(&mut self, socket: &Socket, tally: &mut Tally<Counter>) {
        if self.frames == 0 {
            return;
        }
        let outcome = if crate::now() > self.stale_at {
            Counter::DropStaleAtWire
        } else if socket.send(self.tunnel, &self.bytes, self.stride).is_err() {
            Counter::DropSendFailed
        } else {
            Counter::PacketsOut
        };
        tally.add(outcome, std::mem::take(&mut self.frames));
        self.bytes.clear();
    }
}
