//! A network function that never makes the same table twice, so that a table's hash says where in the history it is.
//!
//! It stamps each packet with the version of the state that it saw.

use std::cell::RefCell;
use std::hash::Hasher;
use std::rc::Rc;
use std::time::Duration;

use keel_state::testing::{Refused, table_of};
use keel_state::{
    BurstFunction, Classified, Derived, Fate, HashKey, InPlace, Key, NetworkFunction, Record, ShardId,
    ShardTime, Side, Slot, Store, Stores, Transaction,
};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::history::{Era, History, Version};
use crate::{Nanos, SECOND};

/// Records that many flows' transactions touch, as a subscriber's is. Their keys follow all flows' and ports'.
const SHARED: std::ops::Range<u32> = 1 << 20..(1 << 20) + 3;

pub type Table = Store<Flow, Ports>;
type State<'a> = Transaction<'a, Flow, Ports>;

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Packet {
    pub shard: u16,
    /// An index into [`Verb::MIX`].
    pub verb: u16,
    pub flow: u32,
    pub saw: Version,
    /// It stays behind when the packet is parked.
    pub payload: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verb {
    Touch,
    Read,
    Remove,
    TouchShared,
    ChangePort,
}

impl Verb {
    pub const MIX: [Self; 10] = {
        let mut mix = [Self::Touch; 10];
        (mix[0], mix[1], mix[2], mix[3]) = (Self::Read, Self::Remove, Self::TouchShared, Self::ChangePort);
        mix
    };
}

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Flow {
    reserved: u32,
    flow: u32,
    port: u32,
    deadline: ShardTime,
    /// No two writes have the same.
    serial: u64,
    /// The deadline by the world's own clock.
    pub ends: Nanos,
    /// It changes now and then, so that deltas are of several sizes.
    ballast: [u64; 4],
}

impl Flow {
    fn new(flow: u32, port: u32) -> Self {
        Self { flow, port, ..Self::new_zeroed() }
    }

    fn is_shared(&self) -> bool {
        SHARED.contains(&self.flow)
    }

    fn hash(&self, slot: Slot) -> u64 {
        let mut hasher = std::hash::DefaultHasher::new();
        hasher.write_u32(slot.0);
        hasher.write(self.as_bytes());
        hasher.finish()
    }
}

impl Record for Flow {
    type Key = Key;

    const INDEXES: usize = 2;

    fn key(&self, index: usize) -> Key {
        Key([self.flow, self.port][index].into())
    }

    fn is_alike(&self, other: &Self) -> bool {
        (self.flow, self.port) == (other.flow, other.port)
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }
}

/// Which ports are in use.
pub struct Ports(Vec<bool>);

impl Ports {
    fn first_free(&self) -> u32 {
        self.0.iter().position(|used| !used).expect("there are more ports than slots") as u32
    }
}

impl Derived<Flow> for Ports {
    fn observe(&mut self, old: Option<&Flow>, new: Option<&Flow>) {
        for (flow, used) in [(old, false), (new, true)] {
            if let Some(flow) = flow.filter(|flow| !flow.is_shared()) {
                let was_used = std::mem::replace(&mut self.0[flow.port as usize], used);
                assert_ne!(was_used, used, "port {} was taken or freed twice", flow.port);
            }
        }
    }
}

/// Tables that are used again, as a node's are.
pub struct Tables {
    pub capacity: usize,
    pub key: HashKey,
    pub spare: Vec<Table>,
}

impl Stores<Flow, Ports> for Tables {
    fn take(&mut self, _: Option<keel_state::TableSize>) -> Table {
        let fresh = || Store::new(self.capacity, self.key, Ports(vec![false; self.capacity + 1]));
        self.spare.pop().unwrap_or_else(fresh)
    }

    fn retire(&mut self, mut table: Table) {
        table.clear();
        self.spare.push(table);
    }
}

/// Zero for an empty table.
pub fn table_hash(table: &Table) -> u64 {
    table.records_from(Slot(0)).fold(0, |hash, (slot, flow)| hash ^ flow.hash(slot))
}

/// What a node's function knows of one shard.
#[derive(Clone, Copy)]
pub struct Tenure {
    pub era: Era,
    pub epoch: u32,
    /// The table's version and hash, while the node owns it.
    pub owned: Option<(Version, u64)>,
}

pub struct Stamper {
    pub history: Rc<RefCell<History>>,
    pub tenures: Vec<Tenure>,
    pub idle: Nanos,
}

impl Stamper {
    /// Tells the history that this node serves from `table`, unless it knows.
    pub fn serve(&mut self, shard: ShardId, table: &Table) {
        let tenure = &mut self.tenures[shard.index()];
        tenure.owned.get_or_insert_with(|| {
            let mut ports = Ports(vec![false; table.derived().0.len()]);
            table.records_from(Slot(0)).for_each(|(_, flow)| ports.observe(None, Some(flow)));
            assert!(ports.0 == table.derived().0, "a new owner's ports do not follow from its records");
            let hash = table_hash(table);
            (self.history.borrow_mut().branch(tenure.era, tenure.epoch, hash), hash)
        });
    }

    fn advance(&mut self, shard: ShardId, change: u64) {
        let tenure = &mut self.tenures[shard.index()];
        let (version, hash) = tenure.owned.as_mut().expect("the history knows of this owner");
        version.step += 1;
        *hash ^= change;
        self.history.borrow_mut().record(tenure.era, *hash, *version);
    }

    fn stamp(&self, shard: ShardId, packet: &mut [u8]) {
        let (version, _) = self.tenures[shard.index()].owned.expect("the history knows of this owner");
        version.write_to_prefix(&mut packet[std::mem::offset_of!(Packet, saw)..]).unwrap();
    }

    fn refreshed(&self, flow: Flow, now: ShardTime) -> Flow {
        let mut history = self.history.borrow_mut();
        let serial = history.next_serial();
        let idle = if flow.flow.is_multiple_of(3) && !flow.is_shared() { self.idle } else { 600 * SECOND };
        let ballast = if serial.is_multiple_of(3) { [!serial; 4] } else { flow.ballast };
        let deadline = now.after(Duration::from_nanos(idle));
        Flow { serial, ends: history.now + idle, deadline, ballast, ..flow }
    }

    /// This and the next two return the change in the table's hash.
    fn write(&self, state: &mut State<'_>, found: Option<Slot>, flow: Flow) -> u64 {
        let old = found.map_or(0, |slot| state.get(slot).hash(slot));
        let new = self.refreshed(flow, state.now());
        old ^ new.hash(state.put(found, &new).expect("there is room"))
    }

    fn touch_shared(&self, state: &mut State<'_>, key: u32) -> u64 {
        let found = state.find(0, Key(key.into()));
        self.write(state, found, Flow::new(key, key))
    }

    /// It touches a shared record too, or the table could be as it once was.
    fn remove(&self, state: &mut State<'_>, slot: Slot) -> u64 {
        let flow = state.get(slot);
        state.remove(slot);
        flow.hash(slot) ^ self.touch_shared(state, SHARED.start + flow.flow % SHARED.len() as u32)
    }

    fn open(&self, state: &mut State<'_>, flow: u32) -> Result<u64, Refused> {
        let unmade = SHARED.filter(|&key| state.find(0, Key(key.into())).is_none()).count();
        if state.vacancies() <= unmade {
            return Err(Refused::Full);
        }
        let port = state.derived().first_free();
        assert!(state.find(1, Key(port.into())).is_none(), "port {port} would be given twice");
        let mut records = table_of(state).records_from(Slot(0));
        assert!(records.all(|(_, other)| other.flow != flow), "the index lacks flow {flow}");
        drop(records);
        Ok(self.write(state, None, Flow::new(flow, port)))
    }
}

impl NetworkFunction for Stamper {
    type Record = Flow;
    type Derived = Ports;
    type Parsed = (Verb, u32);
    type Drop = Refused;

    fn steer(&self, _: Side, packet: &[u8]) -> Result<ShardId, Refused> {
        Ok(ShardId(u16::read_from_prefix(packet).unwrap().0))
    }

    fn classify(&self, _: Side, packet: &[u8]) -> Result<Classified<(Verb, u32)>, Refused> {
        let mut whole = Packet::new_zeroed();
        whole.as_mut_bytes()[..packet.len()].copy_from_slice(packet);
        let parsed = (Verb::MIX[usize::from(whole.verb)], whole.flow);
        Ok(Classified { index: 0, key: Key(whole.flow.into()), parsed })
    }

    fn process(
        &mut self,
        state: &mut State<'_>,
        &(verb, flow): &(Verb, u32),
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        self.serve(state.shard(), table_of(state));
        let change = match (verb, found.map(|slot| (slot, state.get(slot)))) {
            (Verb::Read, _) | (Verb::Remove, None) => None,
            (_, None) => Some(self.open(state, flow)?),
            (Verb::Remove, Some((slot, _))) => Some(self.remove(state, slot)),
            (Verb::Touch, Some((_, old))) => Some(self.write(state, found, old)),
            (Verb::ChangePort, Some((_, old))) => {
                let port = state.derived().first_free();
                Some(self.write(state, found, Flow { port, ..old }))
            }
            (Verb::TouchShared, Some((_, old))) => {
                let own = self.write(state, found, old);
                Some(SHARED.fold(own, |change, key| change ^ self.touch_shared(state, key)))
            }
        };
        if let Some(change) = change {
            self.advance(state.shard(), change);
        }
        self.stamp(state.shard(), packet);
        Ok(Fate::Leaves(Side::Outside))
    }

    fn expire(&mut self, state: &mut State<'_>, slot: Slot) {
        self.serve(state.shard(), table_of(state));
        let early = state.get(slot).ends.saturating_sub(self.history.borrow().now);
        assert!(early == 0, "a record expired {early} ns early");
        let change = self.remove(state, slot);
        self.advance(state.shard(), change);
    }
}

impl BurstFunction for Stamper {
    fn headers_len(&self, _: Side, _: &[u8]) -> Option<usize> {
        Some(std::mem::offset_of!(Packet, payload))
    }

    fn ordinary_kind(&self, &(verb, _): &(Verb, u32)) -> Option<usize> {
        (verb == Verb::Touch).then_some(0)
    }

    fn process_in_place(
        &mut self,
        found: InPlace<'_, Flow>,
        parsed: &(Verb, u32),
        packet: &mut [u8],
    ) -> Option<Side> {
        // A new owner's first packet goes where the whole table can be seen.
        self.tenures[found.shard.index()].owned.filter(|_| self.ordinary_kind(parsed).is_some())?;
        let old = std::mem::replace(found.record, self.refreshed(*found.record, found.now));
        self.advance(found.shard, old.hash(found.slot) ^ found.record.hash(found.slot));
        self.stamp(found.shard, packet);
        Some(Side::Outside)
    }
}
