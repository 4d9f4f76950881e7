//! A replicated middlebox, and a TCP connection through it.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use keel_functions::{
    DropReason, Explanation, Flow, FormerFlows, Handover, Layout, Middlebox, Narrow, Obstacle, Occupancy,
    Plan, Policy, SessionReport, Settings, SubscriberName,
};
use keel_packet::tcp::Kind;
use keel_packet::{Headers, Transport};
use keel_state::testing::Pair;
use keel_state::{Engine, HashKey, NetworkFunction, ShardId, Side, Slot, Store, Stores};
use strum::VariantArray;

use crate::wire::{self, CLIENT, SERVER, Tcp};

/// It stands still.
pub const CALENDAR_MS: u64 = 1_800_000_000_000;

/// Small tables and one external address, with the settings in `changes` put over them.
pub fn settings(changes: &str) -> Settings {
    let base = "subscribers = { prefixes = ['100.64.0.0/10'], max = 2000 }
                flows = { max = 70000 }
                nat = { pool = ['198.18.0.1'] }";
    let mut all: toml::Table = base.parse().unwrap();
    for (name, changed) in changes.parse::<toml::Table>().unwrap() {
        let section = all.entry(name).or_insert(toml::Table::new().into());
        section.as_table_mut().unwrap().extend(changed.as_table().unwrap().clone());
    }
    all.try_into().unwrap()
}

pub struct Rig<L: Layout = Narrow> {
    pub pair: Pair<Middlebox<L>>,
    shards: u16,
}

impl Rig {
    pub fn new(changes: &str) -> Self {
        Self::sharded(1, changes)
    }

    pub fn sharded(shards: u16, changes: &str) -> Self {
        Self::in_layout(shards, changes)
    }
}

impl<L: Layout> Rig<L> {
    pub fn in_layout(shards: u16, changes: &str) -> Self {
        let plan = Arc::new(Plan::new(settings(changes), shards).unwrap());
        Self::with_occupancy(shards, plan.clone(), move || Occupancy::new(plan.clone()))
    }

    /// The first owner's table is the first to be made.
    pub fn with_occupancy(
        shards: u16,
        plan: Arc<Plan>,
        occupancy: impl Fn() -> Occupancy + Clone + Send + 'static,
    ) -> Self {
        let records = plan.records_per_shard();
        Self::with_stores(keel_state::Settings::new(shards.into()), plan, move || {
            Store::new(records, HashKey([1, 2]), occupancy())
        })
    }

    pub fn with_stores(
        bounds: keel_state::Settings,
        plan: Arc<Plan>,
        stores: impl Stores<Flow<L>, Occupancy> + Clone + 'static,
    ) -> Self {
        let mut seed = 0;
        let function = move || {
            seed += 1;
            let mut middlebox = Middlebox::new(plan.clone(), [seed; 32]);
            middlebox.set_calendar(CALENDAR_MS);
            middlebox
        };
        Self { pair: Pair::with_settings(bounds, function, stores), shards: bounds.shards as u16 }
    }

    /// All that leaves, each with its side, and the reason if a drop was counted.
    pub fn outcome(&mut self, side: Side, packet: &[u8]) -> (Vec<(Side, Vec<u8>)>, Option<DropReason>) {
        let before = self.pair.owner().drops().clone();
        let left = self.pair.send(side, packet);
        let counted = |reason: &&DropReason| self.pair.owner().drops().get(**reason) > before.get(**reason);
        (left, DropReason::VARIANTS.iter().find(counted).copied())
    }

    /// The packet as it leaves by the other side, or the one reason that was counted for it.
    pub fn send(&mut self, side: Side, packet: &[u8]) -> Result<Vec<u8>, DropReason> {
        let (mut left, dropped) = self.outcome(side, packet);
        left.retain(|(left_by, _)| *left_by == side.opposite());
        assert_eq!(left.len(), usize::from(dropped.is_none()), "a packet either leaves or is counted");
        dropped.map_or_else(|| Ok(left.remove(0).1), Err)
    }

