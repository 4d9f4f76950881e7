//! The way to the wire for the packets that another node has released: those that were parked here, and those of which this is the exit.

use crate::{BurstFunction, Event, Exit, Output, Released, Side, Tally};

/// Packets that are to come in, each from its side, in place of some that could not leave.
pub(super) type Answers = Vec<(Side, Vec<u8>)>;

pub(crate) struct WayOut<'a, F: BurstFunction> {
    pub(super) function: &'a mut F,
    pub(super) drops: &'a mut Tally<F::Drop>,
    pub(super) answers: &'a mut Answers,
}

impl<F: BurstFunction> WayOut<'_, F> {
    /// Whether a packet can leave as it is.
    #[inline(always)]
    pub fn fits(&self, packet: &[u8]) -> bool {
        self.function.fits(packet)
    }

    #[inline(always)]
    pub fn transmit(&mut self, packet: Released<'_>, events: &mut Tally<Event>, output: &mut impl Output) {
        match self.fits(packet.bytes()) {
            true => output.transmit(packet),
            false => self.refit(packet, events, output),
        }
    }

    #[cold]
    #[inline(never)]
    fn refit(&mut self, packet: Released<'_>, events: &mut Tally<Event>, output: &mut impl Output) {
        let mut emitted = 0;
        let outcome = self.function.refit(packet.side(), packet.bytes(), &mut |exit, bytes| {
            match exit {
                Exit::Wire(side) => output.transmit(Released::by_peer(side, bytes, packet.stale_at())),
                Exit::Loop(side) => self.answers.push((side, bytes.to_vec())),
                Exit::Report => return,
            }
            emitted += 1;
        });
        events.add(Event::Emitted, emitted);
        match outcome {
            Ok(()) if emitted > 0 => events.count(Event::PacketsReplaced),
            Ok(()) => events.count(Event::PacketsConsumed),
            Err(reason) => self.drops.count(reason),
        }
    }
}
