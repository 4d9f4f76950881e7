//! A transaction is taken whole or refused whole, whatever it does, and only a damaged owner stops.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_state::testing::{Network, Refused, first_entry, next_entry};
use keel_state::*;
use proptest::prelude::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const SHARD: ShardId = ShardId(0);
const IDLE: Duration = Duration::from_secs(30);

/// No two have the same port.
#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Lease {
    id: u32,
    port: u32,
    deadline: ShardTime,
    /// It reaches beyond any delta.
    note: [u32; 21],
}

impl Record for Lease {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(self.id.into())
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }
}

#[derive(Clone, Default)]
struct Taken {
    ports: BTreeSet<u32>,
    is_contradicted: bool,
}

impl Derived<Lease> for Taken {
    fn observe(&mut self, old: Option<&Lease>, new: Option<&Lease>) {
        assert!(old.is_none_or(|old| self.ports.remove(&old.port)), "a port was freed twice");
        self.is_contradicted |= new.is_some_and(|new| !self.ports.insert(new.port));
    }

    fn is_contradicted(&self) -> bool {
        self.is_contradicted
    }

    fn is_borne_out<'a>(&self, lease: &'a Lease, mut others: impl Iterator<Item = &'a Lease>) -> bool {
        others.any(|other| other.port == lease.port)
    }

    fn forget_contradiction(&mut self) {
        self.is_contradicted = false;
    }
}

/// A packet is a list of these: a lease's id, its port and its note.
type Step = [u32; 3];
/// In place of a port.
const REMOVE: u32 = 0;
const READ: u32 = 1;

struct Leasing;

impl NetworkFunction for Leasing {
    type Record = Lease;
    type Derived = Taken;
    type Parsed = ();
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(SHARD)
    }

    fn classify(&self, _: Side, _: &[u8]) -> Result<ClassifiedBy<Self>, Refused> {
        Ok(Classified { index: 0, key: Key(0), parsed: () })
    }

    fn process(
        &mut self,
        state: &mut Transaction<'_, Lease, Taken>,
        (): &(),
        _: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        for step in packet.chunks(size_of::<Step>()) {
            let [id, port, note] = Step::read_from_bytes(step).unwrap();
            let found = state.find(0, Key(id.into()));
            match port {
                REMOVE => found.into_iter().for_each(|slot| state.remove(slot)),
                READ => found.into_iter().for_each(|slot| assert_eq!(state.get(slot).id, id)),
                _ => {
                    let lease = Lease { id, port, deadline: state.now().after(IDLE), note: [note; 21] };
                    let slot = state.put(found, &lease).unwrap();
                    assert_eq!(state.get(slot), lease);
                }
            }
        }
        state.emit(Exit::Report, b"done");
        Ok(Fate::Leaves(Side::Outside))
    }
}

impl BurstFunction for Leasing {}

struct Cluster(Network<Leasing>);

impl Cluster {
    /// Node 0 owns the leases from 10 to `end`, each with the port of that number. Node 1 has them too, and node 2 is about to be filled.
    fn with_leases(end: u32, taken: Taken) -> Self {
        let store =
            move || Store::new(600, HashKey([0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344]), taken.clone());
        let (mut cluster, entry) =
            (Self(Network::new(3, Settings::new(1), || Leasing, store)), first_entry(&[0, 1]));
        cluster.0.may_refuse = true;
        (0..3).for_each(|node| cluster.0.adopt(node, SHARD, &entry));
        (10..end).for_each(|id| cluster.send(&[[id, id, 0]]));
        cluster.0.finish_work();
        cluster.0.emitted.clear();
        cluster.0.reports.clear();
        (0..3).for_each(|node| cluster.0.adopt(node, SHARD, &next_entry(&entry, &[0, 1, 2])));
        cluster
    }

    fn send(&mut self, steps: &[Step]) {
        self.0.inject(0, Side::Inside, steps.as_bytes());
    }

    fn refused(&self) -> u64 {
        let events = self.0.engines[0].events();
        assert_eq!(events.get(Event::DropRefused), events.get(Event::TransactionsRefused));
        events.get(Event::DropRefused)
    }

