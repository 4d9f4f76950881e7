//! The store against a plain model, under random changes.

use std::collections::BTreeMap;

use proptest::prelude::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Item {
    name: u32,
    deadline: ShardTime,
}

impl Record for Item {
    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(self.name.into())
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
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
