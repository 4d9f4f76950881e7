//! Descriptor rings: bursts of owned [`Buffer`]s on queues.
//!
//! A driver gives an [`RxQueue`] and a [`TxQueue`] for each of an interface's queues, and knows nothing of what the frames
//! mean. All else is here once for every driver: [`Receivers`] dates input and sleeps, and [`Senders`] gathers bursts and
//! drops those that have gone stale. A driver is called once for each burst, never for each frame.

pub(crate) mod bonds;
mod control_queues;
mod deadlines;
pub(crate) mod dpdk;
mod gauge;
pub(crate) mod memif;
mod meter;
mod receivers;
mod senders;
pub(crate) mod vlans;
pub(crate) mod xdp;

use keel_memory::{Buffer, Cache, Pool};
use keel_state::Time;

pub(crate) use self::control_queues::ControlQueues;
pub use self::gauge::free_buffers;
pub(crate) use self::meter::Meters;
pub use self::receivers::Receivers;
pub(crate) use self::receivers::{READ, Waker};
pub(crate) use self::senders::BURST;
pub use self::senders::Senders;

/// An interface's queues, by their number.
pub(crate) type Queues = Vec<(Box<dyn RxQueue>, Box<dyn TxQueue>)>;

/// A ring that a card, or what stands for one, fills. When it is full, new frames are lost.
pub(crate) trait RxQueue: Send {
    /// Where its buffers come from.
    fn pool(&self) -> &'static Pool;

    /// How many frames it holds.
    fn slots(&self) -> usize;

    /// Appends up to `most` frames to `into`, and gives the ring new buffers. Returns how many frames it had held,
    /// or just `most` if it knows only that there may be more.
    fn receive(&mut self, cache: &mut Cache, into: &mut Vec<Buffer>, most: usize) -> usize;

    /// Starts or stops ringing its [`Waker::Bell`] for each burst. Returns whether frames are waiting, which will not ring it.
    fn set_interrupts(&mut self, _are_wanted: bool) -> bool {
        false
    }

    /// A count of the frames that found it full, if the driver has one.
    fn drop_counter(&self) -> std::io::Result<Option<keel_io::DropCounter>> {
        Ok(None)
    }
}

/// A ring that a card empties.
pub(crate) trait TxQueue: Send {
    /// Where the buffers that it sends must come from.
    fn pool(&self) -> &'static Pool;

    /// Takes from the front of `burst` as many frames as it can deal with at one moment, and at least one. Returns how
    /// many of those it sent. The others are lost.
    fn transmit(&mut self, cache: &mut Cache, burst: &mut Vec<Buffer>, stale_at: Time) -> usize;

    /// The same for the whole burst. Rule 10: what is left of it after `stale_at` is lost.
    fn transmit_all(&mut self, cache: &mut Cache, burst: &mut Vec<Buffer>, stale_at: Time) -> usize {
        let mut sent = 0;
        while !burst.is_empty() && stale_at >= crate::now() {
            sent += self.transmit(cache, burst, stale_at);
        }
        burst.drain(..).for_each(|frame| cache.free(frame));
        sent
    }

    /// Spoils, if it can, the frames that have gone stale while the card left them in the ring. Returns how many.
    fn expire(&mut self, _cache: &mut Cache) -> usize {
        0
    }
}
