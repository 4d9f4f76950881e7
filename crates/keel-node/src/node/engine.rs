//! A worker's engine as the other threads use it, whichever function it runs. They are then compiled once, and not for each function.

use std::any::Any;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::ops::ControlFlow;
use std::time::Duration;

use keel_state::{
    Engine, Findings, Format, Liveness, Mark, Pass, Record, RecordKey, Report, ShardId, Slot, Standing, Time,
};
use twox_hash::XxHash3_64;
use zerocopy::{FromBytes, IntoBytes};

use super::flows::Ending;
use crate::admin::{Converted, CreditSeen, FlowPage, ShardCopy, ShardFill};
use crate::function::{Plan, RecordOf, Service};

/// In a conversion, each of these is about a tenth of a millisecond's work.
const READ_AT_ONCE: usize = 4096;
const CONVERTED_AT_ONCE: usize = 512;

/// A method with no comment is that of [`Engine`] or [`Service`] with the same name.
pub(super) trait AnyEngine {
    /// The [`Engine`] itself.
    fn as_any(&mut self) -> &mut dyn Any;
    fn set_plan(&mut self, plan: &dyn Plan);
    fn require_policy(&mut self, version: u64);
    fn set_infrastructure(&mut self, addresses: &BTreeSet<IpAddr>);
    fn standings(&self) -> Vec<Report>;
    fn liveness(&self, now: Time) -> Vec<Liveness>;
    fn verify(&mut self, shard: ShardId) -> Option<Pass>;
    fn findings(&self) -> Vec<Findings>;
    fn mark(&mut self, shard: ShardId) -> Option<Mark>;
    fn has_committed(&self, mark: Mark) -> Option<bool>;
    fn commit_wait(&self, now: Time, shard: ShardId) -> Duration;
    fn held(&self) -> usize;
    fn unaccounted(&self, taken: u64, transmitted: u64) -> u64;
    fn credits(&self, now: Time) -> Vec<CreditSeen>;
    /// The engine's and the function's.
    fn counters(&self) -> Vec<(String, u64)>;
    /// What it has of each shard.
    fn copies(&self) -> Vec<ShardCopy>;
    /// How full each shard is that it owns.
    fn fills(&self) -> Vec<ShardFill>;
    /// Up to `most` records of a shard that it owns.
    fn copy_out(&self, now: Time, shard: ShardId, from: Slot, most: usize) -> Option<FlowPage>;
    /// Rewrites some records of a shard that it owns in `format`, which the cluster has in use.
    fn convert(&mut self, now: Time, shard: ShardId, from: Slot, format: Format) -> Option<Converted>;
    /// Takes one step of an `ending`, if it still owns the shard.
    fn end(&mut self, now: Time, shard: ShardId, ending: &mut Ending) -> Option<()>;
}

/// The engine of one service, borrowed between two rounds.
pub(super) struct EngineOf<'a, S: Service>(pub &'a mut Engine<S::Function>);

