//! How a run is made [old](crate::old), and how its clocks leap.

use keel_state::{Cause, Entry, Epoch, Member, NodeId, Seq};
use rand::prelude::*;

use crate::old::{Boundaries, LEAP_AT};
use crate::parts::core::either;
use crate::rig::Rig;
use crate::world::World;
use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND, Situation, Verdict};

/// Where a shard's time, which is 32 bits of milliseconds, wraps.
const SHARD_TIME_WRAPS: Nanos = MILLISECOND << 32;

/// A shard's clock takes no more than two weeks of any one leap. So a longer time passes in several, between which every worker has a turn.
pub const LONGEST_LEAP: Nanos = 13 * 24 * 3600 * SECOND;
const BETWEEN_LEAPS: Nanos = 25 * MILLISECOND;

impl World {
    /// Makes the run an old one. No node may have started.
    pub fn backdate(&mut self) {
        let old = Boundaries::draw(&mut self.random);
        self.setup.old = Some(old);
        self.setup.engine.first_batch = Seq(old.batch - self.spread(8, 512));
        self.nodes.iter_mut().for_each(|node| node.starts = old.incarnation - 2);
        for entry in &mut self.etcd.contents.entries {
            let epoch = Epoch(old.epoch - self.random.random_range(2..8));
            let holder = |node| Member { node: NodeId(node), incarnation: old.incarnation - 2 };
            let (owner, backups, past) = (holder(0), vec![holder(1)], Vec::new());
            *entry = Some(Entry {
                epoch,
                owner,
                backups,
                past,
                cause: Cause::Move,
                losses: 0,
                opens_at_ms: 0,
                rest_s: 0,
                sizing: None,
                worker: None,
                home: None,
                awaits_kept: false,
                may_enlist: false,
                keeps_unlisted: false,
                policy: 0,
            });
        }
        if let Rig::Plain(plain) = &mut self.rig {
            plain.judge.head_start = old.head_start();
        }
    }

    /// Runs an old cluster until its shards exist, and then leaps to a moment before its clocks' boundaries.
    pub fn grow_old(&mut self, old: Boundaries) -> Verdict {
        let faults = SECOND..self.faults.until;
        let leap = old.shard_age - self.random.random_range(faults.clone());
        for node in &mut self.nodes {
            let unit =
                [1, MICROSECOND, MILLISECOND, SECOND].choose(&mut self.random).expect("there are four");
            let boundary = (leap + 1000 * SECOND).next_multiple_of(unit << self.random.random_range(31..=32));
            node.offset = boundary - leap - self.random.random_range(faults.clone());
        }
        self.run_for(LEAP_AT - leap / LONGEST_LEAP * BETWEEN_LEAPS)?;
        for _ in 0..leap / LONGEST_LEAP {
            self.leap(LONGEST_LEAP);
            self.run_for(BETWEEN_LEAPS)?;
        }
        self.leap(leap % LONGEST_LEAP);
        self.timeline.set_calendar(old.calendar_ms - self.random.random_range(faults) / MILLISECOND);
        Ok(())
    }

    /// Moves every node's clock ahead at once.
    pub fn leap(&mut self, by: Nanos) {
        self.note(format!("every clock leaps {} s", by / SECOND));
        self.nodes.iter_mut().for_each(|node| node.offset += by);
        self.timeline.note_leap(by);
    }

    /// Counts the boundaries that the cluster has really crossed.
    pub fn count_crossings(&mut self, old: Boundaries) {
        let mut crossed = Vec::new();
        for (shard, entry) in self.setup.shards().zip(self.etcd.contents.entries.iter().flatten()) {
            let Some(owner) = self.process(entry.owner) else { continue };
            let now = self.nodes[owner.member.node.index()].clock(self.now);
            // One that has lost its state again is young.
            let has_wrapped = (old.shard_age, entry.losses) == (SHARD_TIME_WRAPS, 1)
                && either!(&owner.worker_of(shard).core, it => it.engine.owned_time(now, shard))
                    .is_some_and(|time| time.0 < 2000);
            crossed.extend([
                (Situation::ShardTimeWrapped, has_wrapped),
                (Situation::EpochCrossedBoundary, entry.epoch.0 >= old.epoch),
                (
                    Situation::BatchCrossedBoundary,
                    owner.progress(shard).is_some_and(|it| it.end.seq.0 >= old.batch),
                ),
                (Situation::NodeClockCrossedBoundary, now.as_nanos() % (MILLISECOND << 31) < 2 * SECOND),
            ]);
        }
        for node in self.etcd.contents.registrations.iter().flatten() {
            crossed.extend([
                (Situation::IncarnationCrossedBoundary, node.member.incarnation >= old.incarnation),
                (Situation::RevisionCrossedBoundary, node.revision >= old.revision),
            ]);
        }
        let calendar_crossed = self.timeline.calendar_ms(self.now) >= old.calendar_ms;
        crossed.push((Situation::CalendarCrossedBoundary, calendar_crossed));
        crossed
            .into_iter()
            .for_each(|(situation, is_reached)| self.coverage.add(situation, is_reached.into()));
    }
}
