//! One connection to the collector, and the events that are on their way through it.

use std::hash::Hash;
use std::io::ErrorKind;
use std::time::Instant;

use anyhow::{Result, anyhow};

use super::delivery::Deliveries;
use super::ipfix::RECORDS_IN_MESSAGE;
use super::transport::{PATIENCE, Transport};

/// Hears how the events fare, even while a write is stuck.
pub(super) trait Watcher<E> {
    /// Each batch is what one call of [`Link::send`] was given.
    fn handle_deliveries(&mut self, delivered: Vec<Vec<E>>);

    fn handle_delay(&mut self, why: anyhow::Error, deliveries: &mut Deliveries<E>);
}

pub(super) struct Link<E, W> {
    transport: Box<dyn Transport>,
    pub deliveries: Deliveries<E>,
    pub watcher: W,
}

impl<E: Copy + Eq + Hash, W: Watcher<E>> Link<E, W> {
    pub fn new(transport: Box<dyn Transport>, watcher: W) -> Self {
        Self { transport, deliveries: Deliveries::default(), watcher }
    }

    /// Writes the `messages` that carry these `entries`. With `None`, their delivery need not be proved.
    pub fn send(&mut self, messages: Vec<Vec<u8>>, entries: Option<&[E]>) -> Result<()> {
        let messages = messages.into_iter().map(|it| self.transport.wrap(it)).collect::<Result<Vec<_>>>()?;
        let mut unwritten = messages.iter().map(Vec::len).sum();
        self.deliveries.handle_write(Instant::now(), unwritten, entries);
        for mut bytes in messages.iter().map(Vec::as_slice) {
            while !bytes.is_empty() {
                match self.transport.write(bytes) {
                    Ok(written) => (bytes, unwritten) = (&bytes[written..], unwritten - written),
                    Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                    Err(error) => return Err(error.into()),
                }
                self.look(unwritten)?;
            }
        }
        Ok(())
    }

    /// Sees how far the collector has got. So many bytes of the last write are not in the socket yet.
    pub fn look(&mut self, unwritten: usize) -> Result<()> {
        let unacknowledged = unwritten + self.transport.unacknowledged()?;
        let now = Instant::now();
        self.watcher.handle_deliveries(self.deliveries.handle_progress(now, unacknowledged));
        if self.deliveries.behind_since().is_some_and(|began| now > began + PATIENCE) {
            self.watcher.handle_delay(anyhow!("it is slow, or does not answer"), &mut self.deliveries);
        }
        Ok(())
    }

    /// How many old events may be sent now. None go to a collector that lags, so that new ones do not wait behind them.
    pub fn room_for_old_events(&self) -> usize {
        match self.deliveries.oldest_unacknowledged() {
            Some(_) => 0,
            None => RECORDS_IN_MESSAGE,
        }
    }

    pub fn needs_probe(&self) -> bool {
        self.deliveries.needs_probe(Instant::now()) || self.transport.is_idle()
    }
}
