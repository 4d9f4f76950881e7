//! The output gate: the only place where a packet becomes fit for the wire.

use std::time::Duration;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::message::{RiderPacker, Riders, Term};
use crate::output::Context;
use crate::queue::PacketQueue;
use crate::{Event, Member, Output, Seq, Side, Time};

/// A packet whose state is on two nodes. Only the gate can make one, and a wire sends nothing else.
#[derive(Debug)]
pub struct Released<'a> {
    side: Side,
    bytes: &'a [u8],
    stale_at: Time,
}

impl<'a> Released<'a> {
    /// The side it leaves by.
    pub fn side(&self) -> Side {
        self.side
    }

    /// The packet, as the network function left it.
    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// The wire must drop the packet rather than send it after this time (rule 10).
    pub fn stale_at(&self) -> Time {
        self.stale_at
    }
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Held {
    needs: u64,
    stale_at: u64,
    side: u8,
}

pub(crate) struct Gate {
    packer: RiderPacker,
    /// The serial of the newest riders received.
    received: u64,
    held: PacketQueue<Held>,
    hold: Duration,
    /// The batch that the newest packet waits for.
    needs: Seq,
}

impl Gate {
    pub fn new(bytes: usize, hold: Duration) -> Self {
        Self {
            held: PacketQueue::new(bytes),
            hold,
            needs: Seq(0),
            packer: RiderPacker::default(),
            received: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn has_room_for(&self, packet: &[u8]) -> bool {
        self.held.has_room_for(packet)
    }

    /// Whether any packet waits for a batch after `last`.
    pub fn waits_beyond(&self, last: Seq) -> bool {
        self.needs > last
    }

    /// Has `process` rewrite a copy of the packet in place, and holds it for the batch that `process` names.
    #[inline]
    pub fn hold<E>(
        &mut self,
        now: Time,
        packet: &[u8],
        process: impl FnOnce(&mut [u8]) -> Result<(Side, Seq), E>,
    ) -> Result<(), E> {
        self.held.push(packet, |copy| {
            let (side, needs) = process(copy)?;
            self.needs = needs;
            Ok(Held { needs: needs.0, stale_at: (now + self.hold).as_nanos(), side: side as u8 })
        })
    }

    /// Releases, in order, the packets whose batch every backup has applied. Time only ever drops a packet.
    pub fn release(&mut self, committed: Seq, context: &mut Context<'_, impl Output>) {
        self.held.pop_while(|held, bytes| {
            let stale_at = Time::from_nanos(held.stale_at);
            if context.now > stale_at {
                context.tally.count(Event::DropStale);
            } else if Seq(held.needs) <= committed {
                context.tally.count(Event::PacketsReleased);
                context.output.transmit(Released { side: Side::from_bit(held.side), bytes, stale_at });
            } else {
                return false;
            }
            true
        });
    }

    /// On an owner: sends on to its only backup the packets whose batch has been sent there.
    pub fn forward(&mut self, sent: Seq, to: Member, term: Term, context: &mut Context<'_, impl Output>) {
        self.held.pop_while(|held, bytes| {
            let goes = Seq(held.needs) <= sent;
            let fresh_for = Time::from_nanos(held.stale_at).since(context.now);
            if goes && self.packer.add(term, sent, fresh_for, Side::from_bit(held.side), bytes) {
                self.packer.send(bytes, to, term, context.output);
            }
            goes
        });
        self.packer.send(&[], to, term, context.output);
    }

    /// On a backup: releases riders straight from their datagram if their batch is applied, or else holds them.
    pub fn receive(&mut self, riders: Riders<'_>, applied: Seq, context: &mut Context<'_, impl Output>) {
        // Repeated, or overtaken. Nothing may leave twice, or out of order.
        if riders.serial <= self.received {
            return context.tally.add(Event::DropStale, riders.count());
        }
        self.received = riders.serial;
        let (needs, stale_at) = (riders.needs, context.now + riders.fresh_for);
        let pass = needs <= applied && self.held.is_empty();
        for (side, bytes) in riders {
            if pass {
                context.tally.count(Event::PacketsReleased);
                context.output.transmit(Released { side, bytes, stale_at });
            } else if self.held.has_room_for(bytes) {
                let held = Held { needs: needs.0, stale_at: stale_at.as_nanos(), side: side as u8 };
                let Ok(()) = self.held.push(bytes, |_| Ok::<_, std::convert::Infallible>(held));
            } else {
                context.tally.count(Event::DropGateFull);
            }
        }
    }

    /// Drops every packet, and returns how many there were.
    pub fn clear(&mut self) -> usize {
        let packets = self.held.iter().count();
        self.held.pop_while(|_, _| true);
        packets
    }
}