impl<S: Service> AnyEngine for EngineOf<'_, S> {
    fn as_any(&mut self) -> &mut dyn Any {
        self.0
    }

    fn set_plan(&mut self, plan: &dyn Plan) {
        S::set_plan(self.0.function_mut(), plan.downcast());
    }

    fn require_policy(&mut self, version: u64) {
        S::require_policy(self.0.function_mut(), version);
    }

    fn set_infrastructure(&mut self, addresses: &BTreeSet<IpAddr>) {
        S::set_infrastructure(self.0.function_mut(), addresses);
    }

    fn standings(&self) -> Vec<Report> {
        self.0.standings().collect()
    }

    fn liveness(&self, now: Time) -> Vec<Liveness> {
        self.0.liveness(now).collect()
    }

    fn verify(&mut self, shard: ShardId) -> Option<Pass> {
        self.0.verify(shard)
    }

    fn findings(&self) -> Vec<Findings> {
        self.0.findings().collect()
    }

    fn mark(&mut self, shard: ShardId) -> Option<Mark> {
        self.0.mark(shard)
    }

    fn has_committed(&self, mark: Mark) -> Option<bool> {
        self.0.has_committed(mark)
    }

    fn commit_wait(&self, now: Time, shard: ShardId) -> Duration {
        self.0.commit_wait(now, shard)
    }

    fn held(&self) -> usize {
        self.0.held()
    }

    fn unaccounted(&self, taken: u64, transmitted: u64) -> u64 {
        self.0.unaccounted(taken, transmitted)
    }

    fn credits(&self, now: Time) -> Vec<CreditSeen> {
        let seen = self.0.credits().map(|(at, shard, it)| CreditSeen {
            shard,
            kind: it.kind,
            ago: now.since(at),
            lost: it.lost,
        });
        seen.collect()
    }

    fn counters(&self) -> Vec<(String, u64)> {
        let named = self.0.events().iter().chain(S::counters(self.0.function()));
        let named = named.chain([("packets_sent_to_exits", self.0.sent_to_exits())]);
        let drops = self.0.drops().iter().map(|(reason, count)| (format!("drop_{reason}"), count));
        named.map(|(name, count)| (name.to_owned(), count)).chain(drops).collect()
    }

    fn copies(&self) -> Vec<ShardCopy> {
        let listed = self.0.standings().filter(|report| report.standing != Standing::Bystander);
        let copies = listed.filter_map(|report| {
            let progress = self.0.progress(report.shard)?;
            let flows = self.0.store(report.shard).map_or(0, |store| store.flows());
            Some(ShardCopy {
                report,
                flows,
                log_epoch: progress.end.epoch,
                retained_bytes: progress.retained_bytes,
            })
        });
        copies.collect()
    }

    fn fills(&self) -> Vec<ShardFill> {
        let owned = self.0.standings().filter(|report| matches!(report.standing, Standing::Owner { .. }));
        (owned.filter_map(|report| self.0.store(report.shard)))
            .map(|store| S::fill(self.0.function(), store))
            .collect()
    }

    fn copy_out(&self, now: Time, shard: ShardId, from: Slot, most: usize) -> Option<FlowPage> {
        let store = self.0.store(shard)?;
        let (mut records, shard_now) = (store.records_from(from), self.0.owned_time(now, shard)?);
        let mut page = FlowPage { arrangement: self.0.arrangement(shard)?, ..FlowPage::default() };
        for (_, record) in records.by_ref().take(most) {
            page.ids.push(hash_of_keys(record));
            page.push(
                S::listed(self.0.function(), store, record).as_bytes(),
                self.0.due_at(now, shard, record)?.millis_since(shard_now).max(0) as u32,
            );
        }
        Some(FlowPage { next: records.next().map(|(slot, _)| slot), ..page })
    }

    fn convert(&mut self, now: Time, shard: ShardId, from: Slot, format: Format) -> Option<Converted> {
        // The control thread's own word of this may still be on its way.
        self.0.use_format(format);
        let arrangement = self.0.arrangement(shard)?;
        let (old, mut next) = {
            let mut records = self.0.store(shard)?.records_from(from);
            let read = records.by_ref().take(READ_AT_ONCE);
            let old =
                read.filter_map(|(slot, record)| Some((slot, self.0.upgraded(now, shard, record, format)?)));
            let old: Vec<_> = old.take(CONVERTED_AT_ONCE).collect();
            (old, records.next().map(|(slot, _)| slot))
        };
        let mut records = 0;
        for (slot, new) in old {
            let written = self.0.transact(now, shard, |_, state| {
                state.get(slot);
                state.update(slot, &new);
            });
            if written.is_none() {
                next = Some(slot);
                break;
            }
            records += 1;
        }
        Some(Converted { records, next, arrangement })
    }

    fn end(&mut self, now: Time, shard: ShardId, ending: &mut Ending) -> Option<()> {
        let Ending { chosen, step, judge, page } = ending;
        let (bytes, expires_in_ms) = chosen.front()?;
        let record = RecordOf::<S>::read_from_bytes(bytes).expect("this engine copied it out");
        let judge = judge.as_deref().map(<dyn Plan>::downcast);
        let mut end = |engine: &mut Engine<S::Function>, flow: &RecordOf<S>, expires_in_ms| {
            if engine.transact(now, shard, |function, state| S::end(function, state, flow, judge))? {
                page.push(flow.as_bytes(), expires_in_ms);
                page.ids.push(hash_of_keys(flow));
            }
            Some(())
        };
        if *step == 0 {
            end(self.0, &record, *expires_in_ms)?;
        }
        let next = match judge {
            Some(_) => ControlFlow::Break(()),
            None => self
                .0
                .transact(now, shard, |function, state| S::next_flow_of(function, state, &record, *step))?,
        };
        *step += 1;
        match next {
            ControlFlow::Continue(Some(flow)) => {
                let flow = S::listed(self.0.function(), self.0.store(shard)?, &flow);
                end(self.0, &flow, 0)?;
            }
            ControlFlow::Continue(None) => {}
            ControlFlow::Break(()) => (_, *step) = (chosen.pop_front(), 0),
        }
        Some(())
    }
}

fn hash_of_keys<R: Record>(record: &R) -> u64 {
    (0..R::INDEXES).fold(0, |hash, index| {
        record
            .key(index)
            .parts()
            .iter()
            .fold(hash, |hash, part| XxHash3_64::oneshot_with_seed(hash, part.0.as_bytes()))
    })
}
