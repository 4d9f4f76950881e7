//! What nodes and commands do around the middlebox: the steps of `keel apply`, resizes, failovers and the log's upkeep.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keel_functions::{
    BlockEvent, Explanation, Flow, FlowEvent, ForwardedPort, LogEntry, Note, Occupancy, OpenedFlow, Plan,
    Policy, Realm, SessionEvent, SessionReport, Settings, Sinks, Wide,
};
use keel_state::testing::table_of;
use keel_state::{Cut, Format, HashKey, ShardId, Side, Sizing, Slot, Store, Stores, TableSize};

use crate::rig::{CALENDAR_MS, Rig};
use crate::terms::Ends;

/// About what the lowest `cluster.mtu` leaves.
const MESSAGE_BYTES: usize = 1120;

type Table = Store<Flow<Wide>, Occupancy>;

/// Makes tables by the plan in force.
#[derive(Clone)]
struct Tables(Arc<Mutex<Arc<Plan>>>);

impl Stores<Flow<Wide>, Occupancy> for Tables {
    fn take(&mut self, size: Option<TableSize>) -> Table {
        let plan = self.0.lock().unwrap().clone();
        let size = size.unwrap_or(plan.table_size());
        Store::new(size.records as usize, HashKey([1, 2]), Occupancy::sized(plan, size.derived))
    }
}

pub struct Cluster {
    pub rig: Rig<Wide>,
    shards: u16,
    tables: Tables,
    sizing: Sizing,
}

/// A flow's ends and its external one, as `keel flows` lists them.
fn listed(flow: &Flow<Wide>) -> (Ends, SocketAddr) {
    let [inside, external, remote] = flow.listed_ends().map(Realm::unqualified);
    (Ends { protocol: flow.protocol(), realm: flow.realm(), inside, remote }, external)
}

impl Cluster {
    /// `None` if `keel check-config` would refuse the file, or warn of its forwards.
    pub fn plan_for(settings: Settings, shards: u16) -> Option<Plan> {
        let of_file = Plan::new(settings, shards).ok()?;
        // A node goes by the policy that it has stored.
        let plan = of_file.with_policy(of_file.policy()).ok()?;
        plan.check_far_ends_of_rules().ok()?;
        plan.check_places_of_forwards().ok().map(|()| plan)
    }

    pub fn new(plan: Plan, shards: u16, format: Format) -> Self {
        let (sizing, plan) = (Sizing::new(plan.table_size()), Arc::new(plan));
        let tables = Tables(Arc::new(Mutex::new(plan.clone())));
        let bounds =
            keel_state::Settings { message_bytes: MESSAGE_BYTES, ..keel_state::Settings::new(shards.into()) };
        let mut rig = Rig::with_stores(bounds, plan, tables.clone());
        rig.pair.set_sizing(sizing);
        rig.pair.lingers = true;
        rig.pair.use_format(format);
        Self { rig, shards, tables, sizing }
    }

    /// In seconds.
    pub fn now(&self) -> f64 {
        self.rig.pair.now().as_nanos() as f64 / 1e9
    }

