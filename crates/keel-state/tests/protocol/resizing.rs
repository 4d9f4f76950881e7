//! Rule 19: a shard's tables change their size.

use keel_state::{Cause, Entry, Event, Settings, Sizing, Standing, TableSize};

use crate::counting::{NOTHING, SHARD, Story};

const ALL: [usize; 4] = [0, 1, 2, 3];

impl Story {
    /// A full table of so many `flows`. A rebuild copies one record in a millisecond.
    fn full(flows: u32, backups: &[usize]) -> Self {
        let mut story =
            Self::unadopted(Settings { copy_rate: 1000, ..Settings::new(1) }, &[&[0], backups].concat());
        story.1[0].sizing = Some(Sizing::new(TableSize::of(flows)));
        story.adopt(&ALL, 1, &[]);
        assert_eq!(story.count_all(0, 0..flows + 1), vec![1; flows as usize]);
        story
    }

    /// Sends a packet of each flow, and returns the counts of those that left.
    fn count_all(&mut self, owner: usize, flows: impl IntoIterator<Item = u32>) -> Vec<u32> {
        for flow in flows {
            self.count(owner, flow);
            self.0.settle();
        }
        self.emitted().iter().map(|[_, count]| *count).collect()
    }

    fn remove(&mut self, flows: std::ops::Range<u32>) {
        for flow in flows {
            self.0.engines[0].transact(self.0.now, SHARD, |_, state| {
                state.remove(state.find(0, keel_state::Key(flow.into())).unwrap())
            });
        }
    }

    fn change_sizing(&mut self, change: impl Fn(Sizing, &Entry) -> Sizing) {
        let mut entry = self.1.last().unwrap().clone();
        (entry.epoch, entry.cause) = (entry.epoch.next(), Cause::Policy);
        entry.sizing = entry.sizing.map(|sizing| change(sizing, &entry));
        self.1.push(entry);
        self.adopt(&ALL, self.1.len(), &[]);
    }

    fn begin_resize(&mut self, records: u32) {
        self.change_sizing(|sizing, _| sizing.towards(TableSize::of(records)));
    }

    fn finish_resize(&mut self, owner: usize) {
        assert!(self.is_resized(owner), "{:?}", self.capacities());
        self.change_sizing(|sizing, entry| sizing.finished_in(entry.epoch));
    }

    fn is_resized(&self, owner: usize) -> bool {
        matches!(self.standing(owner), Some(Standing::Owner { is_resized: true, .. }))
    }

    fn capacities(&self) -> [usize; 4] {
        ALL.map(|node| self.0.engines[node].store(SHARD).map_or(0, |store| store.capacity()))
    }
}

#[test]
fn an_entry_that_is_wrong_about_the_size_stops_no_node_and_loses_no_flow() {
    let unknown = TableSize { records: 100, derived: [1, 2, 3] };
    for (size, capacity) in [(TableSize::of(300), 300), (TableSize::of(50), 100), (unknown, 100)] {
        let mut story = Story::full(100, &[1]);
        story.change_sizing(|_, _| Sizing::new(size));
        story.run(500);
        assert_eq!(story.count_all(0, 0..101), [2; 100]);
        assert_eq!(story.capacities(), [capacity, capacity, 0, 0]);
        assert_eq!(story.0.engines[0].events().get(Event::MessagesMalformed) > 0, size.records >= 100);
    }
}

#[test]
fn tables_grow_under_traffic_and_the_room_is_used_only_once_all_have_it() {
    let mut story = Story::full(100, &[1, 2]);
    story.begin_resize(300);
    for round in 2.. {
        assert_eq!(story.count_all(0, 0..101), [round; 100]);
        assert_eq!([1, 2].map(|node| story.standing(node)), [Some(Standing::Complete); 2]);
        if story.is_resized(0) {
            assert!(round > 5, "the packets came in the middle of the rebuild");
            break;
        }
        story.run(10);
    }
    story.finish_resize(0);
    assert_eq!(story.count_all(0, 100..301), [1; 200]);
    assert_eq!([story.records(1), story.records(2)], [story.records(0), story.records(0)]);
}

