//! How the flows speak in each round, and what strikes meanwhile.

use keel_state::{ShardId, Side};
use rand::prelude::*;

use super::hosts::Hosts;
use super::{Bulk, LARGE_SHARD};
use crate::leaps::LONGEST_LEAP;
use crate::parts::node::Process;
use crate::setup::Dimensions;
use crate::traffic::TRIES;
use crate::world::{Event, World};
use crate::{MILLISECOND, Nanos, Promise, SECOND, Verdict, broken};

/// Packets in a millisecond, which is half what the log's window allows on the slowest network.
const PACE: usize = 100;
/// Packets that a router sends to one worker at a time.
const BURST: usize = 80;

impl World {
    pub fn run_bulk(&mut self) -> Verdict {
        let Dimensions { flows, rounds, .. } = self.setup.bulk.expect("the run has this traffic");
        let leap = self.setup.timeouts.udp / 10 * 6;
        self.faults.until = 0;
        self.network.make_steady();
        if self.random.random() {
            self.backdate();
        }
        (0..self.nodes.len()).for_each(|node| self.start(node));
        self.wait_until_whole()?;
        // The shards' time wraps somewhere among the deadlines.
        let wrap = (MILLISECOND << 32) - self.random.random_range(0..5 * leap);
        (0..wrap / LONGEST_LEAP).try_for_each(|_| self.leap_with_backups(LONGEST_LEAP))?;
        self.leap_with_backups(wrap % LONGEST_LEAP)?;
        // Most long runs have weeks with no fault, so that owners and backups grow old too.
        let calm = 3..3 + self.random.random_range(0..=rounds.saturating_sub(3));
        for round in 1..=rounds {
            self.bulk().begin_round();
            let speaks =
                |&flow: &usize| round == 1 || Hosts::never_idles(flow) || self.random.random_ratio(1, 3);
            let mut flows: Vec<_> = (0..flows).filter(speaks).collect();
            flows.shuffle(&mut self.random);
            if calm.contains(&round) {
                self.leap_with_backups(leap)?;
                self.get_through(flows)?;
            } else if round > 2 && self.random.random_ratio(if round == calm.end { 2 } else { 1 }, 4) {
                self.play_without_owner(leap, flows)?;
            } else {
                self.leap_with_backups(leap)?;
                self.converse_through_faults(&flows, round)?;
                self.get_through(flows)?;
            }
            self.audit()?;
        }
        self.empty_tables(leap)?;
        (0..self.nodes.len()).for_each(|node| self.end(node));
        Ok(())
    }

    pub(super) fn bulk(&mut self) -> &mut Bulk {
        self.rig.bulk_mut()
    }

    /// Unless etcd has been restored from before there was one.
    pub(super) fn owner_of(&self, shard: ShardId) -> Option<&Process> {
        self.process(self.etcd.contents.entries[shard.index()].as_ref()?.owner)
    }

    /// Leaps, and waits for the batch that sets each backup's clock. A takeover before it would undo the leap.
    pub(super) fn leap_with_backups(&mut self, by: Nanos) -> Verdict {
        let progress = |world: &Self, shard: ShardId| world.owner_of(shard)?.progress(shard);
        let before: Vec<_> = self.setup.shards().map(|shard| (shard, progress(self, shard))).collect();
        self.leap(by);
        for _ in 0..2000 {
            self.run_for(MILLISECOND)?;
            if before.iter().all(|&(shard, before)| {
                progress(self, shard).map(|now| now.committed) > before.map(|before| before.end.seq)
            }) {
                return Ok(());
            }
        }
        broken(Promise::Recovery, "a shard's log does not move after a leap of the clocks".to_owned())
    }

    /// A node that fails is usually back in a moment, with a fresh copy that hides whatever its backup had got wrong.
    /// Here it is down from before the leap, so that the backup has the flows to expire, until that has been audited.
    fn play_without_owner(&mut self, leap: Nanos, flows: Vec<usize>) -> Verdict {
        let node = self.owner_of(LARGE_SHARD).expect("there has been no fault").member.node.index();
        self.note(format!("{node} crashes, and stays down"));
        self.end(node);
        // Its last batches must arrive first, or they would undo the leap.
        self.run_for(20 * MILLISECOND)?;
        self.leap(leap);
        self.run_for(200 * MILLISECOND)?;
        self.get_through(flows)?;
        self.audit_owners()?;
        self.start(node);
        self.wait_until_whole()
    }

    /// Each of the flows that has had no answer in this round tries until it has.
    fn get_through(&mut self, mut flows: Vec<usize>) -> Verdict {
        for _ in 0..=TRIES {
            flows.retain(|&flow| !self.bulk().is_answered(flow));
            self.converse_in_bulk(&flows, PACE as f64 / MILLISECOND as f64)?;
            self.run_for(if flows.is_empty() { 0 } else { 30 * MILLISECOND })?;
        }
        match flows.into_iter().find(|&flow| !self.bulk().is_answered(flow)) {
            Some(flow) => {
                broken(Promise::Recovery, format!("{} gets nothing through", self.bulk().describe(flow)))
            }
            None => Ok(()),
        }
    }

    fn converse_through_faults(&mut self, flows: &[usize], round: u32) -> Verdict {
        let lasts = SECOND.max((flows.len() / PACE) as Nanos * MILLISECOND);
        self.faults.until = self.now + lasts;
        // The first fault finds the table nearly full, or else, from the third round on, flows expiring.
        let percent = self.random.random_range(if round == 1 { 60..100 } else { 0..3 });
        let before = flows.len() * percent / 100;
        self.converse_in_bulk(&flows[..before], flows.len() as f64 / lasts as f64)?;
        // The last round's next fault may have struck it already.
        let owner = self.owner_of(LARGE_SHARD).map(|owner| owner.member.node.index());
        if let Some(owner) = owner.filter(|_| round == 2 || self.random.random()) {
            self.stop_on_purpose(owner);
        }
        self.schedule(0, Event::Fault);
        self.converse_in_bulk(&flows[before..], flows.len() as f64 / lasts as f64)?;
        self.faults.until = self.now;
        self.wait_until_whole()
    }

    /// Sends a packet of each flow, at so many a nanosecond.
    fn converse_in_bulk(&mut self, flows: &[usize], rate: f64) -> Verdict {
        for burst in flows.chunks(BURST.min((rate * 10.0 * MILLISECOND as f64).ceil() as usize)) {
            // Most go straight to the owner, as with direct steering, since hand-offs take long to simulate.
            let direct = self.owner_of(LARGE_SHARD).map(|it| (it.member, it.number_of_worker(LARGE_SHARD)));
            let hop = direct.filter(|_| self.random.random_ratio(3, 4)).or_else(|| self.next_hop());
            for &flow in burst {
                let side = if self.random.random() { Side::Inside } else { Side::Outside };
                let (from, bytes) = self.bulk().next_packet(flow, side);
                if let Some(hop) = hop {
                    self.forward(hop, from, bytes);
                }
            }
            self.run_for((burst.len() as f64 / rate) as Nanos)?;
        }
        Ok(())
    }
}
