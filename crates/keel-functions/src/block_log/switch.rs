//! How a shard that has flows begins a log, and ends one.
//!
//! A shard has a log for as long as it has the [`Count`]. Meanwhile no block is assigned without an event, since an owner whose
//! policy has no log first ends it. So a block that has no record has been its holder's since the log began, and is logged so.
//! No checkpoint vouches for the log until every such block is.

use keel_state::{Side, Slot};

use super::count::{self, Count};
use super::{BlockEvent, block_key, log_assignment, room_to_assign, runs};
use crate::flow::Class;
use crate::mapping::find;
use crate::{DropReason, Layout, Plan, State};

/// Brings the record in `slot` into line with the plan. Fails if that has to wait for room.
pub(crate) fn tend<L: Layout>(
    state: &mut State<'_, L>,
    plan: &Plan,
    now_ms: u64,
    slot: Slot,
) -> Result<(), DropReason> {
    let (record, occupancy) = (state.get(slot), state.derived());
    match (record.class(), &plan.nat, &plan.log) {
        (Class::EventCount, _, None) => count::end(state, now_ms),
        (Class::Block, ..) if !occupancy.has_log() => state.remove(slot),
        (_, Some(nat), Some(log))
            if (record.holds_port() || record.is_forward()) && !occupancy.has_remains_of_log() =>
        {
            let (subscriber, block) = (record.subscriber_name(), nat.block_of(record.as_ipv4().external()));
            if !runs::has_block(state, block) && find(state, Side::Outside, &block_key(block)).is_none() {
                // The other half of the backlog is left to new blocks.
                if 2 * state.derived().backlog() >= log.backlog {
                    return Err(DropReason::BacklogFull);
                }
                if state.vacancies() < room_to_assign(state) {
                    return Err(DropReason::TableFull);
                }
                let count = Count::read(state, now_ms);
                let event = BlockEvent::assigned(subscriber, block, count.began_ms());
                log_assignment(state, log, count, event);
            }
        }
        _ => {}
    }
    Ok(())
}