    /// The same, but a SYN-ACK that leaves only as a bare acknowledgement counts as refused.
    pub fn send_as_it_is(&mut self, side: Side, packet: &[u8]) -> Result<Vec<u8>, DropReason> {
        let left = self.send(side, packet)?;
        if wire::has_lost_syn(packet, &left) { Err(DropReason::OutOfWindow) } else { Ok(left) }
    }

    /// Sends a packet from inside, and returns the source that it leaves with.
    pub fn outbound(&mut self, packet: &[u8]) -> Result<SocketAddrV4, DropReason> {
        self.send_as_it_is(Side::Inside, packet).map(|packet| wire::ends(&packet).0)
    }

    /// Sends a packet from outside, and returns the destination that it leaves with.
    pub fn inbound(&mut self, packet: &[u8]) -> Result<SocketAddrV4, DropReason> {
        self.send_as_it_is(Side::Outside, packet).map(|packet| wire::ends(&packet).1)
    }

    /// Sends a UDP packet to the server, and returns its external end.
    pub fn open(&mut self, from: SocketAddrV4) -> Result<SocketAddrV4, DropReason> {
        self.outbound(&wire::udp(from, SERVER))
    }

    /// Sends a SYN to the server, which refuses it.
    pub fn open_and_close(&mut self, from: SocketAddrV4) -> Result<(), DropReason> {
        let external = self.outbound(&Tcp::syn(0).between(from, SERVER))?;
        self.inbound(&Tcp::rst(0).ack(1).between(SERVER, external)).map(drop)
    }

    /// Gives the owner the policy of these settings, as `keel apply` would. The backup does not hear of it.
    pub fn apply(&mut self, changes: &str) -> Arc<Plan> {
        let running = self.pair.owner().function().plan().clone();
        let steps = Policy::steps(&running, &Plan::new(settings(changes), self.shards).unwrap()).unwrap();
        let plan = Arc::new(running.with_policy(steps.last().unwrap()).unwrap());
        self.pair.transact(ShardId(0), |function, _| function.set_plan(plan.clone()));
        plan
    }

    /// Releases the retired addresses that nobody is left on, as `keel apply` would next.
    pub fn release(&mut self) -> Arc<Plan> {
        let (owner, shards) = (self.pair.owner(), (0..self.shards).map(ShardId));
        let running = owner.function().plan();
        let vacated: Vec<_> =
            shards.flat_map(|shard| owner.store(shard).unwrap().derived().vacated(running, shard)).collect();
        let plan = Arc::new(running.with_policy(&Policy::releasing(running, &vacated)).unwrap());
        self.pair.transact(ShardId(0), |function, _| function.set_plan(plan.clone()));
        plan
    }

    /// Fails over to a backup that has the owner's policy.
    pub fn take_over(&mut self) {
        let plan = self.pair.owner().function().plan().clone();
        self.pair.take_over();
        self.pair.transact(ShardId(0), |function, _| function.set_plan(plan.clone()));
    }

    /// Ends the chosen flows, as `keel flows kill` would.
    pub fn end_flows(&mut self, is_chosen: impl Fn(&Flow<L>) -> bool) {
        for shard in (0..self.shards).map(ShardId) {
            let records =
                self.pair.owner().store(shard).unwrap().records_from(Slot(0)).map(|(_, flow)| *flow);
            for flow in records
                .filter(|it| (it.is_flow() || it.is_lease()) && !it.is_resting() && is_chosen(it))
                .collect::<Vec<_>>()
            {
                self.pair.transact(shard, |function, state| assert!(function.end(state, &flow)));
            }
        }
    }

    /// Ends what the owner's policy forbids, as `keel apply --rejudge` would, and returns the number that it would show.
    pub fn rejudge(&mut self) -> usize {
        self.rejudge_amid(|_, _| {})
    }

