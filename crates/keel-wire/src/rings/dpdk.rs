//! DPDK's queues as rings.

use keel_dpdk::{Receiver, Sender};
use keel_memory::{Buffer, Cache, Pool};
use keel_state::Time;

use super::deadlines::Deadlines;
use super::{Queues, READ, RxQueue, TxQueue};

/// A port's queues.
pub(crate) fn queues(queues: Vec<(Receiver, Sender)>) -> Queues {
    let both = |(receiver, sender)| -> (Box<dyn RxQueue>, Box<dyn TxQueue>) {
        (
            Box::new(DpdkRx { receiver, backlog: 0 }),
            Box::new(DpdkTx { sender, deadlines: Deadlines::default() }),
        )
    };
    queues.into_iter().map(both).collect()
}

struct DpdkRx {
    receiver: Receiver,
    /// The frames that have been read since the ring was last empty, or was reported as full.
    backlog: usize,
}

impl RxQueue for DpdkRx {
    fn pool(&self) -> &'static Pool {
        self.receiver.pool()
    }

    /// Frames are dated by how many reads empty a full ring, and each may fall a little short.
    fn slots(&self) -> usize {
        self.receiver.slots() * READ / (READ - Receiver::STEP)
    }

    /// Few drivers can say how many frames wait. So a ring counts as full once nearly all that it holds has come without a gap.
    fn receive(&mut self, cache: &mut Cache, into: &mut Vec<Buffer>, most: usize) -> usize {
        let taken = self.receiver.receive(cache, into, most);
        if taken + Receiver::STEP <= most {
            self.backlog = 0;
            return taken;
        }
        self.backlog += taken;
        if self.backlog + READ < self.receiver.slots() {
            return most;
        }
        self.backlog = 0;
        self.slots()
    }
}

struct DpdkTx {
    sender: Sender,
    deadlines: Deadlines,
}

impl TxQueue for DpdkTx {
    fn pool(&self) -> &'static Pool {
        self.sender.pool()
    }

    fn transmit(&mut self, cache: &mut Cache, burst: &mut Vec<Buffer>, stale_at: Time) -> usize {
        let sent = self.sender.send(cache, burst);
        self.deadlines.add(sent, stale_at, self.sender.in_flight());
        sent
    }

    /// A card whose link is down would otherwise send them when that returns, however late.
    fn expire(&mut self, cache: &mut Cache) -> usize {
        self.sender.tend(cache);
        let mut spoiled = 0;
        while let Some((frames, later)) = self.deadlines.take_stale() {
            let unsent = self.sender.in_flight().saturating_sub(later);
            self.sender.spoil_oldest(unsent);
            spoiled += unsent.min(frames);
        }
        spoiled
    }
}
