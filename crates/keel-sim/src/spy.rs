//! The real NAT and firewall, with a note taken of everything that they do.

use std::cell::RefCell;
use std::rc::Rc;

use keel_functions::{DropReason, Flow, Middlebox, Occupancy, Parsed};
use keel_state::{Classified, Fate, NetworkFunction, Record, ShardId, Side, Slot, Transaction};

use crate::packet::{PacketId, id_of};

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
}

pub type Notebook = Rc<RefCell<Vec<Deed>>>;

pub struct Spy {
    pub middlebox: Middlebox,
    pub notebook: Notebook,
}

type State<'a> = Transaction<'a, Flow, Occupancy>;

impl NetworkFunction for Spy {
    type Record = Flow;
    type Derived = Occupancy;
    type Parsed = Classified<Parsed>;
    type Drop = DropReason;

    fn steer(&self, side: Side, packet: &[u8]) -> Result<ShardId, DropReason> {
        self.notebook.borrow_mut().push(Deed::Met(id_of(packet)));
        self.middlebox.steer(side, packet)
    }

    fn classify(&self, side: Side, packet: &[u8]) -> Result<Classified<Self::Parsed>, DropReason> {
        let class = self.middlebox.classify(side, packet)?;
        Ok(Classified { index: class.index, key: class.key, parsed: class })
    }

    fn process(
        &mut self,
        state: &mut State<'_>,
        class: &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        let before = found.map(|slot| state.get(slot));
        let verdict = self.middlebox.process(state, &class.parsed, found, packet);
        let after = state.find(class.index, class.key).map(|slot| state.get(slot));
        self.notebook.borrow_mut().push(Deed::Ran {
            shard: state.shard(),
            packet: Some((id_of(packet), verdict)),
            before,
            after,
        });
        verdict
    }

    fn expire(&mut self, state: &mut State<'_>, slot: Slot) {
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