    /// The same in pages of one record. `before_page` is given those of a shard that are yet to be judged.
    pub fn rejudge_amid(&mut self, mut before_page: impl FnMut(&mut Self, &[Flow<L>])) -> usize {
        let (plan, mut ended) = (self.pair.owner().function().plan().clone(), 0);
        for shard in (0..self.shards).map(ShardId) {
            let store = self.pair.owner().store(shard).unwrap();
            let listed =
                Vec::from_iter(store.records_from(Slot(0)).map(|(_, it)| store.derived().listed(it)));
            let is_chosen = |it: &Flow<L>| {
                it.is_flow() && it.has_former() || (it.is_flow() || it.is_lease()) && plan.forbids(shard, it)
            };
            let chosen = Vec::from_iter(listed.into_iter().filter(is_chosen));
            for (at, flow) in chosen.iter().enumerate() {
                before_page(self, &chosen[at..]);
                self.pair
                    .transact(shard, |it, state| ended += usize::from(it.end_forbidden(state, &plan, flow)));
            }
        }
        ended
    }

    /// Takes an accounting message, as the owners of its subscriber's flows and of its session do.
    pub fn account(&mut self, subscriber: SubscriberName, report: SessionReport) -> Result<(), Obstacle> {
        let plan = self.pair.owner().function().plan().clone();
        let (shard, mut ended) = (plan.shard_of_inside(subscriber.network().addr()).unwrap(), None);
        self.pair.transact(shard, |function, state| {
            ended = (!function.has_flows_of(state, subscriber.id()).unwrap()).then_some(FormerFlows::All);
        });
        let offer = |rig: &mut Self, ended| {
            let mut outcome = None;
            rig.pair.transact(plan.shard_of_session(subscriber), |function, state| {
                outcome = Some(function.note_session(state, subscriber, &[report], ended));
            });
            outcome.unwrap()
        };
        let former = match offer(self, ended) {
            Err(Obstacle::Flows(former)) => former,
            outcome => return outcome,
        };
        let mut handover = Handover::new(subscriber.id(), former);
        self.hand_over(shard, &mut handover, usize::MAX);
        offer(self, Some(handover.ended()))
    }

    /// Takes up to the `most` steps, and returns how many.
    pub fn hand_over(&mut self, shard: ShardId, handover: &mut Handover<L>, most: usize) -> usize {
        let mut steps = 0;
        while steps < most && !handover.is_done() {
            self.pair.transact(shard, |function, state| {
                function.hand_over(state, handover).expect("the table has groups")
            });
            steps += 1;
        }
        steps
    }

    /// Brings the runs in the log into line with the policy, as the node does by itself.
    pub fn tend_runs(&mut self) {
        for shard in (0..self.shards).map(ShardId) {
            let owner = self.pair.owner();
            for run in owner.store(shard).unwrap().derived().runs_to_tend(owner.function().plan(), shard) {
                let mut goes_on = true;
                while goes_on {
                    self.pair.transact(shard, |function, state| goes_on = function.tend_run(state, run));
                }
            }
        }
    }

    pub fn wait(&mut self, seconds: f64) {
        self.pair.advance(Duration::from_secs_f64(seconds));
    }

    /// Every record that can expire. All must be the same on the backup.
    pub fn records(&self) -> Vec<Flow<L>> {
        let of = |engine| -> Vec<Flow<L>> {
            self.stores(engine).flat_map(|store| store.records_from(Slot(0))).map(|(_, flow)| *flow).collect()
        };
        let records = of(self.pair.owner());
        assert_eq!(records, of(self.pair.backup()));
        records.into_iter().filter(|record| !record.is_event_count()).collect()
    }

    /// The number of flows that is reported, which must be the same on the backup.
    pub fn live_flows(&self) -> usize {
        let of = |engine| self.stores(engine).map(Store::flows).sum();
        assert_eq!(of(self.pair.owner()), of(self.pair.backup()));
        of(self.pair.owner())
    }

    /// How many flows a fault keeps beyond their timeouts, which must be the same on the backup.
    pub fn sleepers(&self) -> usize {
        let of = |engine| self.stores(engine).map(Store::sleepers).sum::<usize>();
        let marked = self.records().into_iter().filter(Flow::is_asleep).count();
        assert_eq!([of(self.pair.owner()), of(self.pair.backup())], [marked; 2]);
        marked
    }

