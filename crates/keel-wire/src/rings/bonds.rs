//! The queues of a bond's members, for a bond that the kernel runs. AF_XDP works only on the members, beneath the bond.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use keel_memory::{Buffer, Cache, Pool};
use keel_state::Time;

use super::{RxQueue, TxQueue, vlans};
use crate::egress::hash_of_addresses;

/// What the bond now uses one member for.
#[derive(Default)]
pub(crate) struct Role {
    sends: AtomicBool,
    receives: AtomicBool,
}

impl Role {
    pub fn set(&self, sends: bool, receives: bool) {
        self.sends.store(sends, Relaxed);
        self.receives.store(receives, Relaxed);
    }

    #[inline]
    pub fn sends(&self) -> bool {
        self.sends.load(Relaxed)
    }
}

/// A switch floods frames to a backup member too. They are dropped, or each would be forwarded twice.
pub(crate) struct MemberRx(pub Box<dyn RxQueue>, pub Arc<Role>);

impl RxQueue for MemberRx {
    fn pool(&self) -> &'static Pool {
        self.0.pool()
    }

    fn slots(&self) -> usize {
        self.0.slots()
    }

    fn receive(&mut self, cache: &mut Cache, into: &mut Vec<Buffer>, most: usize) -> usize {
        let (before, waiting) = (into.len(), self.0.receive(cache, into, most));
        if !self.1.receives.load(Relaxed) {
            into.drain(before..).for_each(|frame| cache.free(frame));
        }
        waiting
    }

    fn drop_counter(&self) -> std::io::Result<Option<keel_io::DropCounter>> {
        self.0.drop_counter()
    }
}

/// Spreads flows over the members that send, by their addresses. So a packet's fragments stay together.
pub(crate) struct BondTx {
    members: Vec<(Box<dyn TxQueue>, Arc<Role>)>,
    /// The members that the last burst went by.
    in_use: Vec<usize>,
    /// Each member's part of a burst.
    parts: Vec<Vec<Buffer>>,
}

impl BondTx {
    /// The queues must have the same pool.
    pub fn new(members: Vec<(Box<dyn TxQueue>, Arc<Role>)>) -> Self {
        Self { parts: members.iter().map(|_| Vec::new()).collect(), in_use: Vec::new(), members }
    }
}

impl TxQueue for BondTx {
    fn pool(&self) -> &'static Pool {
        self.members[0].0.pool()
    }

    fn transmit(&mut self, cache: &mut Cache, burst: &mut Vec<Buffer>, stale_at: Time) -> usize {
        let Self { members, in_use, parts } = self;
        in_use.clear();
        in_use.extend((0..members.len()).filter(|&member| members[member].1.sends()));
        for frame in burst.drain(..) {
            // Routers are chosen with another factor, so that each router's flows use every member.
            let hash = hash_of_addresses(vlans::packet_in(&frame)).unwrap_or(0).wrapping_mul(0x9e37_79b1);
            match in_use.get((hash as usize * in_use.len()) >> 32) {
                Some(&member) => parts[member].push(frame),
                None => cache.free(frame),
            }
        }
        members
            .iter_mut()
            .zip(parts)
            .map(|((queue, _), part)| queue.transmit_all(cache, part, stale_at))
            .sum()
    }

    /// Of every member: it is the one that has just lost its link that has stale frames.
    fn expire(&mut self, cache: &mut Cache) -> usize {
        self.members.iter_mut().map(|(queue, _)| queue.expire(cache)).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    /// A cable from a queue back to itself, which takes one frame at a time.
    #[derive(Clone)]
    struct Loop(&'static Pool, Arc<Mutex<Vec<Buffer>>>);

    impl TxQueue for Loop {
        fn pool(&self) -> &'static Pool {
            self.0
        }

        fn transmit(&mut self, _: &mut Cache, burst: &mut Vec<Buffer>, _: Time) -> usize {
            self.1.lock().unwrap().push(burst.remove(0));
            1
        }

        fn expire(&mut self, _: &mut Cache) -> usize {
            1
        }
    }

    impl RxQueue for Loop {
        fn pool(&self) -> &'static Pool {
            self.0
        }

        fn slots(&self) -> usize {
            256
        }

        fn receive(&mut self, _: &mut Cache, into: &mut Vec<Buffer>, _: usize) -> usize {
            into.append(&mut self.1.lock().unwrap());
            0
        }
    }

    /// Sends two packets of each of 64 subscribers through a bond in a VLAN. Returns whose come back by each member.
    fn carried(roles: [(bool, bool); 2], vlan: Option<u16>, stale_at: Time) -> [Vec<u8>; 2] {
        let pool = Pool::of_pages(1024).unwrap();
        let members = roles.map(|(sends, receives)| {
            let role = Arc::new(Role::default());
            role.set(sends, receives);
            (Loop(pool, Arc::default()), role)
        });
        let senders = members.clone().map(|(queue, role)| (Box::new(queue) as Box<dyn TxQueue>, role));
        let mut cache = Cache::new(pool);
        let mut burst = Vec::from_iter((0..128).map(|number| {
            let mut frame = cache.allocate().unwrap();
            frame.append(&[0; 60]).unwrap();
            (frame[12], frame[14], frame[19], frame[33]) = (8, 0x45, number, number / 2);
            frame
        }));
        let mut bond = vlans::split_sender(Box::new(BondTx::new(senders.into())), &[vlan], 0).remove(0);
        bond.transmit(&mut cache, &mut burst, stale_at);
        assert!(burst.is_empty());
        members.map(|(queue, role)| {
            let mut frames = Vec::new();
            MemberRx(Box::new(queue), role).receive(&mut cache, &mut frames, 128);
            frames.iter().map(|frame| vlans::packet_in(frame)[19]).collect()
        })
    }

    #[test]
    fn each_flow_keeps_to_one_of_the_members_that_send() {
        for vlan in [None, Some(100)] {
            let [first, second] = carried([(true, true); 2], vlan, Time::NEVER);
            assert_eq!(first.len() + second.len(), 128);
            assert!(first.len().min(second.len()) >= 48 && first.iter().all(|flow| !second.contains(flow)));
        }
        let counts = |roles| carried(roles, Some(100), Time::NEVER).map(|flows| flows.len());
        assert_eq!(counts([(false, true), (true, true)]), [0, 128]);
        assert_eq!(counts([(false, true); 2]), [0, 0]);
    }

    #[test]
    fn what_comes_by_a_backup_is_dropped() {
        let [backup, active] = carried([(true, false), (true, true)], None, Time::NEVER);
        assert!(backup.is_empty() && !active.is_empty());
    }

    #[test]
    fn stale_frames_are_spoilt_in_members_that_no_longer_send() {
        let pool = Pool::of_pages(1024).unwrap();
        let idle = || (Box::new(Loop(pool, Arc::default())) as Box<dyn TxQueue>, Arc::default());
        assert_eq!(BondTx::new(vec![idle(), idle()]).expire(&mut Cache::new(pool)), 2);
    }

    #[test]
    fn a_burst_that_has_gone_stale_leaves_by_no_member() {
        assert_eq!(carried([(true, true); 2], None, Time::default()).map(|flows| flows.len()), [0, 0]);
    }
}
