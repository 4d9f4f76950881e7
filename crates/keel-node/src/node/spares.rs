//! Keeps empty tables ready, with their memory touched, for the shards that a failure will bring.
//!
//! Faulting memory in takes about a second a gigabyte, and a failover has a fraction of a second for everything.

use std::any::Any;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use anyhow::Result;
use keel_memory::{Chunk, Untouched};
use keel_state::{Derived, HashKey, Record, RecordShape, Store, Stores, TableSize};
use tracing::warn;

use crate::admin::{NodeMemory, ShardCopy};
use crate::config::Config;
use crate::config::memory::{self, CopyMemory};
use crate::function::{Plan, RecordOf, Service};
use crate::process::spawn;

/// Between two looks at the free memory, while a resize waits for some.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(1);
/// This part of every shard's bound on its retained log is kept touched in advance. That lasts for some tenths of a second after a failure.
const TOUCHED_LOG_DIVISOR: usize = 32;
/// What has been taken of it is replaced this often.
const TOUCH_LOG_EVERY: Duration = Duration::from_millis(50);

/// A [`Store`] of any function.
trait Table: Any + Send {
    fn size(&self) -> TableSize;
    fn touch(&mut self);
    fn recycle(self: Box<Self>) -> Option<Box<dyn Table>>;
}

impl<R: Record, D: Derived<R>> Table for Store<R, D> {
    fn size(&self) -> TableSize {
        Store::size(self)
    }

    fn touch(&mut self) {
        Store::touch(self);
    }

    fn recycle(self: Box<Self>) -> Option<Box<dyn Table>> {
        Some(Box::new(Store::recycle(*self)?))
    }
}

/// How one function's tables are made.
#[derive(Clone, Copy)]
pub(super) struct TableKind {
    record: RecordShape,
    make: fn(&dyn Plan, TableSize) -> Box<dyn Table>,
}

impl TableKind {
    pub fn of<S: Service>() -> Self {
        Self {
            record: RecordShape::of::<RecordOf<S>>(),
            make: |plan, size| {
                Box::new(Store::new(
                    size.records as usize,
                    HashKey(rand::random()),
                    S::derived(plan.downcast(), size.derived),
                ))
            },
        }
    }
}

/// Never more than one for each table, for each registration, or for each reading of the policy.
enum News {
    Wanted(usize),
    Plan(Arc<dyn Plan>),
    /// A worker waits for a table of this size, to resize one of its own.
    Awaited(TableSize),
    /// A worker found no spare, and made its own.
    Made(Untouched),
    Retired(Box<dyn Table>),
}

#[derive(Clone)]
pub(super) struct Spares {
    kind: TableKind,
    shelf: Arc<Mutex<Shelf>>,
    has_memory: Arc<AtomicBool>,
    news: mpsc::Sender<News>,
}

struct Shelf {
    /// The tables' [own](own_plan).
    plan: Arc<dyn Plan>,
    /// What that gives each table.
    size: TableSize,
    memory: CopyMemory,
    ready: Vec<Box<dyn Table>>,
    /// Whether a [`News::Awaited`] is on its way.
    is_awaited: bool,
}

/// How many copies each of `nodes` holds once another has failed.
fn share_after_failure(shards: usize, copies: usize, nodes: usize) -> usize {
    (copies * shards).div_ceil(nodes.max(3) - 1).min(shards)
}

/// A plan with the policy of the `workers`' one, and the other settings of `base`, that shares no memory with the first.
///
/// An owner makes a record by the workers' plan, and checks it by its table's. Were the two one, a flipped bit would pass that
/// check, and every backup would give up its table at the record.
fn own_plan(base: &dyn Plan, workers: Arc<dyn Plan>) -> Arc<dyn Plan> {
    // A function's own check may depend on more than its settings.
    base.with_policy(workers.policy()).unwrap_or(workers)
}

impl Shelf {
    fn new(plan: Arc<dyn Plan>, kind: TableKind) -> Self {
        let (size, memory) = (plan.table_size(), CopyMemory::new(&*plan, kind.record));
        Self { plan, size, memory, ready: Vec::new(), is_awaited: false }
    }

    fn take(&mut self, is_wanted: impl Fn(TableSize) -> bool) -> Option<Box<dyn Table>> {
        let at = self.ready.iter().rposition(|table| is_wanted(table.size()))?;
        Some(self.ready.swap_remove(at))
    }
}

