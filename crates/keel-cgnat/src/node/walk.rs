//! Goes through a shard's records, in pieces that leave its worker time for packets.

use std::time::Duration;

use keel_functions::{Flow, Layout, Middlebox, State};
use keel_node::node::Handle;
use keel_state::{Engine, ShardId, ShardTime, Slot};
use tokio::time::sleep;

/// Records that a worker copies out in one go: about a tenth of a millisecond's work.
const PAGE: usize = 4096;
/// Leaves a worker all but about a thirtieth of its time.
pub(super) const BETWEEN_PIECES: Duration = Duration::from_millis(1);

/// Shows `visit` each record that `is_wanted`, with the shard's time, and waits for `pause` after each page. Returns whether this
/// node has owned the shard throughout, or `None` for a worker that is too busy.
pub(super) async fn records<L: Layout>(
    node: &Handle,
    shard: ShardId,
    pause: Duration,
    is_wanted: impl Fn(&Flow<L>) -> bool + Clone + Send + 'static,
    mut visit: impl FnMut(ShardTime, &Flow<L>),
) -> Option<bool> {
    let (mut next, mut first_arrangement) = (Some(Slot(0)), None);
    while let Some(from) = next {
        let is_wanted = is_wanted.clone();
        let copy = move |engine: &mut Engine<Middlebox<L>>, now| {
            let time = engine.owned_time(now, shard)?;
            let mut records = engine.store(shard)?.records_from(from);
            let page = Vec::from_iter(
                records.by_ref().take(PAGE).map(|(_, record)| record).filter(|it| is_wanted(it)).copied(),
            );
            Some((page, records.next().map(|(slot, _)| slot), engine.arrangement(shard)?, time))
        };
        let copied = node.ask_worker(node.worker_of(shard), copy).await?;
        let Some((page, after, _, time)) = copied.filter(|it| *first_arrangement.get_or_insert(it.2) == it.2)
        else {
            return Some(false);
        };
        page.iter().for_each(|record| visit(time, record));
        next = after;
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
    // An owner that has been replaced still has its table.
    node.wait_for_backups(shard).await
}

/// Runs `end` for each of these flows. Returns how many it has ended, once the backups know, or `None` if that is not certain.
pub(super) async fn end<L: Layout>(
    node: &Handle,
    shard: ShardId,
    flows: &[Flow<L>],
    end: impl Fn(&mut Middlebox<L>, &mut State<'_, L>, &Flow<L>) -> bool + Clone + Send + 'static,
) -> Option<usize> {
    let mut count = 0;
    for piece in flows.chunks(Handle::CHANGES).map(<[_]>::to_vec) {
        let end = end.clone();
        let work = move |engine: &mut Engine<Middlebox<L>>, now| -> Option<usize> {
            let one =
                |flow| engine.transact(now, shard, |function, state| usize::from(end(function, state, flow)));
            piece.iter().map(one).sum()
        };
        count += node.ask_worker(node.worker_of(shard), work).await??;
        sleep(BETWEEN_PIECES).await;
    }
    node.wait_for_backups(shard).await?.then_some(count)
}