    fn stores<'a>(
        &self,
        engine: &'a Engine<Middlebox<L>>,
    ) -> impl Iterator<Item = &'a Store<Flow<L>, Occupancy>> {
        (0..self.shards).map(|shard| engine.store(ShardId(shard)).unwrap())
    }
}

pub fn explain(rig: &mut Rig<impl Layout>, side: Side, packet: &[u8]) -> Explanation {
    let now = rig.pair.now();
    let engine = rig.pair.owner_mut();
    match engine.function().steer(side, packet) {
        Err(reason) => reason.into(),
        Ok(shard) => engine
            .rehearse(now, shard, packet, |function, state| {
                function.explain(state, side, false, packet, [7; 32])
            })
            .unwrap()
            .unwrap(),
    }
}

pub const PASS: Result<(), DropReason> = Ok(());
pub const OUT_OF_WINDOW: Result<(), DropReason> = Err(DropReason::OutOfWindow);

/// The TCP flow between [`CLIENT`] and [`SERVER`].
pub struct Connection {
    pub rig: Rig,
    external: SocketAddrV4,
    /// The side and the two numbers of each SYN that has passed.
    syns: BTreeSet<(usize, u32, Option<u32>)>,
}

impl Connection {
    /// A segment may be as long as IP allows.
    pub fn new(changes: &str) -> Self {
        Self {
            rig: Rig::new(&format!("path.mtu = 65535\n{changes}")),
            external: CLIENT,
            syns: BTreeSet::new(),
        }
    }

    /// After a handshake: the client is at 1,000,001, the server at 5,000,001, and each window is 10,000.
    pub fn established(changes: &str) -> Self {
        let mut connection = Self::new(changes);
        assert_eq!(connection.client(Tcp::syn(1_000_000)), PASS);
        assert_eq!(connection.server(Tcp::syn(5_000_000).ack(1_000_001)), PASS);
        assert_eq!(connection.client(Tcp::at(1_000_001).ack(5_000_001)), PASS);
        connection
    }

    pub fn client(&mut self, segment: Tcp) -> Result<(), DropReason> {
        let packet = segment.between(CLIENT, SERVER);
        self.external = self.rig.outbound(&packet)?;
        self.note_syn(Side::Inside, &packet);
        Ok(())
    }

    pub fn server(&mut self, segment: Tcp) -> Result<(), DropReason> {
        let packet = segment.between(SERVER, self.external);
        assert_eq!(self.rig.inbound(&packet)?, CLIENT);
        self.note_syn(Side::Outside, &packet);
        Ok(())
    }

    fn note_syn(&mut self, side: Side, packet: &[u8]) {
        if let Ok(Transport::Tcp(segment)) = Headers::parse(packet).map(|it| it.transport)
            && matches!(segment.kind, Kind::Syn { .. })
        {
            self.syns.insert((side as usize, segment.sequence, segment.acknowledgement));
        }
    }

    pub fn flow(&self) -> Flow {
        let records = self.rig.records();
        let (flows, others): (Vec<_>, Vec<_>) = records.into_iter().partition(Flow::is_flow);
        let &[flow] = &flows[..] else { panic!("there is not exactly one flow") };
        // One handshake needs exactly one record, and each further SYN or answer at most one more.
        assert!(
            others.len() <= self.syns.len().saturating_sub(2).min(4) && !others.iter().any(Flow::holds_port),
            "the others are no former connections"
        );
        flow
    }

    /// The connection that was [established](Self::established) has been replaced by one whose subscriber sends `next`.
    /// The old numbers must be refused at once, and touch nothing. Their record must be gone by its own timeout.
    pub fn assert_has_replaced_the_first(&mut self, next: Tcp) {
        for wait_s in [0.0, 121.0, 7321.0] {
            self.rig.wait(wait_s);
            let records = self.rig.records();
            for len in [0, 1] {
                assert_eq!(self.server(Tcp::at(5_000_001).ack(1_000_001).data(len)), OUT_OF_WINDOW);
            }
            assert_eq!(self.rig.records(), records);
            assert_eq!(self.client(next.clone()), PASS);
        }
        assert_eq!(self.rig.records().len(), 1);
    }

    pub fn state(&self) -> &'static str {
        self.flow().state_name()
    }
}
