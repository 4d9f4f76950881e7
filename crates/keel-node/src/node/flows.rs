//! A node's part in `keel flows`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keel_state::{ShardId, Slot};
use tokio::time::sleep;

use crate::admin::FlowPage;
use crate::function::Plan;
use crate::node::handle::Handle;

/// Records that a worker copies out in one go: about half a millisecond's work.
const PAGE: usize = 4096;

/// The records of one page that are to end.
pub(super) struct Ending {
    /// Those that are left, each with the milliseconds until its deadline.
    pub chosen: VecDeque<(Vec<u8>, u32)>,
    /// How far the first has come with [its flows](crate::function::Service::next_flow_of).
    pub step: usize,
    pub judge: Option<Arc<dyn Plan>>,
    /// What has been ended.
    pub page: FlowPage,
}

impl Handle {
    /// Ends the chosen flows of a shard, with a `pause` after each page, and returns how many. `None` if it could not finish, usually
    /// because this node does not own the shard.
    pub async fn end_flows(
        &self,
        shard: ShardId,
        is_chosen: impl Fn(ShardId, &[u8]) -> bool,
        pause: Duration,
    ) -> Option<usize> {
        let is_chosen = &is_chosen;
        end_in_all_pages(|from| async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            self.flows(shard, from, is_chosen, true, None).await
        })
        .await
    }

    /// With `kill`, it ends the flows and lists those that were live. The inner `None` means that this node does not own the shard,
    /// or cannot be sure that it does. With a `judge` too, it ends only what that forbids of them.
    pub(super) async fn flows(
        &self,
        shard: ShardId,
        from: Slot,
        is_chosen: impl Fn(ShardId, &[u8]) -> bool,
        kill: bool,
        judge: Option<Arc<dyn Plan>>,
    ) -> Option<Option<FlowPage>> {
        let worker = self.worker_of(shard);
        let copied = self.drive(worker, move |engine, now| engine.copy_out(now, shard, from, PAGE));
        let Some(all @ FlowPage { next, arrangement, .. }) = copied.await? else { return Some(None) };
        // An owner that has been replaced may not know it, and still has its table. The first page shows that this one had not
        // been when the listing began, and the last that it had not been when it ended.
        if !kill && (from == Slot(0) || next.is_none()) && !self.wait_for_backups(shard).await? {
            return Some(None);
        }
        let mut page = FlowPage { next, arrangement, ..FlowPage::default() };
        if !kill {
            for ((record, expires_in_ms), &id) in
                all.iter().zip(&all.ids).filter(|((record, _), _)| is_chosen(shard, record))
            {
                page.push(record, expires_in_ms);
                page.ids.push(id);
            }
            return Some(Some(page));
        }
        let chosen = all.iter().filter(|(record, _)| is_chosen(shard, record));
        let chosen = chosen.map(|(record, expires_in_ms)| (record.to_vec(), expires_in_ms)).collect();
        let mut ending = Ending { chosen, step: 0, judge, page };
        while !ending.chosen.is_empty() {
            // One record may stand for any number of flows. The same page then goes on with those that are left.
            if ending.page.ids.len() > PAGE {
                ending.page.next = Some(from);
                break;
            }
            let work = self.drive(worker, move |engine, now| {
                let take_step = |_| ending.chosen.is_empty() || engine.end(now, shard, &mut ending).is_some();
                ending.page.repeat = !(0..Self::CHANGES).all(take_step);
                ending
            });
            ending = work.await?;
            if ending.page.repeat {
                return Some(Some(ending.page));
            }
        }
        Some(Some(FlowPage { repeat: !self.wait_for_backups(shard).await?, ..ending.page }))
    }
}

/// Returns how many flows were ended.
async fn end_in_all_pages<F: Future<Output = Option<Option<FlowPage>>>>(
    mut end_from: impl FnMut(Slot) -> F,
) -> Option<usize> {
    let (mut next, mut ended, mut arrangement) = (Some(Slot(0)), 0, None);
    while let Some(from) = next {
        let page = end_from(from).await?.filter(|page| !page.repeat)?;
        (next, ended) = (page.next, ended + page.ids.len());
        if *arrangement.get_or_insert(page.arrangement) != page.arrangement {
            (next, arrangement) = (Some(Slot(0)), None);
        }
    }
    Some(ended)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_search_begins_again_if_a_flow_has_moved_behind_it() {
        let shrunk = serde_json::from_str(r#"{"usable_slots": 1}"#).unwrap();
        let (mut slots, mut arrangement) = ([None, Some(7)], keel_state::Arrangement::default());
        let end_from = |Slot(from)| {
            let (ids, next) = (Vec::from_iter(slots[from as usize].take()), (from == 0).then_some(Slot(1)));
            let page = FlowPage { ids, next, arrangement, ..FlowPage::default() };
            (slots, arrangement) = ([slots[0].or(slots[1]), None], shrunk);
            std::future::ready(Some(Some(page)))
        };
        assert_eq!(end_in_all_pages(end_from).await, Some(1));
    }
}
