//! The records that are not a connection's or a flow's. Each class has a type of its own for the 44 bytes before the keys.
//!
//! | Class | Contents | In |
//! |---|---|---|
//! | `Mapping` and `Permit` | `Sharing`, or `Forwarding` for a static forward | `mapping`, `middlebox::forwards` |
//! | `Block`, `Event` and `EventCount` | `Logged`, or `Noted` for the count | `block_log` |
//! | `Counters` | `Counters` or `OfDestination`, or `Session` | `identification`, `session` |
//!
//! All eight classes are taken, and an upgrade cannot change a record's size or keys. A new kind of record therefore joins a class.
//! It gets keys of its own by a protocol number that no flow has, as a [former](crate::former) connection does, and its own [`Contents`].

use std::marker::PhantomData;
use std::mem::offset_of;
use std::ops::Deref;

use keel_state::{Side, Slot};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{Flow, Layout, Narrow, index_for};
use crate::State;

/// What one kind of record has where a flow has its counts, its deadline and its connection.
///
/// Only the bits that [matter](super::MATTER) in a flow are shown to the derived state when they alone change.
pub(crate) trait Contents: FromBytes + IntoBytes + Immutable + KnownLayout + Copy {
    /// Where it has its deadline, which must be where a flow has.
    const DEADLINE_AT: usize;
}

/// A record whose contents are `C`. As a [`Flow`] it gives its keys, its ends and its deadline, and can be stored.
#[derive(Clone, Copy)]
pub(crate) struct Typed<C, L>(Flow<L>, PhantomData<C>);

impl<C: Contents, L: Layout> Typed<C, L> {
    /// A record that is known to be of this kind.
    #[inline(always)]
    pub fn of(record: Flow<L>) -> Self {
        const {
            assert!(size_of::<C>() == offset_of!(Narrow, addresses), "the contents end where the keys begin");
            assert!(
                C::DEADLINE_AT == offset_of!(Narrow, deadline),
                "every record has its deadline in one place"
            );
        }
        Self(record, PhantomData)
    }

    /// One with the keys of a `record`, and these `contents`.
    #[inline(always)]
    pub fn new(record: Flow<L>, contents: C) -> Self {
        let mut typed = Self::of(record);
        *typed.contents_mut() = contents;
        typed
    }

    /// The one that has the key which `sought` has for packets from `side`. A key says of what kind its record is.
    #[inline]
    pub fn find(state: &mut State<'_, L>, side: Side, sought: &Flow<L>) -> Option<(Slot, Self)> {
        let slot = state.find(index_for(side), keel_state::Record::key(sought, index_for(side)))?;
        Some((slot, Self::of(state.get(slot))))
    }

    #[inline(always)]
    pub fn contents(&self) -> C {
        C::read_from_prefix(self.0.as_bytes()).map_or_else(|_| unreachable!("they fit"), |it| it.0)
    }

    #[inline(always)]
    pub fn contents_mut(&mut self) -> &mut C {
        let contents = C::mut_from_prefix(self.0.as_mut_bytes());
        contents.map_or_else(|_| unreachable!("they fit, and are no more aligned than a record"), |it| it.0)
    }
}

impl<C, L> Deref for Typed<C, L> {
    type Target = Flow<L>;

    #[inline(always)]
    fn deref(&self) -> &Flow<L> {
        &self.0
    }
}

/// Declares the [`Contents`] of one kind of record.
macro_rules! contents {
    ($(#[$attribute:meta])* $visibility:vis struct $name:ident $fields:tt) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, zerocopy::FromBytes, zerocopy::IntoBytes, zerocopy::Immutable, zerocopy::KnownLayout)]
        #[repr(C, packed(4))]
        $visibility struct $name $fields

        impl $crate::flow::Contents for $name {
            const DEADLINE_AT: usize = std::mem::offset_of!($name, deadline);
        }
    };
}
pub(crate) use contents;
