//! What the tables must hold once a round's faults are over, and at the end of the run.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use keel_functions::Flow;
use keel_state::{Member, ShardId, Side, Slot, Standing};

use super::hosts::Hosts;
use crate::world::World;
use crate::{MILLISECOND, Nanos, Promise, SECOND, Verdict, broken};

/// For all that is due to expire. It takes a fraction of this.
const PATIENCE: Nanos = 10 * SECOND;

impl World {
    /// The owners have every flow that must be live, and none that must have expired.
    pub(super) fn audit_owners(&mut self) -> Verdict {
        let give_up_at = self.now + PATIENCE;
        while let Some(flow) = self.overdue_flow() {
            if self.now >= give_up_at {
                return broken(Promise::Recovery, format!("{} never expires", self.bulk().describe(flow)));
            }
            self.run_for(100 * MILLISECOND)?;
        }
        self.check_live_flows()
    }

    /// And the backups have the same.
    pub(super) fn audit(&mut self) -> Verdict {
        self.audit_owners()?;
        // The log's sinks take this long to confirm an event, which changes the tables.
        self.run_for(300 * MILLISECOND)?;
        self.compare_copies()?;
        self.setup.shards().try_for_each(|shard| self.check_counts(shard))
    }

    /// Flows expire, and then their ports have rested. The log must then account for every block that was used.
    pub(super) fn empty_tables(&mut self, leap: Nanos) -> Verdict {
        let bulk = self.rig.bulk();
        let in_use = bulk.flows.iter().filter(|it| it.released_in == bulk.round).filter_map(|it| it.external);
        let (in_use, began_at) = (BTreeSet::from_iter(in_use), self.now);
        for _ in 0..3 {
            self.bulk().begin_round();
            self.leap_with_backups(leap)?;
            self.audit()?;
        }
        self.expect_whole_rests(in_use, began_at)?;
        self.wait_for_empty_tables()?;
        let bulk = self.rig.bulk();
        bulk.log.iter().try_for_each(|log| log.check(&self.timeline, &mut self.coverage))?;
        bulk.extents()
            .into_iter()
            .for_each(|(situation, is_reached)| self.coverage.add(situation, is_reached.into()));
        Ok(())
    }

    /// To a node a leap may be a jump of its clock, and so counts towards no rest (rule 9). These `ports` were in use at `used_at`.
    fn expect_whole_rests(&mut self, mut ports: BTreeSet<SocketAddrV4>, used_at: Nanos) -> Verdict {
        let (rest, ended_at) = (self.setup.timeouts.rest, self.now);
        if used_at + rest > self.now {
            self.run_for(used_at + rest - self.now)?;
            self.records().for_each(|it| _ = ports.remove(&it.external()));
            if let Some(port) = ports.first() {
                return broken(Promise::Uniqueness, format!("the rest of {port} is cut short"));
            }
        }
        self.run_for((ended_at + rest + SECOND).saturating_sub(self.now))?;
        match self.records().find(|it| it.is_resting()) {
            Some(record) => broken(Promise::Recovery, format!("{record:?} rests for too long")),
            None => Ok(()),
        }
    }

    /// The owners'.
    fn records(&self) -> impl Iterator<Item = &Flow> {
        let stores = self.setup.shards().filter_map(|shard| self.owner_of(shard)?.store(shard));
        stores.flat_map(|store| store.records_from(Slot(0))).map(|(_, record)| record)
    }

    /// The owners' records of flows that have not ended, each with its number.
    fn live_records(&self) -> impl Iterator<Item = (usize, &Flow)> {
        self.records()
            .filter(|record| is_live(record))
            .map(|record| (Hosts::flow_to(*record.remote().ip()), record))
    }

    fn overdue_flow(&self) -> Option<usize> {
        let bulk = self.rig.bulk();
        self.live_records().map(|(flow, _)| flow).find(|&flow| !bulk.is_recent(bulk.flows[flow].accepted_in))
    }

    fn check_live_flows(&self) -> Verdict {
        let bulk = self.rig.bulk();
        let mut is_owed: Vec<_> = bulk.flows.iter().map(|known| bulk.is_recent(known.released_in)).collect();
        for (flow, record) in self.live_records() {
            let (known, inside) = (&bulk.flows[flow], bulk.hosts.inside(flow));
            let is_right = (record.inside(), Some(record.external())) == (inside, known.external)
                && record.packets() >= known.packets
                && record.bytes() == record.packets() * Hosts::packet(flow, Side::Inside, inside).len();
            if bulk.is_recent(known.released_in) && !(is_right && std::mem::take(&mut is_owed[flow])) {
                return broken(
                    Promise::Survival,
                    format!("{} has the record {record:?}", bulk.describe(flow)),
                );
            }
        }
        match is_owed.iter().position(|&is_owed| is_owed) {
            Some(flow) => broken(Promise::Survival, format!("{} has no record", bulk.describe(flow))),
            None => Ok(()),
        }
    }

    /// What each copy has derived from its records agrees with them. A new backup takes its records in first and derives from
    /// them afterwards, so one that is caught between the two is given the time to finish.
    fn check_counts(&mut self, shard: ShardId) -> Verdict {
        let give_up_at = self.now + PATIENCE;
        loop {
            let is_filling = |holder| {
                let report = self.process(holder).and_then(|process| process.standing(shard));
                report.is_some_and(|report| report.standing == Standing::Filling)
            };
            let is_final =
                |&(holder, ..): &(Member, usize, usize)| !is_filling(holder) || self.now >= give_up_at;
            if let Some((_, counted, live)) = self.miscounts(shard).find(is_final) {
                let what = format!("a copy of shard {shard} counts {counted} flows, and has {live}");
                return broken(Promise::Survival, what);
            }
            if self.miscounts(shard).next().is_none() {
                return Ok(());
            }
            self.run_for(MILLISECOND)?;
        }
    }

    /// The holders whose count of flows is wrong, each with that and the right one.
    fn miscounts(&self, shard: ShardId) -> impl Iterator<Item = (Member, usize, usize)> {
        let holders = self.etcd.contents.entries[shard.index()].iter().flat_map(|entry| entry.holders());
        holders.filter_map(move |holder| {
            let store = self.process(holder)?.store(shard)?;
            let live = store.records_from(Slot(0)).filter(|(_, record)| is_live(record)).count();
            (store.flows() != live).then_some((holder, store.flows(), live))
        })
    }
}

fn is_live(record: &Flow) -> bool {
    record.is_flow() && !record.is_resting()
}
