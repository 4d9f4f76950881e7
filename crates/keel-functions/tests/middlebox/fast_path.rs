//! The fast path against the general one: the same bursts go through a middlebox with it, and through one without.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use keel_functions::{DropReason, Flow, Layout, Middlebox, Narrow, Occupancy, Parsed, Plan, State};
use keel_state::testing::Pair;
use keel_state::{
    BurstFunction, Classified, Engine, Fate, HashKey, NetworkFunction, Record, ShardId, Side, Slot, Store,
};
use proptest::prelude::*;
use zerocopy::{FromZeros, IntoBytes};

use crate::rig::settings;
use crate::wire::{self, CLIENT, SERVER, Tcp, subscriber};

/// A middlebox that leaves every packet to the general path.
pub struct General<L = Narrow>(pub Middlebox<L>);

/// Passes these methods on to the middlebox.
macro_rules! pass_on {
    ($(fn $name:ident(&$($mutable:ident)? _ $(, $argument:ident: $kind:ty)*) $(-> $result:ty)?;)*) => {$(
        fn $name(&$($mutable)? self $(, $argument: $kind)*) $(-> $result)? {
            self.0.$name($($argument),*)
        }
    )*};
}

impl<L: Layout> NetworkFunction for General<L> {
    type Record = Flow<L>;
    type Derived = Occupancy;
    type Parsed = Parsed;
    type Drop = DropReason;