impl Spares {
    /// Returns once there are tables for a node's share in a cluster of `nodes`. A node that took shards sooner
    /// would hold up their owners at every page fault.
    pub fn start(config: &Config, kind: TableKind, nodes: usize) -> Result<Self> {
        let (news, inbox) = mpsc::channel();
        let keel_cluster::Settings { shards, copies, .. } = config.control_settings();
        // Until placement says exactly.
        let wanted = share_after_failure(shards, copies, nodes);
        let shelf = Shelf::new(own_plan(&*config.plan, config.plan.clone()), kind);
        let (size, memory) = (shelf.size, shelf.memory);
        let spares = Self { kind, shelf: Arc::new(Mutex::new(shelf)), has_memory: Arc::default(), news };
        // The workers' CPUs have nothing else to do yet.
        let tables = spares.add_side_by_side(size, wanted, config.node.workers);
        let touched_log = tables * memory.retained_log / TOUCHED_LOG_DIVISOR;
        Chunk::prepare(touched_log);
        // Making a table takes the keeper far longer than that lasts.
        spawn("log-memory", move || {
            loop {
                std::thread::sleep(TOUCH_LOG_EVERY);
                Chunk::prepare(touched_log);
            }
        })?;
        let keeper = spares.clone();
        spawn("spares", move || keeper.keep(&inbox, tables, wanted))?;
        Ok(spares)
    }

    /// Says how many tables to keep, those in use included.
    pub fn want(&self, tables: usize) {
        self.tell(News::Wanted(tables));
    }

    /// Has the spares replaced, if this is a later plan that gives them another size.
    pub fn set_plan(&self, plan: Arc<dyn Plan>) {
        self.tell(News::Plan(plan));
    }

    /// How many more shards there is memory for, beside the copies `in_use`, if every one retained all the log it may. Also all
    /// the memory that there is for shards.
    pub fn room(&self, in_use: &[ShardCopy]) -> (usize, NodeMemory) {
        let (available, retained) = (memory::available(), in_use.iter().map(|copy| copy.retained_bytes));
        let for_shards = available.saturating_add(memory::resident());
        let shelf = self.shelf();
        let room = shelf.memory.room(available, shelf.ready.len(), retained);
        (room, NodeMemory { for_shards, record: self.kind.record })
    }

    /// Whether there was memory for another table, when the last that was wanted had been made. It waits for no lock.
    pub fn has_memory(&self) -> bool {
        self.has_memory.load(Ordering::Relaxed)
    }

    /// The most log that one copy retains for kept copies.
    pub fn retained_log_bound(&self) -> usize {
        self.shelf().memory.retained_log
    }

    fn keep(&self, inbox: &mpsc::Receiver<News>, mut tables: usize, mut wanted: usize) {
        let mut has_memory = true;
        loop {
            let Shelf { size, memory, .. } = *self.shelf();
            let has_more =
                tables >= wanted && memory.room(memory::available(), 0, std::iter::repeat_n(0, tables)) > 0;
            self.has_memory.store(has_more, Ordering::Relaxed);
            match if tables < wanted && has_memory { inbox.try_recv().ok() } else { inbox.recv().ok() } {
                Some(News::Wanted(now)) => (wanted, has_memory) = (now, true),
                Some(News::Plan(plan)) => {
                    (tables, has_memory) = (tables.saturating_sub(self.take_up(plan)), true)
                }
                Some(News::Awaited(size)) => {
                    let is_ready = self.shelf().ready.iter().any(|table| table.size() == size);
                    match is_ready {
                        true => {}
                        false if self.add(size) => tables += 1,
                        false => std::thread::sleep(WAIT_FOR_MEMORY),
                    }
                    self.shelf().is_awaited = false;
                    // It is no surplus.
                    continue;
                }
                Some(News::Made(pages)) => {
                    pages.touch();
                    tables += 1;
                }
                Some(News::Retired(store)) if store.size() != size => {
                    (tables, has_memory) = (tables - 1, true)
                }
                // Memory that is given back has to be faulted in again, and both slow the workers down.
                Some(News::Retired(store)) => match store.recycle() {
                    Some(store) => self.stock(store),
                    None => {
                        warn!(
                            "a table that is no longer needed may be damaged, so a new one takes its place"
                        );
                        tables -= 1;
                    }
                },
                None if self.add(size) => tables += 1,
                None => has_memory = false,
            }
            while tables > wanted {
                // Freeing it takes a while too, and must not be done under the lock.
                let Some(_surplus) = self.shelf().ready.pop() else { break };
                tables -= 1;
            }
        }
    }

    /// Returns how many spares it has freed, because no shard will want their size.
    fn take_up(&self, plan: Arc<dyn Plan>) -> usize {
        let last = self.shelf().plan.clone();
        if plan.policy().version <= last.policy().version {
            return 0;
        }
        let new = Shelf::new(own_plan(&*last, plan), self.kind);
        let mut shelf = self.shelf();
        let (ready, outdated) =
            shelf.ready.drain(..).partition::<Vec<_>, _>(|table| table.size() == new.size);
        *shelf = Shelf { ready, is_awaited: shelf.is_awaited, ..new };
        drop(shelf);
        outdated.len()
    }