#[test]
fn a_rebuild_goes_on_through_a_takeover_and_a_new_backup_needs_none() {
    let mut story = Story::full(100, &[1]);
    story.forget_first_batch();
    story.begin_resize(200);
    story.run(50);
    story.0.down.push(0);
    story.adopt(&ALL, 3, &[1, 2]);
    assert_eq!(story.count_all(1, 0..101), [2; 100]);
    story.run(55);
    assert_eq!(story.capacities(), [100, 200, 200, 0]);
    story.run(200);
    story.finish_resize(1);
    assert_eq!((story.count_all(1, [99, 100]), story.events(2, Event::TablesResized)), (vec![3, 1], 0));
}

#[test]
fn a_resize_does_not_end_while_a_complete_backup_has_its_old_table() {
    let mut story = Story::full(10, &[1]);
    story.begin_resize(20);
    story.0.settle();
    story.0.down.push(1);
    story.run(50);
    assert_eq!((story.capacities(), story.is_resized(0)), ([20, 10, 0, 0], false));
}

#[test]
fn a_new_backup_of_a_shard_that_shrinks_has_room_for_the_records_that_have_not_moved() {
    let mut story = Story::full(10, &[1]);
    story.forget_first_batch();
    story.begin_resize(5);
    story.0.down.push(1);
    story.adopt(&ALL, 3, &[0, 2]);
    story.run(100);
    assert_eq!((story.count_all(0, 0..10), story.records(2)), (vec![2; 10], story.records(0)));
}

#[test]
fn a_change_that_is_undone_is_not_left_in_the_new_table() {
    let mut story = Story::full(100, &[1]);
    story.begin_resize(200);
    story.run(50);
    // No backup hears of this.
    story.count(0, 0);
    story.0.in_flight.clear();
    story.adopt(&ALL, 3, &[1, 0]);
    story.run(200);
    assert_eq!((story.capacities(), story.records(0)), ([200, 200, 0, 0], story.records(1)));
}

#[test]
fn a_table_shrinks_once_its_flows_fit_and_takes_no_new_one_meanwhile() {
    let mut story = Story::full(100, &[1]);
    story.remove(0..40);
    story.begin_resize(50);
    story.run(1000);
    assert_eq!((story.capacities(), story.count_all(0, 39..100)), ([100, 100, 0, 0], vec![2; 60]));
    story.remove(40..51);
    story.run(1000);
    story.finish_resize(0);
    assert_eq!((story.capacities(), story.count_all(0, 51..100)), ([50, 50, 0, 0], vec![3; 49]));
    assert_eq!((story.count_all(0, 0..2), story.records(0)), (vec![1], story.records(1)));
}

#[test]
fn a_table_does_not_shrink_on_a_removal_that_may_be_undone() {
    let mut story = Story::full(10, &[1]);
    story.begin_resize(9);
    story.run(10);
    story.0.down.push(1);
    story.remove(9..10);
    story.run(100);
    story.0.in_flight.clear();
    story.0.down.clear();
    story.adopt(&ALL, 3, &[1, 0]);
    story.run(10);
    assert_eq!(story.records(0).len(), 10);
}

#[test]
fn a_kept_copy_that_slept_through_a_resize_gives_up_its_table() {
    let mut story = Story::full(10, &[1, 2]);
    story.0.down.push(2);
    story.adopt(&[], 2, &[0, 1]);
    story.1[1].awaits_kept = true;
    story.adopt(&ALL, 2, &[]);
    // It comes back to the size that the copy has, but the log has records that do not fit in that.
    story.begin_resize(20);
    story.run(100);
    story.finish_resize(0);
    assert_eq!(story.count_all(0, 10..20), [1; 10]);
    story.remove(0..10);
    story.begin_resize(10);
    story.run(1200);
    story.finish_resize(0);

    story.0.down.clear();
    story.adopt(&ALL, story.1.len() + 1, &[0, 1, 2]);
    story.run(100);
    assert_eq!(story.count_all(0, 10..20), [2; 10]);
    assert_eq!((story.standing(2), story.records(2)), (Some(Standing::Complete), story.records(0)));
    assert_eq!((story.emitted(), story.events(2, Event::MessagesMalformed)), (NOTHING.to_vec(), 0));
}
