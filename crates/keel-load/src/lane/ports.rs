//! A subscriber's own ports.
//!
//! Two live flows from one inside port may rightly share an external port, and would be taken for a breach. So a
//! port is never used again while its flow lasts.

const FIRST: u16 = 1024;
/// Ports below this are used only once, which spares all but the busiest subscribers any bookkeeping.
const FIRST_REUSED: u16 = 8192;
const WORDS: usize = (1 << 16) / 64;

pub(super) struct Ports {
    next: u16,
    /// A bit for each port. Made when the first one that will be reused is taken.
    in_use: Option<Box<[u64; WORDS]>>,
}

impl Default for Ports {
    fn default() -> Self {
        Self { next: FIRST, in_use: None }
    }
}

impl Ports {
    /// The next unused port, if there is one.
    #[inline]
    pub fn take(&mut self) -> Option<u16> {
        if self.next < FIRST_REUSED {
            self.next += 1;
            return Some(self.next - 1);
        }
        let in_use = self.in_use.get_or_insert_with(|| Box::new([0; WORDS]));
        let mut in_turn = (self.next..=u16::MAX).chain(FIRST_REUSED..self.next);
        let port = in_turn.find(|&port| in_use[word(port)] & bit(port) == 0)?;
        in_use[word(port)] |= bit(port);
        self.next = port.checked_add(1).unwrap_or(FIRST_REUSED);
        Some(port)
    }

    #[inline]
    pub fn give_back(&mut self, port: u16) {
        if let Some(in_use) = &mut self.in_use {
            in_use[word(port)] &= !bit(port);
        }
    }
}

fn word(port: u16) -> usize {
    usize::from(port / 64)
}

fn bit(port: u16) -> u64 {
    1 << (port % 64)
}