    fn leases(&self, node: usize) -> Vec<(Slot, Lease)> {
        let store = self.0.engines[node].store(SHARD).unwrap();
        let leases = Vec::from_iter(store.records_from(Slot(0)).map(|(slot, lease)| (slot, *lease)));
        assert_eq!(store.derived().ports, leases.iter().map(|(_, lease)| lease.port).collect());
        leases
    }

    /// So many packets leave, all copies agree, and every lease then expires.
    fn expect_to_end_well(mut self, packets: usize) {
        self.0.finish_work();
        assert_eq!((self.0.emitted.len(), self.0.reports.len()), (packets, packets));
        (1..3).for_each(|node| assert_eq!(self.leases(node), self.leases(0)));
        self.0.advance(2 * IDLE);
        self.0.finish_work();
        (0..3).for_each(|node| assert_eq!(self.leases(node), []));
    }
}

proptest! {
    #[test]
    fn one_that_contradicts_the_table_changes_nothing_on_any_copy(
        packets in prop::collection::vec(prop::collection::vec([10..26u32, 0..24u32, 0..2u32], 1..8), 1..12),
    ) {
        let (mut cluster, mut taken) = (Cluster::with_leases(20, Taken::default()), 0);
        for mut steps in packets {
            steps.iter_mut().filter(|[_, port, _]| *port < 10).for_each(|[_, port, _]| *port %= 2);
            let (before, refused) = (cluster.leases(0), cluster.refused());
            let pairs = |leases: &[(Slot, Lease)]| BTreeSet::from_iter(leases.iter().map(|(_, it)| (it.id, it.port)));
            let (mut model, mut is_sound) = (pairs(&before), true);
            for &[id, port, _] in steps.iter().filter(|[_, port, _]| *port != READ) {
                model.retain(|&(other, _)| other != id);
                is_sound &= model.iter().all(|&(_, other)| other != port);
                model.extend((port != REMOVE).then_some((id, port)));
            }
            cluster.send(&steps);
            prop_assert_eq!(cluster.refused() == refused, is_sound);
            if is_sound {
                prop_assert_eq!(pairs(&cluster.leases(0)), model);
            } else {
                prop_assert_eq!(cluster.leases(0), before);
            }
            taken += usize::from(is_sound);
        }
        cluster.expect_to_end_well(taken);
    }
}

#[test]
fn a_rehearsal_of_one_is_refused_too_and_leaves_no_trace() {
    let mut cluster = Cluster::with_leases(20, Taken::default());
    let (before, now) = (cluster.leases(0), cluster.0.now);
    let rehearsed = cluster.0.engines[0].rehearse(now, SHARD, &[], |_, state| {
        [30, 10, 31].map(|port| state.insert(&Lease { id: 100 + port, port, ..before[0].1 }))
    });
    assert_eq!((rehearsed, cluster.leases(0)), (Some(Err(Event::DropRefused)), before));
    cluster.send(&[[30, 30, 0]]);
    cluster.expect_to_end_well(1);
}

#[test]
#[should_panic = "this copy is damaged"]
fn an_owner_stops_if_no_record_bears_its_objection_out() {
    let damaged = Taken { ports: BTreeSet::from([99]), is_contradicted: false };
    Cluster::with_leases(20, damaged).send(&[[30, 99, 0]]);
}

#[test]
fn one_that_is_longer_than_a_datagram_is_taken() {
    let mut cluster = Cluster::with_leases(100, Taken::default());
    cluster.send(&[[200, 200, 0]]);
    cluster.send(&Vec::from_iter((10..60).map(|id| [id, id, 1])));
    cluster.send(&[[201, 201, 0]]);
    assert_eq!(cluster.leases(0).iter().filter(|(_, lease)| lease.note[0] == 1).count(), 50);
    cluster.expect_to_end_well(3);
}

#[test]
fn one_that_no_batch_can_take_is_refused() {
    for port in [REMOVE, READ] {
        let mut cluster = Cluster::with_leases(400, Taken::default());
        let before = cluster.leases(0);
        cluster.send(&Vec::from_iter((10..300).map(|id| [id, port, 0])));
        assert_eq!((cluster.refused(), cluster.leases(0)), (1, before));
        cluster.send(&[[10, 500, 0]]);
        cluster.expect_to_end_well(1);
    }
}
