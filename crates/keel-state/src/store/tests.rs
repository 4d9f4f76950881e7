//! The store against a plain model, under random changes.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::*;
use crate::Key;
use crate::comparison::Comparison;

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Item {
    name: u32,
    deadline: ShardTime,
}

impl Record for Item {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(self.name.into())
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }
}

fn find(store: &Store<Item, ()>, name: u32) -> Option<Slot> {
    store.find(0, Key(name.into()), store.hash(Key(name.into())))
}

proptest! {
    #[test]
    fn finds_what_was_put_and_rings_for_exactly_what_is_due(
        capacity in 1..400usize,
        before_wrap in 0..3000u32,
        steps in prop::collection::vec((0..500u32, 1..400u32, 0..3u32, any::<bool>()), 1..1500),
    ) {
        let mut store = Store::new(capacity, HashKey([1, 2]), ());
        let mut model = BTreeMap::<u32, Item>::new();
        let (mut now, mut due) = (ShardTime(u32::MAX - before_wrap), Vec::new());
        for (name, life, step, remove) in steps {
            // An alarm for time zero rings a millisecond late.
            let item = Item { name, deadline: ShardTime(now.0.wrapping_add(life).max(1)) };
            prop_assert_eq!(find(&store, name).and_then(|slot| store.get(slot)), model.get(&name));
            match (find(&store, name), store.vacant_slot()) {
                (Some(slot), _) if remove => (store.remove(slot), model.remove(&name)).0,
                (Some(slot), _) | (None, Some(slot)) => (store.put(slot, &item), model.insert(name, item)).0,
                (None, None) => prop_assert_eq!(model.len(), capacity),
            }
            now = ShardTime(now.0.wrapping_add(step));
            while store.ring(now, 3, &mut due) || !due.is_empty() {
                for &slot in &due {
                    if now.millis_since(store.get(slot).unwrap().deadline) >= 0 {
                        store.remove(slot);
                    }
                    store.rearm(slot, ShardTime(now.0.wrapping_add(1)));
                }
            }
            model.retain(|_, item| now.millis_since(item.deadline) < 0);
            prop_assert_eq!(store.flows(), model.len());
        }
    }
}

proptest! {
    #[test]
    fn a_sweep_is_never_over_a_lap_late_and_a_ring_can_take_over_from_it(
        capacity in prop_oneof![1..600usize, 4000..9000usize],
        before_wrap in 0..3000u32,
        steps in prop::collection::vec((prop::collection::vec((0..9000u32, 1..900u32), 0..30), 1..40u32, 0..10u8), 1..200),
    ) {
        const LAP_MS: usize = 100;
        let mut store = Store::<Item, ()>::new(capacity, HashKey([1, 2]), ());
        let (mut now, mut due) = (ShardTime(u32::MAX - before_wrap), Vec::new());
        for (puts, step, way) in steps {
            for (name, life) in puts {
                let name = name % capacity as u32;
                store.put(Slot(name), &Item { name, deadline: ShardTime(now.0.wrapping_add(life).max(1)) });
            }
            now = ShardTime(now.0.wrapping_add(step));
            let (is_exact, mut more) = (way == 0, true);
            while more {
                more = if is_exact { store.ring(now, 3, &mut due) } else { store.sweep(now, LAP_MS, 3, &mut due) };
                for &slot in &due {
                    if now.millis_since(store.get(slot).unwrap().deadline) >= 0 {
                        store.remove(slot);
                    }
                    store.rearm(slot, ShardTime(now.0.wrapping_add(1)));
                }
            }
            let latest = store.records_from(Slot(0)).map(|(_, item)| now.millis_since(item.deadline)).max();
            prop_assert!(latest < Some(if is_exact { 0 } else { LAP_MS as i32 + 1 }), "{latest:?} ms late");
        }
    }

    #[test]
    fn a_store_that_follows_and_then_settles_is_as_one_that_was_changed_directly(
        batches in prop::collection::vec(prop::collection::vec((0..30u32, 0..60u32, 1..400u32, 0..3u8), 1..80), 1..10),
    ) {
        let [mut owner, mut backup] = [(); 2].map(|()| Store::<Item, ()>::new(30, HashKey([1, 2]), ()));
        for changes in batches {
            for (slot, name, life, kind) in changes {
                let (slot, item) = (Slot(slot), Item { name, deadline: ShardTime(life) });
                if kind == 0 {
                    owner.remove(slot);
                    backup.follow(slot, None);
                } else if find(&owner, name).is_none_or(|holder| holder == slot) {
                    match owner.get(slot) {
                        Some(_) => backup.follow_change(slot, |_| item).unwrap(),
                        None => backup.follow(slot, Some(&item)),
                    }
                    owner.put(slot, &item);
                }
            }
            backup.settle();
            prop_assert!(backup.is_indexed() && backup.flows() == owner.flows());
            prop_assert!((0..60).all(|name| find(&backup, name) == find(&owner, name)));
        }
        let (mut due, mut also_due) = (Vec::new(), Vec::new());
        for now in (0..=400).step_by(20).map(ShardTime) {
            owner.ring(now, 30, &mut due);
            backup.ring(now, 30, &mut also_due);
            prop_assert_eq!(&due, &also_due);
        }
    }
}

