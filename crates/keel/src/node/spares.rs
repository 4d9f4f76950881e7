//! Keeps empty tables ready, with their memory touched, for the shards that a failure will bring.
//!
//! Faulting memory in takes about a second a gigabyte, and a failover has a fraction of a second for everything.

use std::sync::{Arc, Mutex, mpsc};

use anyhow::Result;
use keel_functions::{Flow, Occupancy, Plan};
use keel_state::{HashKey, Stores};

use crate::config::Config;

type Store = keel_state::Store<Flow, Occupancy>;

/// The most that a cluster is expected to have been created with.
const SHARDS_PER_WORKER: usize = 16;

/// Never more than one for each table, or for each registration.
enum News {
    Nodes(usize),
    /// A worker found no spare, and made its own.
    Made,
    Retired(Box<Store>),
}

#[derive(Clone)]
pub(super) struct Spares {
    plan: Arc<Plan>,
    ready: Arc<Mutex<Vec<Store>>>,
    news: mpsc::Sender<News>,
}

impl Spares {
    /// Returns once there are tables for a node's share in a cluster of `nodes`. A node that took shards sooner
    /// would hold up their owners at every page fault.
    pub fn start(config: &Config, nodes: usize) -> Result<Self> {
        let (news, inbox) = mpsc::channel();
        let spares = Self { plan: config.plan.clone(), ready: Arc::default(), news };
        let keel_cluster::Settings { shards, copies, .. } = config.control_settings();
        // What a node holds once another has failed.
        // The first nodes of a large cluster expect the rest.
        let least_nodes = (shards / (SHARDS_PER_WORKER * config.node.workers)).max(3);
        let wanted = move |nodes: usize| (copies * shards).div_ceil(nodes.max(least_nodes) - 1).min(shards);
        let tables = wanted(nodes);
        (0..tables).for_each(|_| spares.add());
        let keeper = spares.clone();
        super::spawn("spares".to_owned(), move || keeper.keep(&inbox, nodes, tables, wanted))?;
        Ok(spares)
    }

    pub fn set_nodes(&self, nodes: usize) {
        self.tell(News::Nodes(nodes));
    }

    fn keep(
        &self,
        inbox: &mpsc::Receiver<News>,
        mut nodes: usize,
        mut tables: usize,
        wanted: impl Fn(usize) -> usize,
    ) {
        loop {
            let news = if tables < wanted(nodes) { inbox.try_recv().ok() } else { inbox.recv().ok() };
            match news {
                Some(News::Nodes(now)) => nodes = now,
                Some(News::Made) => tables += 1,
                Some(News::Retired(mut store)) => {
                    // Memory that is given back has to be faulted in again, and both slow the workers down.
                    store.clear();
                    store.touch();
                    self.ready().push(*store);
                }
                None => {
                    self.add();
                    tables += 1;
                }
            }
            while tables > wanted(nodes) {
                // Freeing it takes a while too, and must not be done under the lock.
                let Some(_surplus) = self.ready().pop() else { break };
                tables -= 1;
            }
        }
    }

    fn add(&self) {
        let mut store = self.make();
        store.touch();
        self.ready().push(store);
    }

    fn make(&self) -> Store {
        Store::new(self.plan.records_per_shard(), HashKey(rand::random()), Occupancy::new(self.plan.clone()))
    }

    fn ready(&self) -> std::sync::MutexGuard<'_, Vec<Store>> {
        self.ready.lock().expect("nothing panics under this lock")
    }

    fn tell(&self, news: News) {
        self.news.send(news).expect("the keeper runs for as long as the process");
    }
}

impl Stores<Flow, Occupancy> for Spares {
    fn take(&mut self) -> Store {
        let spare = self.ready().pop();
        spare.unwrap_or_else(|| {
            // Its pages fault in as they are used: slower for a while, but at once.
            self.tell(News::Made);
            self.make()
        })
    }

    fn retire(&mut self, store: Store) {
        self.tell(News::Retired(Box::new(store)));
    }
}
