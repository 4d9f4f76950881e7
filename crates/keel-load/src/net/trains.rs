//! Routes a lane's packets, and gathers them into trains.

use std::net::SocketAddrV4;

use keel_io::{MAX_TRAIN_BYTES, MAX_TRAIN_SEGMENTS, Socket};
use keel_packet::ethernet;

use super::bundles::Bundles;
use super::routes::Table;
use super::{FRAMING, Setup, framing};
use crate::frame::{self, Packet};
use crate::{Side, Wire};

/// Small frames are all padded to the longest of them, so that they can share a train.
const SMALL: usize = FRAMING + frame::SYN_LEN as usize;

struct Train {
    stride: usize,
    bytes: Vec<u8>,
    len: usize,
}

/// The trains from one socket to one node, one for each size of frame. The small frames' is the last.
struct Track {
    socket: usize,
    to: SocketAddrV4,
    trains: Vec<Train>,
}

pub(super) struct Trains {
    setup: Setup,
    sockets: Vec<Socket>,
    tracks: Vec<Track>,
    /// By side: each next hop's node, and the headers that lead to it.
    hops: [Vec<(usize, [u8; FRAMING])>; 2],
    /// By side: the place in `hops` of the node that this part is beside, if it is there.
    beside: [Option<usize>; 2],
    /// By side and shard: the owner's place in `hops`, if it is there.
    owners: [Vec<Option<usize>>; 2],
    pub unsent: u64,
    /// For a part that is beside one node: the way to all the others.
    pub bundles: Option<Bundles>,
}

impl Trains {
    pub fn new(setup: &Setup, sockets: Vec<Socket>, bundles: Option<Bundles>) -> Self {
        let track = |to, socket| Track { socket, to, trains: vec![Train::new(SMALL)] };
        let tracks = setup
            .nodes
            .iter()
            .flat_map(|&to| (0..sockets.len()).map(move |socket| track(to, socket)))
            .collect();
        Self {
            setup: setup.clone(),
            sockets,
            tracks,
            hops: Default::default(),
            beside: Default::default(),
            owners: Default::default(),
            unsent: 0,
            bundles,
        }
    }

    pub fn set_routes(&mut self, table: &Table) {
        for (side, hops) in table.hops.iter().enumerate() {
            let network = &self.setup.networks[side];
            self.hops[side] =
                hops.iter().map(|hop| (hop.node, framing(network, hop.mac, ethernet::IPV4))).collect();
            self.beside[side] = hops.iter().position(|hop| hop.node == self.setup.part.0);
            self.owners[side] = table
                .owners
                .iter()
                .map(|&owner| hops.iter().position(|hop| Some(hop.node) == owner))
                .collect();
        }
    }

    pub fn flush(&mut self) {
        self.tracks.iter_mut().for_each(|track| self.unsent += track.flush(&self.sockets));
    }

    #[inline]
    fn owner(&self, side: Side, packet: &Packet) -> Option<usize> {
        let address = if side == Side::Inside { packet.source.0 } else { packet.destination.0 };
        *self.owners[side as usize].get(self.setup.direct.as_ref()?(side, address.into())?)?
    }

    /// Passes a packet from another machine's part to the node on this one. If that node is down, the packet is lost.
    pub fn deliver(&mut self, side: Side, packet: &Packet, write: impl FnOnce(&mut [u8])) {
        if let Some(hop) = self.beside[side as usize] {
            self.add(side, hop, flow_hash(packet), packet.len, write);
        }
    }

    #[inline(always)]
    fn add(&mut self, side: Side, hop: usize, hash: u64, len: u16, write: impl FnOnce(&mut [u8])) {
        let (node, headers) = &self.hops[side as usize][hop];
        let track = &mut self.tracks[node * self.sockets.len() + pick(hash >> 32, self.sockets.len())];

        let len = FRAMING + usize::from(len);
        let stride = len.max(SMALL);
        let at = track.trains.iter().rposition(|train| train.stride == stride).unwrap_or_else(|| {
            track.trains.insert(0, Train::new(stride));
            0
        });
        let train = &mut track.trains[at];
        let datagram = &mut train.bytes[train.len..train.len + stride];
        if stride == SMALL {
            datagram[SMALL - 8..].fill(0);
        }
        datagram[..FRAMING].copy_from_slice(headers);
        write(&mut datagram[FRAMING..len]);
        train.len += stride;
        if train.len == train.bytes.len() {
            self.unsent += track.flush(&self.sockets);
        }
    }
}

impl Wire for Trains {
    #[inline]
    fn send(&mut self, side: Side, packet: &Packet, write: impl FnOnce(&mut [u8])) {
        let (hash, hops) = (flow_hash(packet), &self.hops[side as usize]);
        let hop = self.owner(side, packet).unwrap_or(pick(hash >> 48, hops.len()));
        // With no next hop the packet is lost, and rightly counted against the middlebox.
        let Some(&(node, _)) = hops.get(hop) else { return };
        match &mut self.bundles {
            Some(bundles) if node != bundles.here => bundles.add_packet(node, side, packet.len, write),
            _ => self.add(side, hop, hash, packet.len, write),
        }
    }
}

#[inline]
fn flow_hash(packet: &Packet) -> u64 {
    let end = |(address, port): frame::End| u64::from(address) << 16 | u64::from(port);
    let hash = end(packet.source).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ end(packet.destination);
    (hash ^ hash >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// Goes by the low 16 bits of `hash`.
#[inline]
fn pick(hash: u64, choices: usize) -> usize {
    ((hash & 0xffff) as usize * choices) >> 16
}

impl Train {
    fn new(stride: usize) -> Self {
        Self { stride, bytes: vec![0; stride * MAX_TRAIN_SEGMENTS.min(MAX_TRAIN_BYTES / stride)], len: 0 }
    }
}

impl Track {
    /// Large frames go first: within one flow, a FIN may follow data here, but data never follows a small packet
    /// before that has been delivered. Returns how many could not be sent.
    fn flush(&mut self, sockets: &[Socket]) -> u64 {
        let mut unsent = 0;
        for train in self.trains.iter_mut().filter(|train| train.len > 0) {
            let bytes = &train.bytes[..std::mem::take(&mut train.len)];
            if sockets[self.socket].send(self.to, bytes, train.stride).is_err() {
                unsent += (bytes.len() / train.stride) as u64;
            }
        }
        unsent
    }
}