    fn plan(&self) -> Arc<Plan> {
        self.rig.pair.owner().function().plan().clone()
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards).map(ShardId)
    }

    fn table(&self, shard: ShardId) -> &Table {
        self.rig.pair.owner().store(shard).unwrap()
    }

    /// The steps that `keel apply` would take, unless it would refuse, and whether it would ask for `--rejudge`.
    pub fn steps_to(&self, settings: Settings) -> Option<(Vec<Plan>, bool)> {
        let (running, wanted) = (self.plan(), Plan::new(settings, self.shards).ok()?);
        wanted.check_far_ends_of_rules().ok()?;
        let steps = Policy::steps(&running, &wanted).ok()?;
        let steps = Vec::from_iter(steps.iter().map(|it| running.with_policy(it).unwrap()));
        let last = steps.last().unwrap();
        let fits = self.shards().all(|shard| {
            let table = self.table(shard);
            table.records_from(Slot(0)).filter(|(_, it)| !it.is_session()).count() + last.sessions_per_shard()
                <= last.records_per_shard()
                && table.derived().usage(&running, shard).subscribers <= last.subscribers_per_shard()
        });
        let needs_rejudge = !last.has_subscribers_of(&running) || running.moved_subscriber(last).is_some();
        fits.then_some((steps, needs_rejudge))
    }

    /// Those of some `subscribers` that a plan puts in another shard, where they have a fixed address.
    pub fn moved_by(
        &self,
        next: &Plan,
        subscribers: impl Iterator<Item = std::net::Ipv4Addr>,
    ) -> Vec<String> {
        let is_moved = |&it: &_| self.plan().shard_of_subscriber(it) != next.shard_of_subscriber(it);
        subscribers.filter(is_moved).map(|it| it.to_string()).collect()
    }

    /// The last step's resize is left under way.
    pub fn apply(&mut self, steps: Vec<Plan>) {
        for (at, plan) in steps.into_iter().map(Arc::new).enumerate() {
            let size = plan.table_size();
            if at > 0 || size != self.sizing.target() {
                self.finish_work();
            }
            self.rig.pair.functions_mut().for_each(|it| it.set_plan(plan.clone()));
            *self.tables.0.lock().unwrap() = plan;
            while size != self.sizing.target() {
                self.sizing = self.sizing.towards(size);
                self.rig.pair.resize(|_| self.sizing);
                if size != self.sizing.target() {
                    self.finish_work();
                }
            }
        }
    }

    /// Returns the addresses that are retired, and still the cluster's.
    pub fn release(&mut self) -> Vec<keel_functions::AddressRange> {
        self.finish_work();
        let plan = self.rig.release();
        self.rig.pair.functions_mut().for_each(|it| it.set_plan(plan.clone()));
        plan.draining()
    }

    /// Lets the milliseconds pass in which backups fill and tables are resized.
    pub fn finish_work(&mut self) {
        self.rig.wait(0.002);
        if self.sizing.resize.is_none() {
            return;
        }
        let (target, began) = (self.sizing.target(), self.now());
        while self.shards().any(|shard| {
            [self.rig.pair.owner(), self.rig.pair.backup()]
                .iter()
                .any(|it| it.store(shard).unwrap().size() != target)
        }) {
            assert!(self.now() < began + 1.0, "a resize does not end");
            self.rig.wait(0.01);
        }
        self.rig.pair.resize(|epoch| {
            self.sizing = self.sizing.finished_in(epoch);
            self.sizing
        });
        self.rig.wait(0.002);
    }

    /// The new backup is left filling.
    pub fn fail_over(&mut self) {
        self.finish_work();
        self.rig.records();
        self.rig.pair.take_over();
    }

    pub fn refill_backup(&mut self) {
        self.finish_work();
        self.rig.pair.lingers = false;
        self.rig.pair.refill_backup();
        self.rig.pair.lingers = true;
    }

    /// Lets time pass until the next whole second.
    pub fn tick(&mut self) {
        self.rig.wait(self.now().floor() + 1.000_001 - self.now());

        let now_ms = CALENDAR_MS + (self.now() * 1000.0) as u64;
        self.rig.pair.functions_mut().for_each(|it| it.set_calendar(now_ms));
    }

    /// Gives the forwards their ports and the log its runs, as a node does every second.
    pub fn take_up_forwards(&mut self) {
        self.rig.tend_runs();
        let plan = self.plan();
        for shard in self.shards() {
            for forward in plan.forwards_in(shard) {
                if self.table(shard).derived().port_of(&plan, forward) == ForwardedPort::Free {
                    self.rig.pair.transact(shard, |function, state| _ = function.take_up(state, forward));
                }
            }
        }
    }

    /// Whether a log is still being begun or cleared away.
    pub fn is_switching_log(&self) -> bool {
        self.shards().any(|shard| self.table(shard).derived().left_of_log_switch(&self.plan()) > 0)
    }

    /// One pass through each table, as a node makes it meanwhile.
    pub fn switch_log(&mut self) {
        for shard in self.shards() {
            let mut next = Some(Slot(0));
            while let Some(from) = next {
                self.rig.pair.transact(shard, |function, state| {
                    let slot = table_of(state).records_from(from).next().map(|(slot, _)| slot);
                    next = slot.filter(|&it| function.switch_log(state, it).is_ok()).map(|it| Slot(it.0 + 1));
                });
            }
        }
    }

    /// Confirms what has been reported, and returns it.
    pub fn deliver_log(&mut self) -> (Vec<BlockEvent>, Vec<OpenedFlow>) {
        let (mut blocks, mut flows) = (Vec::new(), Vec::new());
        for (shard, report) in self.rig.pair.take_reports() {
            if let Some(event) = FlowEvent::from_report(&report) {
                self.rig.pair.transact(shard, |function, state| function.confirm_flow(state, &event));
                flows.push(event.flow());
            } else if let Some(event) = LogEntry::from_report(&report).unwrap().0.event() {
                for sink in [Sinks::DISK, Sinks::COLLECTOR] {
                    self.rig.pair.transact(shard, |function, state| function.confirm(state, &event, sink));
                }
                blocks.push(event);
            }
        }
        (blocks, flows)
    }

    pub fn explain(&mut self, side: Side, packet: &[u8]) -> Explanation {
        crate::rig::explain(&mut self.rig, side, packet)
    }

    fn flows_in(&self, shard: ShardId) -> impl Iterator<Item = &Flow<Wide>> {
        self.table(shard)
            .records_from(Slot(0))
            .map(|(_, it)| it)
            .filter(|it| it.is_flow() && !it.is_resting())
    }

    pub fn flows(&self, are_asleep: bool) -> HashSet<(Ends, SocketAddr)> {
        let all = self.shards().flat_map(|shard| self.flows_in(shard));
        all.filter(|it| it.is_asleep() == are_asleep).map(listed).collect()
    }

    /// By the present owner.
    pub fn woken(&self) -> u64 {
        self.rig.pair.owner().function().notes().get(Note::FlowsWoken)
    }

    /// One that is over at once.
    pub fn note_fault(&mut self) {
        self.rig.pair.set_cuts(&[Cut::Suspected]);
        self.rig.pair.set_cuts(&[]);
    }

    pub fn kill(&mut self, chosen: &[Ends]) {
        self.rig.end_flows(|it| chosen.contains(&listed(it).0));
    }

    /// Takes an accounting message about the subscriber of a flow.
    pub fn account(&mut self, ends: Ends, event: SessionEvent, customer: u32) {
        let flow = self.shards().flat_map(|shard| self.flows_in(shard)).find(|it| listed(it).0 == ends);
        let time_ms = CALENDAR_MS as i64 + (self.now() * 1000.0) as i64;
        let report = SessionReport {
            event,
            session: customer,
            account: customer,
            time_ms,
            came_ms: time_ms,
            is_dated: false,
            stamp_s: None,
            age_s: Some(0),
        };
        self.rig.account(flow.unwrap().subscriber_name(), report).unwrap();
    }

    /// The flows that may have to make room for callers after a flood.
    pub fn strays(&self) -> Vec<Ends> {
        let (owner, plan) = (self.rig.pair.owner(), self.plan());
        let of_shard = |shard| {
            let (now, plan) = (owner.owned_time(self.rig.pair.now(), shard).unwrap(), &plan);
            self.flows_in(shard).filter(move |it| plan.as_stray(now, it, Duration::from_secs(3)).is_some())
        };
        self.shards().flat_map(of_shard).map(|it| listed(it).0).collect()
    }

    /// A command that ends a flow with several connections may only make it due, so that it goes within a second.
    pub fn has_overdue_flows(&self) -> bool {
        let (owner, now) = (self.rig.pair.owner(), self.rig.pair.now());
        let is_due = |shard, flow| {
            owner.due_at(now, shard, flow).unwrap().millis_since(owner.owned_time(now, shard).unwrap()) <= 0
        };
        self.shards().any(|shard| self.flows_in(shard).any(|flow| !flow.is_asleep() && is_due(shard, flow)))
    }

    /// But for those of sessions, which last for days.
    pub fn records(&self) -> Vec<Flow<Wide>> {
        self.rig.records().into_iter().filter(|it| !it.is_session()).collect()
    }

    /// No copy may have another record left, or count anything.
    pub fn assert_is_empty(&self) {
        assert_eq!((self.records(), self.rig.live_flows()), (vec![], 0));
        for shard in self.shards() {
            for engine in [self.rig.pair.owner(), self.rig.pair.backup()] {
                let occupancy = engine.store(shard).unwrap().derived();
                let usage = occupancy.usage(&self.plan(), shard);
                assert_eq!(
                    [usage.subscribers, usage.blocks_taken, usage.left_of_log_switch, occupancy.backlog()],
                    [0; 4]
                );
            }
        }
    }
}