/// Counts the records that it has been shown.
struct Shown(usize);

impl Derived<Item> for Shown {
    fn observe(&mut self, old: Option<&Item>, new: Option<&Item>) {
        self.0 = self.0 + usize::from(new.is_some()) - usize::from(old.is_some());
    }

    fn flows(&self, _: usize) -> usize {
        self.0
    }
}

#[test]
fn a_store_is_indexed_just_as_far_as_asked_and_can_be_cleared_at_any_point() {
    let mut store = Store::new(30, HashKey([1, 2]), Shown(0));
    for end in [10, 30, 0] {
        store.put_off_indexing();
        (0..30).for_each(|name| store.follow(Slot(name), Some(&Item { name, deadline: ShardTime(1) })));
        store.index_before(Slot(end), &mut { usize::MAX });
        assert_eq!(store.flows(), end as usize);
        store.clear();
        assert!(store.is_indexed() && !store.timers.is_ringing(ShardTime(1)));
        assert_eq!((store.flows(), store.vacancies()), (0, 30));
    }
}

/// Zero also stands for a vacant slot, an alarm that is off, and a free entry of an index.
#[test]
fn a_record_that_is_all_zeros_and_whose_hash_is_zero_is_a_record_like_any_other() {
    let (mut store, mut due) = (Store::new(8, HashKey([0, 0]), ()), Vec::new());
    let empty = store.digest(0..8);
    assert_eq!((store.hash(Key(0)), find(&store, 0)), (0, None));
    store.put(Slot(0), &Item { name: 0, deadline: ShardTime(0) });
    assert_eq!(find(&store, 0), Some(Slot(0)));
    assert_ne!(store.digest(0..8), empty);
    store.ring(ShardTime(1), 8, &mut due);
    assert_eq!(due, [Slot(0)]);
}

#[test]
fn no_hash_finds_a_free_entry_of_an_index() {
    for hash in (0..64).map(|bit| 1 << bit) {
        assert_eq!(Index::new(8).find(hash, |_| true), None);
    }
}

#[test]
fn an_index_offers_each_slot_that_has_the_hash_once() {
    let (mut index, mut offered) = (Index::new(100), Vec::new());
    (0..40).for_each(|slot| index.insert(7, Slot(slot)));
    index.find(7, |Slot(slot)| {
        offered.push(slot);
        offered.len() > 40
    });
    assert_eq!(offered, Vec::from_iter(0..40));
}

#[test]
fn every_bit_of_a_key_helps_to_choose_its_bucket() {
    let store = Store::<Item, ()>::new(1, HashKey([0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344]), ());
    let buckets = BTreeSet::from_iter((0..128).map(|bit| store.hash(Key(1 << bit)) >> 32));
    assert_eq!(buckets.len(), 128);
}

/// Counts on seeing each record go as it came, as the NAT's table of ports does.
struct Deadlines(BTreeSet<u32>);

impl Derived<Item> for Deadlines {
    fn observe(&mut self, old: Option<&Item>, new: Option<&Item>) {
        assert!(old.is_none_or(|old| self.0.remove(&old.deadline.0)));
        self.0.extend(new.map(|new| new.deadline.0));
    }
}

fn hundred_items() -> Store<Item, Deadlines> {
    let mut store = Store::new(200, HashKey([1, 2]), Deadlines(BTreeSet::new()));
    (0..100).for_each(|name| store.put(Slot(name), &Item { name, deadline: ShardTime(1 + name) }));
    store
}

#[test]
fn a_store_with_a_damaged_key_is_not_recycled() {
    assert_eq!(hundred_items().recycle().map(|store| store.flows()), Some(0));
    let mut store = hundred_items();
    store.records[7].name ^= 1 << 20;
    assert!(store.recycle().is_none());
}

#[test]
fn a_store_that_has_differed_from_its_owners_is_not_recycled() {
    let (digest, _) = Comparison::default().next(&hundred_items());
    let mut store = hundred_items();
    store.records[7].deadline.0 ^= 1 << 20;
    Comparison::default().compare(digest, &mut store, true);
    assert!(store.recycle().is_none());
}

#[test]
fn a_store_with_a_damaged_vacancy_is_not_recycled() {
    let mut store = hundred_items();
    store.flip_bit(Slot(150), 3);
    assert!(store.recycle().is_none());
}

#[test]
fn a_record_that_is_damaged_while_its_store_is_filling_is_never_indexed() {
    let mut store = Store::new(30, HashKey([1, 2]), Shown(0));
    store.put_off_indexing();
    (0..30).for_each(|name| store.follow(Slot(name), Some(&Item { name, deadline: ShardTime(1) })));
    store.flip_bit(Slot(20), 0);
    store.index_before(Slot(30), &mut { usize::MAX });
    assert_eq!((store.damage(), store.is_indexed(), store.flows()), (Some(Slot(20)), false, 0));
}

#[test]
fn a_change_of_a_damaged_record_is_not_undone_in_the_index() {
    let (mut store, mut changes) = (hundred_items(), crate::changes::Changes::default());
    changes.insert(Slot(7), store.get(Slot(7)).unwrap());
    store.flip_bit(Slot(7), 20);
    crate::changes::undo(&changes.bytes, &mut store);
    assert_eq!(store.damage(), Some(Slot(7)));
}
