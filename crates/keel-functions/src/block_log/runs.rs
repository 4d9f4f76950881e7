//! How the log has a [`Run`]: as one block with many subscribers, which is assigned, held and released as any other.
//!
//! While a run has its record, a block in it can only be its own subscriber's, and comes and goes with no event. That only saves
//! events: without the record each block is logged by itself. So a layout changes in three steps, and at each the log is right.
//!
//! 1. The blocks that are held in the old run get records of their own, and the run is released.
//! 2. The new run is assigned once no block in it is left with another subscriber.
//! 3. The records of its blocks are released.
//!
//! A reader takes a block's release to prove that it was nobody's until the next event. So one within a run is followed, in the same
//! step, by word that the run is still held.

use std::net::SocketAddrV4;

use keel_state::{Record, Side, Slot};

use super::count::Count;
use super::event::LogRecord;
use super::run_record::{RUN, remote_for};
use super::{BlockEvent, Happening, block_key, log_assignment, publish, release_record, room_to_assign};
use crate::flow::{Class, index_for};
use crate::plan::{LogPlan, NatPlan, Sinks};
use crate::{DropReason, Flow, Layout, Run, State, SubscriberName};

/// How many blocks one call sees to, and how many are released in one step of it.
const BLOCKS_IN_CALL: usize = 48;
const BLOCKS_IN_STEP: usize = 4;
/// One packet must not make its worker seem hung. The next goes on.
const CALLS_FOR_PACKET: usize = 8;

/// Whether a run in the log has the block of an `external` port.
#[inline]
pub(super) fn has_block<L: Layout>(state: &State<'_, L>, external: SocketAddrV4) -> bool {
    let runs = state.derived().runs();
    !runs.is_empty() && runs.overlapping(*external.ip(), [external.port(); 2]).is_some()
}

/// What is needed to bring a shard's runs into line with a plan that has a log.
#[derive(Clone, Copy)]
pub(crate) struct Tending<'a> {
    pub nat: &'a NatPlan,
    pub log: &'a LogPlan,
    pub now_ms: u64,
}

