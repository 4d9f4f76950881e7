//! The way to the wire for the packets that another node has released: those that were parked here, and those of which this is the exit.

use crate::{Exit, NetworkFunction, Output, Released, Side, Tally};

/// Packets that are to come in, each from its side, in place of some that could not leave.
pub(super) type Answers = Vec<(Side, Vec<u8>)>;

pub(crate) struct WayOut<'a, F: NetworkFunction> {
    pub(super) function: &'a mut F,
    pub(super) drops: &'a mut Tally<F::Drop>,
    pub(super) answers: &'a mut Answers,
}

impl<F: NetworkFunction> WayOut<'_, F> {
    #[inline(always)]
    pub fn transmit(&mut self, packet: Released<'_>, output: &mut impl Output) {
        if self.function.fits(packet.bytes()) { output.transmit(packet) } else { self.refit(packet, output) }
    }

    #[cold]
    #[inline(never)]
    fn refit(&mut self, packet: Released<'_>, output: &mut impl Output) {
        let outcome = self.function.refit(packet.side(), packet.bytes(), &mut |exit, bytes| match exit {
            Exit::Wire(side) => output.transmit(Released::by_peer(side, bytes, packet.stale_at())),
            Exit::Loop(side) => self.answers.push((side, bytes.to_vec())),
            Exit::Report => {}
        });
        outcome.unwrap_or_else(|reason| self.drops.count(reason));
    }
}
