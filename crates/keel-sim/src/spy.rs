//! The real NAT and firewall, with a note taken of everything that they do.

use std::cell::RefCell;
use std::rc::Rc;

use keel_functions::{DropReason, Flow, Middlebox, Note, Occupancy, Parsed};
use keel_state::{Classified, Fate, NetworkFunction, Record, ShardId, ShardTime, Side, Slot, Transaction};

use crate::traffic::PacketId;
use crate::{mixed, plain};

pub enum Deed {
    /// A worker looked at a packet.
    Met(PacketId),
    /// An owner judged a packet, or with none expired a record.
    Ran {
        shard: ShardId,
        packet: Option<(PacketId, Result<Fate, DropReason>)>,
        before: Option<Flow>,
        after: Option<Flow>,
    },
    /// With mixed traffic there are only these two: a worker looked at a packet that came from this side,
    Steered(Side, Vec<u8>),
    /// and an owner judged one that was whole, or that it had put together.
    Decided(Decision),
}

#[derive(Clone, Copy)]
pub struct Decision {
    pub id: PacketId,
    pub shard: ShardId,
    pub time: ShardTime,
    pub verdict: Result<(), DropReason>,
}

pub type Notebook = Rc<RefCell<Vec<Deed>>>;

pub struct Spy {
    pub middlebox: Middlebox,
    pub notebook: Notebook,
    pub is_mixed: bool,
}

type State<'a> = Transaction<'a, Flow, Occupancy>;

impl Spy {
    /// It reads no record, since reading one sends it to a new backup.
    fn process_mixed(
        &mut self,
        state: &mut State<'_>,
        parsed: &Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        let reassembled = |spy: &Self| spy.middlebox.notes().get(Note::DatagramsReassembled);
        let (id, is_fragment, before) = (mixed::id_of(packet), mixed::is_fragment(packet), reassembled(self));
        let verdict = self.middlebox.process(state, parsed, found, packet);
        if !is_fragment || verdict.is_err() || reassembled(self) > before {
            let decision =
                Decision { id, shard: state.shard(), time: state.now(), verdict: verdict.map(drop) };
            self.notebook.borrow_mut().push(Deed::Decided(decision));
        }
        verdict
    }
}

fn with_key(class: Classified<Parsed>) -> Classified<Classified<Parsed>> {
    Classified { index: class.index, key: class.key, parsed: class }
}

impl NetworkFunction for Spy {
    type Record = Flow;
    type Derived = Occupancy;
    type Parsed = Classified<Parsed>;
    type Drop = DropReason;

    fn steer(&self, side: Side, packet: &[u8]) -> Result<ShardId, DropReason> {
        let deed = if self.is_mixed {
            Deed::Steered(side, packet.to_vec())
        } else {
            Deed::Met(plain::id_of(packet))
        };
        self.notebook.borrow_mut().push(deed);
        self.middlebox.steer(side, packet)
    }

    fn classify(&self, side: Side, packet: &[u8]) -> Result<Classified<Self::Parsed>, DropReason> {
        self.middlebox.classify(side, packet).map(with_key)
    }

    fn classify_looped(&self, side: Side, packet: &[u8]) -> Result<Classified<Self::Parsed>, DropReason> {
        self.middlebox.classify_looped(side, packet).map(with_key)
    }

    fn process(
        &mut self,
        state: &mut State<'_>,
        class: &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        if self.is_mixed {
            return self.process_mixed(state, &class.parsed, found, packet);
        }
        let before = found.map(|slot| state.get(slot));
        let verdict = self.middlebox.process(state, &class.parsed, found, packet);
        let after = state.find(class.index, class.key).map(|slot| state.get(slot));
        self.notebook.borrow_mut().push(Deed::Ran {
            shard: state.shard(),
            packet: Some((plain::id_of(packet), verdict)),
            before,
            after,
        });
        verdict
    }

    fn expire(&mut self, state: &mut State<'_>, slot: Slot) {
        if self.is_mixed {
            return self.middlebox.expire(state, slot);
        }
        let before = state.get(slot);
        self.middlebox.expire(state, slot);
        let after = state.find(0, before.key(0)).map(|slot| state.get(slot));
        self.notebook.borrow_mut().push(Deed::Ran {
            shard: state.shard(),
            packet: None,
            before: Some(before),
            after,
        });
    }
}