impl Tending<'_> {
    /// Whether a run in the log names `subscriber` for the free block of an `external` port. One that the policy no longer has, and
    /// that is in the way, is ended first.
    pub fn names<L: Layout>(
        self,
        state: &mut State<'_, L>,
        subscriber: SubscriberName,
        external: SocketAddrV4,
    ) -> Result<bool, DropReason> {
        let block = self.nat.logged_block_around(external.port());
        for _ in 0..CALLS_FOR_PACKET {
            let Some(run) = state.derived().runs().overlapping(*external.ip(), block) else {
                return Ok(false);
            };
            if run.part_around(block).is_some_and(|it| Some(it.subscriber) == subscriber.id().ipv4()) {
                return Ok(true);
            } else if !self.tend(state, run)? {
                break;
            }
        }
        Err(DropReason::BacklogFull)
    }

    /// Takes a run a step towards being in the log or out of it, as the plan says. Returns whether there was one to take.
    pub fn tend<L: Layout>(self, state: &mut State<'_, L>, run: Run) -> Result<bool, DropReason> {
        let is_listed = self.nat.reserved.runs_in(state.shard()).and_then(|it| it.get(run)).is_some();
        match state.derived().runs().get(run) {
            _ if state.derived().has_remains_of_log() => Ok(false),
            None if is_listed => self.begin(state, run),
            Some(1..) if is_listed => self.release_blocks(state, run, |_, _| true),
            Some(_) if !is_listed => self.end(state, run).map(|()| true),
            _ => Ok(false),
        }
    }

    fn begin<L: Layout>(self, state: &mut State<'_, L>, run: Run) -> Result<bool, DropReason> {
        let (occupancy, mut blocks) = (state.derived(), 0u16);
        // The records of these two could come to have the same key.
        let is_alike = |(it, _): (Run, u16)| (it.subscriber, it.ports()) == (run.subscriber, run.ports());
        if occupancy.runs().overlapping(run.address(), run.ports()).is_some()
            || occupancy.runs().iter().any(is_alike)
        {
            return Ok(false);
        }
        for block in occupancy.held_in(self.nat, run) {
            let holder = record_of(state, run, block).and_then(|slot| state.peek(slot)?.subscriber().ipv4());
            if holder.is_none() || holder != run.part_around(block).map(|it| it.subscriber) {
                return Ok(false);
            }
            let Some(more) = blocks.checked_add(1) else { return Ok(false) };
            blocks = more;
        }
        self.check_room(state)?;
        let count = Count::read(state, self.now_ms);
        log_assignment(state, self.log, count, BlockEvent::of_run(run, self.now_ms));
        count_blocks(state, run, blocks.into());
        Ok(true)
    }

    fn end<L: Layout>(self, state: &mut State<'_, L>, run: Run) -> Result<(), DropReason> {
        let unlogged =
            state.derived().held_in(self.nat, run).filter(|&it| record_of(state, run, it).is_none());
        let unlogged = Vec::from_iter(
            unlogged.filter_map(|it| Some((it[0], run.part_around(it)?))).take(BLOCKS_IN_CALL),
        );
        for &(first_port, part) in &unlogged {
            self.check_room(state)?;
            let (block, count) =
                (SocketAddrV4::new(run.address(), first_port), Count::read(state, self.now_ms));
            log_assignment(
                state,
                self.log,
                count,
                BlockEvent::assigned(part.subscriber.into(), block, self.now_ms),
            );
            count_blocks(state, run, 1);
            state.end_step();
        }
        if unlogged.is_empty()
            && !self.release_blocks(state, run, |state, it| state.derived().is_block_free(it))?
        {
            self.check_room(state)?;
            let (slot, record) = find(state, run);
            release_record(state, self.log.sinks, self.now_ms, slot, record);
            state.end_step();
        }
        Ok(())
    }

    /// Releases the records of some of a run's blocks that are chosen, and returns whether there were any.
    fn release_blocks<L: Layout>(
        self,
        state: &mut State<'_, L>,
        run: Run,
        is_chosen: impl Fn(&State<'_, L>, SocketAddrV4) -> bool,
    ) -> Result<bool, DropReason> {
        let blocks = self.nat.logged_blocks_around(run.ports()).filter(|&it| run.part_around(it).is_some());
        let chosen = blocks.filter(|it| is_chosen(state, SocketAddrV4::new(run.address(), it[0])));
        let slots = Vec::from_iter(chosen.filter_map(|it| record_of(state, run, it)).take(BLOCKS_IN_CALL));
        for slots in slots.chunks(BLOCKS_IN_STEP) {
            self.check_room(state)?;
            for &slot in slots {
                let record = LogRecord::of(state.get(slot));
                release_record(state, self.log.sinks, self.now_ms, slot, record);
            }
            let record = count_blocks(state, run, -(slots.len() as i32));
            let mut count = Count::read(state, self.now_ms);
            let stamp = count.next(self.now_ms);
            count.write(state);
            publish(
                state,
                None,
                BlockEvent::about(&record, Happening::Held, self.now_ms),
                stamp,
                Sinks::DISK,
            );
            state.end_step();
        }
        Ok(!slots.is_empty())
    }

    /// For one step. The other half of the backlog is left to new blocks.
    fn check_room<L: Layout>(self, state: &State<'_, L>) -> Result<(), DropReason> {
        if 2 * state.derived().backlog() >= self.log.backlog {
            Err(DropReason::BacklogFull)
        } else if state.vacancies() < room_to_assign(state).max(BLOCKS_IN_STEP + 1) {
            Err(DropReason::TableFull)
        } else {
            Ok(())
        }
    }
}

/// Where a `block` on a run's address has a record of its own.
fn record_of<L: Layout>(state: &State<'_, L>, run: Run, [first_port, _]: [u16; 2]) -> Option<Slot> {
    let index = index_for(Side::Outside);
    state.find(index, block_key::<L>(SocketAddrV4::new(run.address(), first_port)).key(index))
}

fn find<L: Layout>(state: &mut State<'_, L>, run: Run) -> (Slot, LogRecord<L>) {
    let sought =
        Flow::aside(Class::Block, RUN, [run.start, run.start, remote_for(run.extent, run.start.port())]);
    LogRecord::find(state, Side::Outside, &sought).expect("the occupancy knows a run by its record")
}

/// Adds to the number of a run's blocks that have records, and returns the run's own. The occupancy would not notice an update of it.
fn count_blocks<L: Layout>(state: &mut State<'_, L>, run: Run, more: i32) -> LogRecord<L> {
    let (slot, record) = find(state, run);
    let record = record.with_inside_port((i32::from(record.as_ipv4().inside().port()) + more) as u16);
    state.remove(slot);
    state.insert(&record).expect("it takes the room that it had");
    LogRecord::of(record)
}