    pass_on! {
        fn steer(&_, side: Side, packet: &[u8]) -> Result<ShardId, DropReason>;
        fn classify(&_, side: Side, packet: &[u8]) -> Result<Classified<Parsed, L::Key>, DropReason>;
        fn process(&mut _, state: &mut State<'_, L>, parsed: &Parsed, found: Option<Slot>, packet: &mut [u8]) -> Result<Fate, DropReason>;
        fn take_splice(&mut _) -> Option<keel_state::Splice>;
        fn consumed(&_) -> Option<u64>;
        fn idle_timeout(&_, record: &Flow<L>) -> Option<keel_state::Timeout>;
        fn longest_idle_timeout(&_) -> Option<keel_state::Timeout>;
        fn fixed_lifetime(&_, record: &Flow<L>) -> Option<Duration>;
        fn may_sleep(&_, record: &Flow<L>) -> bool;
        fn rescheduled(&_, record: &Flow<L>, deadline: keel_state::ShardTime, is_asleep: bool) -> Flow<L>;
        fn frees_room_at(&_, derived: &Occupancy, record: &Flow<L>) -> Option<keel_state::ShardTime>;
        fn give_way(&mut _, state: &mut State<'_, L>, slot: Slot);
        fn is_short_of_room(&_, derived: &Occupancy, records: usize) -> bool;
        fn outlives_expiry(&_, record: &Flow<L>) -> bool;
        fn use_format(&mut _, format: keel_state::Format);
        fn begin_owning(&mut _, shard: ShardId);
        fn expire(&mut _, state: &mut State<'_, L>, slot: Slot);
    }
}

/// It names the same kinds and ties, so that the flows of a burst take their turns in the same order.
impl<L: Layout> BurstFunction for General<L> {
    const TURNS: [Option<usize>; keel_state::KINDS] = Middlebox::<L>::TURNS;

    pass_on! {
        fn ordinary_kind(&_, parsed: &Parsed) -> Option<usize>;
        fn tie(&_, class: &Classified<Parsed, L::Key>) -> u32;
    }
}

const FLOWS: usize = 4;
pub const SHARDS: u16 = 2;

/// A packet of one flow. Even flows are TCP, and odd ones UDP.
#[derive(Clone, Debug)]
struct Step {
    flow: usize,
    side: Side,
    /// Most values make a plain segment.
    flag: u8,
    /// From where the flow has got to.
    skip: i32,
    len: usize,
    window: u16,
    /// How often it is sent, back to back.
    times: usize,
}

fn step() -> impl Strategy<Value = Step> {
    let skip = prop_oneof![12 => Just(0), 1 => -200..200, 1 => any::<i32>()];
    (0..FLOWS, any::<bool>(), 0..24u8, skip, 0..40usize, any::<u16>(), 1..4usize).prop_map(
        |(flow, is_inside, flag, skip, len, window, times)| {
            let side = if is_inside { Side::Inside } else { Side::Outside };
            Step { flow, side, flag, skip, len, window, times }
        },
    )
}

/// The two ends of one flow.
struct Ends {
    inside: SocketAddrV4,
    external: SocketAddrV4,
    /// By side.
    next: [u32; 2],
}

impl Ends {
    fn packet(&mut self, step: &Step) -> Vec<u8> {
        let (from, to) =
            if step.side == Side::Inside { (self.inside, SERVER) } else { (SERVER, self.external) };
        if step.flow % 2 == 1 {
            return wire::udp_with(from, to, &vec![7; step.len]);
        }
        let (sequence, acknowledged) = (
            self.next[step.side as usize].wrapping_add_signed(step.skip),
            self.next[step.side.opposite() as usize],
        );
        let segment = match step.flag {
            0..3 if step.side == Side::Inside => Tcp::syn(sequence.wrapping_sub(1)).scale(3),
            0..3 => Tcp::syn(sequence.wrapping_sub(1)).scale(2).ack(acknowledged),
            3 => Tcp::fin(sequence).ack(acknowledged),
            4 => Tcp::rst(sequence),
            _ => Tcp::at(sequence).ack(acknowledged).window(step.window).data(step.len),
        };
        if step.skip == 0 {
            self.next[step.side as usize] = sequence.wrapping_add(segment.len as u32);
        }
        segment.between(from, to)
    }
}

pub fn pair<L: Layout, F: BurstFunction<Record = Flow<L>, Derived = Occupancy>>(
    plan: &Arc<Plan>,
    wrap: fn(Middlebox<L>) -> F,
) -> Pair<F> {
    let for_stores = plan.clone();
    let store = move || {
        Store::new(for_stores.records_per_shard(), HashKey([1, 2]), Occupancy::new(for_stores.clone()))
    };
    Pair::new(SHARDS, || wrap(Middlebox::new(plan.clone(), [1; 32])), store)
}

type Records<L> = Vec<(Slot, Flow<L>)>;

/// For each shard, its records and the number of flows that it reports.
pub fn state<L: Layout>(
    engine: &Engine<impl BurstFunction<Record = Flow<L>, Derived = Occupancy>>,
) -> Vec<(Records<L>, usize)> {
    let stores = (0..SHARDS).map(|shard| engine.store(ShardId(shard)).unwrap());
    stores
        .map(|store| (store.records_from(Slot(0)).map(|(slot, flow)| (slot, *flow)).collect(), store.flows()))
        .collect()
}

proptest! {
    #[test]
    fn the_fast_path_sends_the_same_packets_and_leaves_the_same_records(
        functions in prop::sample::select(&["", "nat.enabled = false", "firewall.enabled = false"]),
        bursts in prop::collection::vec((prop::collection::vec(step(), 1..12), 0..700u64), 1..40),
    ) {
        let pool = if functions.contains("nat") { "" } else { "nat.pool = ['198.18.0.1-198.18.0.2']" };
        let changes = format!("flows.max = 40\n timeouts = {{ udp_s = 1, tcp_s = 3, tcp_transitory_s = 1 }}\n {pool}\n {functions}");
        let plan = Arc::new(Plan::new(settings(&changes), SHARDS).unwrap());
        let (mut fast, mut general) = (pair::<Narrow, _>(&plan, |it| it), pair(&plan, General::<Narrow>));
        let ends = |flow| {
            let inside = subscriber(flow as u32 / 2, 5000 + flow as u16);
            Ends { inside, external: inside, next: [u32::MAX - 100, 5_000_000] }
        };
        let mut flows: [Ends; FLOWS] = std::array::from_fn(ends);
        for (steps, wait_ms) in bursts {
            let steps = steps.iter().flat_map(|step| std::iter::repeat_n(step, step.times));
            let packets: Vec<_> = steps.map(|step| (step.side, flows[step.flow].packet(step))).collect();
            let burst = || packets.iter().map(|(side, packet)| (*side, &packet[..]));
            prop_assert_eq!(fast.send_burst(burst()), general.send_burst(burst()));
            let expected = state(general.owner());
            prop_assert_eq!(&state(fast.owner()), &expected);
            prop_assert_eq!(&state(fast.backup()), &expected);
            prop_assert!(fast.owner().drops().iter().eq(general.owner().drops().iter()));
            for (_, flow) in expected.iter().flat_map(|(records, _)| records) {
                flows.iter_mut().filter(|ends| ends.inside == flow.inside()).for_each(|ends| ends.external = flow.external());
            }
            // Long enough, now and then, for a flow to be overdue or to rest.
            fast.advance(Duration::from_millis(wait_ms));
            general.advance(Duration::from_millis(wait_ms));
        }
    }
}

proptest! {
    /// The fast path takes a connection that has replaced others, once it has opened.
    #[test]
    fn the_fast_path_does_the_same_on_ports_that_are_used_again(
        steps in prop::collection::vec((0..3u32, 0..8u8, 0..1500u64), 1..40),
    ) {
        let plan = Arc::new(Plan::new(settings("flows.max = 40\n timeouts.tcp_s = 5\n nat.enabled = false"), SHARDS).unwrap());
        let (mut fast, mut general) = (pair::<Narrow, _>(&plan, |it| it), pair(&plan, General::<Narrow>));
        for (connection, choice, wait_ms) in steps {
            let number = connection << 28;
            let handshake = [
                (Side::Inside, Tcp::syn(number)),
                (Side::Outside, Tcp::syn(number).ack(number + 1)),
                (Side::Inside, Tcp::at(number + 1).ack(number + 1)),
            ];
            let segments = match choice {
                0 => &handshake[..2],
                1 | 2 => &handshake,
                3 | 4 => &handshake[2..],
                5 => &[(Side::Inside, Tcp::rst(number + 1))],
                _ => &[(Side::Outside, Tcp::at(number + 1).ack(number + 1))],
            };
            for (side, segment) in segments {
                let [from, to] = if *side == Side::Inside { [CLIENT, SERVER] } else { [SERVER, CLIENT] };
                let packet = segment.between(from, to);
                prop_assert_eq!(fast.send(*side, &packet), general.send(*side, &packet));
                prop_assert_eq!(state(fast.owner()), state(general.owner()));
            }
            fast.advance(Duration::from_millis(wait_ms));
            general.advance(Duration::from_millis(wait_ms));
        }
    }
}

/// A change between two records that are alike is shown to no index and to no count of ports.
#[test]
fn records_are_alike_only_if_no_one_or_two_bits_of_their_keys_or_their_standing_differ() {
    let seen = |flow: &Flow| (flow.key(0), flow.key(1), flow.is_resting(), flow.holds_port(), flow.opener());
    let old = Flow::new_zeroed();
    for bits in (0..8 * size_of::<Flow>()).flat_map(|one| (0..=one).map(move |other| [one, other])) {
        let mut new = old;
        bits.into_iter().for_each(|bit| new.as_mut_bytes()[bit / 8] |= 1 << (bit % 8));
        assert!(!old.is_alike(&new) || seen(&old) == seen(&new), "bits {bits:?}");
    }
}