    /// Returns false if there is no memory for it. A spare is not worth being killed for.
    fn add(&self, size: TableSize) -> bool {
        let memory = self.shelf().memory;
        if memory.room(memory::available(), 0, std::iter::empty()) == 0 {
            warn!(
                "there is no memory for the tables that a failure or a resize would need; add memory or nodes, or lower `flows.max`"
            );
            return false;
        }
        self.stock(self.make(size));
        true
    }

    /// Adds up to `most` tables on so many `threads`, and returns how many there was memory for.
    fn add_side_by_side(&self, size: TableSize, most: usize, threads: usize) -> usize {
        // Each thread would count on memory that the others are about to take.
        let CopyMemory { table, retained_log } = self.shelf().memory;
        let most = most.min(memory::available().saturating_sub(retained_log) / table);
        let add_from = |first| (first..most).step_by(threads).take_while(|_| self.add(size)).count();
        std::thread::scope(|scope| {
            let adding = Vec::from_iter((0..threads).map(|first| scope.spawn(move || add_from(first))));
            adding.into_iter().map(|thread| thread.join().expect("it does not panic")).sum()
        })
    }

    fn stock(&self, mut store: Box<dyn Table>) {
        store.touch();
        self.shelf().ready.push(store);
    }

    fn make(&self, size: TableSize) -> Box<dyn Table> {
        let plan = self.shelf().plan.clone();
        (self.kind.make)(&*plan, size)
    }

    fn shelf(&self) -> std::sync::MutexGuard<'_, Shelf> {
        self.shelf.lock().expect("nothing panics under this lock")
    }

    fn tell(&self, news: News) {
        self.news.send(news).expect("the keeper runs for as long as the process");
    }
}

fn unbox<R: Record, D: Derived<R>>(table: Box<dyn Table>) -> Store<R, D> {
    *(table as Box<dyn Any>).downcast().expect("the tables are of the worker's kind")
}

impl<R: Record, D: Derived<R>> Stores<R, D> for Spares {
    fn take(&mut self, size: Option<TableSize>) -> Store<R, D> {
        let size = size.unwrap_or_else(|| self.shelf().size);
        let spare = self.shelf().take(|it| it == size);
        unbox(spare.unwrap_or_else(|| {
            // It is used at once. Each page that the keeper has not touched by then stops the worker.
            let (table, pages) = Untouched::of(|| self.make(size));
            self.tell(News::Made(pages));
            table
        }))
    }

    fn try_take(&mut self, size: TableSize) -> Option<Store<R, D>> {
        let mut shelf = self.shelf();
        let spare = shelf.take(|it| it == size);
        if spare.is_none() && !std::mem::replace(&mut shelf.is_awaited, true) {
            self.tell(News::Awaited(size));
        }
        spare.map(unbox)
    }

    fn retire(&mut self, store: Store<R, D>) {
        self.tell(News::Retired(Box::new(store)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As `keel init` makes it: 48 nodes, with 12 shards each.
    fn tables_with(nodes: usize) -> usize {
        share_after_failure(576, 2, nodes)
    }

    #[test]
    fn a_node_that_joins_a_whole_cluster_prepares_its_whole_share() {
        assert_eq!(tables_with(48), 25);
    }

    fn spares_of_four_nodes() -> (Config, Spares) {
        let text = include_str!("../../../../examples/keel.toml").replace("# shards = 48", "shards = 96");
        let config =
            Config::parse::<crate::config::AnyFunction>(&text, |_| Ok("0".repeat(64).parse()?)).unwrap();
        let kind = TableKind {
            record: RecordShape { bytes: 8, indexes: 1 },
            make: |_, _| Box::new(crate::testing::table()),
        };
        let spares = Spares::start(&config, kind, 4).unwrap();
        (config, spares)
    }

    /// Four nodes have many more shards than the usual dozen each.
    #[test]
    fn a_cluster_with_many_shards_for_each_worker_has_spare_tables() {
        assert_eq!(spares_of_four_nodes().1.shelf().ready.len(), 64);
    }

    #[test]
    fn tables_are_never_made_from_the_workers_plan() {
        let (config, spares) = spares_of_four_nodes();
        assert!(!Arc::ptr_eq(&spares.shelf().plan, &config.plan));
        let mut policy = config.plan.policy().clone();
        policy.version += 1;
        let next = config.plan.with_policy(&policy).unwrap();
        spares.take_up(next.clone());
        let own = spares.shelf().plan.clone();
        assert!(own.policy() == next.policy() && !Arc::ptr_eq(&own, &next));
    }
}
