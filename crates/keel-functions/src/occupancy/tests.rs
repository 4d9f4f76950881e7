//! No flipped bit in an owner's occupancy makes it send a record that its backup cannot take.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::prelude::*;
use zerocopy::{FromBytes, IntoBytes};

use super::*;
use crate::nat::PortChooser;
use crate::{Policy, Settings};

const SHARD: ShardId = ShardId(1);
/// Two that it was founded with, and two that were added.
const ADDRESSES: usize = 4;

/// Flips the bit that comes after so many of those which it is shown.
pub(super) struct Flip(Option<usize>);

impl Flip {
    pub fn any_of<'a, T: FromBytes + IntoBytes + 'a>(&mut self, values: impl IntoIterator<Item = &'a mut T>) {
        for byte in values.into_iter().flat_map(T::as_mut_bytes) {
            *byte ^= self.0.filter(|&bit| bit < 8).map_or(0, |bit| 1 << bit);
            self.0 = self.0.and_then(|bit| bit.checked_sub(8));
        }
    }

    fn any_of_address(&mut self, address: &mut Ipv4Addr) {
        let mut octets = address.octets();
        self.any_of(&mut octets);
        *address = octets.into();
    }
}

/// Returns whether there is such a bit, among those that decide who gets an entry or a port.
fn flip_bit(occupancy: &mut Occupancy, bit: usize) -> bool {
    let mut flip = Flip(Some(bit));
    flip.any_of([&mut occupancy.addresses.start, &mut occupancy.addresses.end]);
    occupancy.places.expose(&mut flip);
    occupancy.added.iter_mut().for_each(|address| flip.any_of_address(address));
    for (mut address, mut place) in std::mem::take(&mut occupancy.places_of_added) {
        flip.any_of_address(&mut address);
        flip.any_of([&mut place]);
        occupancy.places_of_added.insert(address, place);
    }
    occupancy.subscribers.expose(&mut flip);
    occupancy.ports.expose(ADDRESSES, &mut flip);
    flip.0.is_none()
}

/// Each address has two blocks of three ports.
fn plan() -> Arc<Plan> {
    let [founded, grown] = ["", ", '198.18.1.0/30'"].map(|added| {
        let text = format!(
            "subscribers = {{ prefixes = ['100.64.0.0/10'], max = 6 }}
             flows = {{ max = 500 }}
             nat = {{ pool = ['198.18.0.0/30'{added}], first_port = 65529, port_block = 3 }}"
        );
        Plan::new(toml::from_str::<Settings>(&text).unwrap(), 2).unwrap()
    });
    Arc::new(founded.with_policy(Policy::steps(&founded, &grown).unwrap().last().unwrap()).unwrap())
}

struct Owner {
    occupancy: Occupancy,
    records: Vec<Flow>,
    chooser: PortChooser,
    random: StdRng,
    /// It has blamed a record for what its own damage caused, and so would have gone on serving.
    hides_damage: bool,
}

impl Owner {
    /// Adds a record or removes one, and returns that change unless it was refused.
    fn change(&mut self, plan: &Plan, subscribers: &[Ipv4Addr]) -> Option<[Option<Flow>; 2]> {
        if self.random.random_range(0..24) < self.records.len() {
            let old = self.records.swap_remove(self.random.random_range(0..self.records.len()));
            self.occupancy.observe(Some(&old), None);
            return Some([Some(old), None]);
        }
        let subscriber = *subscribers.choose(&mut self.random)?;
        let protocol = *[Protocol::Tcp, Protocol::Udp, Protocol::Icmp].choose(&mut self.random)?;
        let occupancy = &mut self.occupancy;
        if occupancy.own_flows_and_records(subscriber.into()).1.is_none() && !occupancy.admits_subscriber() {
            return None;
        }
        let (external, _) = self
            .chooser
            .choose(
                plan.nat.as_ref()?,
                plan.class_of(subscriber).translation?,
                SHARD,
                occupancy,
                subscriber.into(),
                protocol,
            )
            .ok()?;
        let inside = SocketAddrV4::new(subscriber, 1);
        let new = Flow::aside(Class::Mapping, protocol as u8, [inside, external, inside]);
        occupancy.observe(None, Some(&new));
        self.hides_damage |= occupancy.is_contradicted && occupancy.is_borne_out(&new, self.records.iter());
        assert!(!occupancy.is_contradicted, "the store stops an owner at that");
        self.records.push(new);
        Some([None, Some(new)])
    }
}

/// Whether the backup takes all that the owner sends before that stops, unless there is no such bit.
fn backup_follows(plan: &Arc<Plan>, subscribers: &[Ipv4Addr], seed: u8, bit: usize) -> Option<bool> {
    let [occupancy, mut backup] = [(); 2].map(|()| {
        let mut occupancy = Occupancy::new(plan.clone());
        Derived::<Flow>::assign(&mut occupancy, SHARD);
        occupancy.subscribers.set_secret(seed.into());
        occupancy
    });
    let (chooser, random) = (PortChooser::new([seed; 32]), StdRng::seed_from_u64(seed.into()));
    let mut owner = Owner { occupancy, records: Vec::new(), chooser, random, hides_damage: false };
    for step in 0..500 {
        if step == 100 && !flip_bit(&mut owner.occupancy, bit) {
            return None;
        }
        match catch_unwind(AssertUnwindSafe(|| owner.change(plan, subscribers))) {
            Ok(Some([old, new])) => backup.observe(old.as_ref(), new.as_ref()),
            Ok(None) => {}
            Err(_) => return Some(step >= 100 && !owner.hides_damage),
        }
        if backup.is_contradicted {
            return Some(false);
        }
    }
    Some(true)
}

#[test]
fn no_flipped_bit_in_an_owners_occupancy_costs_a_backup_its_table() {
    let plan = plan();
    let hosts = (1..).map(|host| Ipv4Addr::new(100, 64, 0, host));
    let subscribers = Vec::from_iter(hosts.filter(|&it| plan.shard_of_subscriber(it) == SHARD).take(9));
    for seed in 0..3 {
        let outcomes = (0..).map_while(|bit| Some((bit, backup_follows(&plan, &subscribers, seed, bit)?)));
        let harmful = Vec::from_iter(outcomes.filter(|&(_, follows)| !follows).map(|(bit, _)| bit));
        assert_eq!(harmful, [0usize; 0], "seed {seed}");
    }
}

#[test]
fn an_added_address_that_has_lost_its_place_gets_no_second() {
    let mut occupancy = Occupancy::new(plan());
    let external = SocketAddrV4::new(Ipv4Addr::new(198, 18, 1, 0), 65_529);
    let [first, second] = [1, 2].map(|host| {
        let inside = SocketAddrV4::new(Ipv4Addr::new(100, 64, 0, host), 1);
        <Flow>::aside(Class::Mapping, Protocol::Udp as u8, [inside, external, inside])
    });
    occupancy.observe(None, Some(&first));
    occupancy.places_of_added.clear();
    assert!(catch_unwind(AssertUnwindSafe(|| occupancy.observe(None, Some(&second)))).is_err());
}
