//! Gives up a flooded address for a while: moves its subscribers, and has the routers drop its packets.
//!
//! The owner of the address's shard decides, and tells the other nodes. Then all do the same, so no failover undoes it. None of it
//! is in the policy, whose versions stay the operator's.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use keel_cluster::Registration;
use keel_functions::{Layout, Middlebox, Plan};
use keel_node::admin::Credentials;
use keel_node::node::Handle;
use keel_state::{Engine, Member};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::board::{Board, list};
use crate::admin::{Filter, Hold, Holds};
use crate::block_log::ask;
use crate::config::Blackhole;
use crate::config::Config;
use crate::node::walk;
use crate::plan::{NodePlan, within};
use crate::steering::Routes;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// For another node to take the news.
const PATIENCE: Duration = Duration::from_secs(1);
/// For the routers to follow a withdrawal, unless the hold itself is shorter.
const REST: Duration = Duration::from_secs(60);
/// That of RFC 7999.
const COMMUNITY: &str = "(65535, 666)";

pub(super) struct Defence {
    node: Handle,
    credentials: Credentials,
    board: Board,
    /// A node without these decides and announces nothing, but still avoids what the others have given up.
    settings: Option<Blackhole>,
    routes: Option<Routes>,
    /// The news that each other node has taken.
    told: BTreeMap<Member, u64>,
    variant: Option<Variant>,
    /// The announced addresses whose flows this node has ended.
    cleared: BTreeSet<Ipv4Addr>,
}

/// The plan that the workers go by in place of `base`.
struct Variant {
    base: Arc<Plan>,
    avoided: Vec<Ipv4Addr>,
    plan: Arc<Plan>,
}

impl Defence {
    pub fn new(config: &Config, node: Handle, board: Board) -> Self {
        let settings = config.floods.blackhole.clone();
        let routes =
            settings.as_ref().map(|it| Routes::new("floods.blackhole", &it.routes_file, &it.bird_socket));
        let (told, variant, cleared) = Default::default();
        Self { node, credentials: config.credentials(), board, settings, routes, told, variant, cleared }
    }

    pub async fn run<L: Layout>(mut self) {
        loop {
            let mut troubles = self.decide::<L>().await;
            self.consult_peers().await;
            let avoided = self.board.state().blackholes.avoided();
            let needed = match self.avoid::<L>().await {
                Ok(()) => within(&*self.node.plan()).needed_among(&avoided),
                Err(error) => {
                    troubles
                        .push(format!("the policy cannot do without the blackholed addresses: {error:#}"));
                    avoided.into_iter().map(|it| (it, "the policy needs it")).collect()
                }
            };
            for (address, why) in needed {
                self.board.state().blackholes.cut_short(Instant::now(), address);
                troubles.push(format!("{address} does not stay blackholed, since {why}"));
            }
            let announced = self.board.state().blackholes.announced(Instant::now());
            if let Err(error) = self.announce(&announced).await {
                troubles.push(format!("blackholes cannot be announced or withdrawn: {error:#}"));
            }
            self.board.state().troubles = troubles;
            self.cleared.retain(|it| announced.contains(it));
            for address in announced {
                if !self.cleared.contains(&address) && self.end_flows(address).await.is_some() {
                    self.cleared.insert(address);
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Returns why some flooded addresses are not given up.
    async fn decide<L: Layout>(&self) -> Vec<String> {
        let Some(settings) = &self.settings else { return Vec::new() };
        let (flooded, mut kept) =
            (self.board.state().flooded(settings.pps.get().into()), BTreeMap::<_, Vec<_>>::new());
        let plan = within(&*self.node.plan()).clone();
        for address in flooded {
            if let Some(shard) = plan.shard_of_external(address) {
                let owns =
                    move |engine: &mut Engine<Middlebox<L>>, now| engine.owned_time(now, shard).is_some();
                if self.node.ask_worker(self.node.worker_of(shard), owns).await != Some(true) {
                    continue;
                }
            }
            let (now, blackholes) = (Instant::now(), &mut self.board.state().blackholes);
            let hold = Hold { address, left: settings.hold(), rest: settings.hold().min(REST) };
            match plan.check_may_avoid(address, &blackholes.avoided()) {
                Err(why) => kept.entry(why).or_default().push(address),
                // While the routers still deliver the flood, the hold goes on.
                _ if blackholes
                    .list(now)
                    .iter()
                    .any(|it| it.address == address && 2 * it.left > hold.left) => {}
                _ if blackholes.add(now, hold, false) => warn!(%address, "a flooded address is blackholed"),
                _ => {}
            }
        }
        let words = |(why, addresses): (_, Vec<_>)| {
            Some(format!("{} cannot be blackholed, since {why}", list(addresses.iter())?))
        };
        kept.into_iter().filter_map(words).collect()
    }

    /// Tells those that have yet to hear the news, and releases what has rested.
    async fn consult_peers(&mut self) {
        if self.board.state().blackholes.avoided().is_empty() {
            return;
        }
        let Some((present, absent)) = self.node.contacts().await else { return };
        let (holds, news) = {
            let (now, blackholes) = (Instant::now(), &mut self.board.state().blackholes);
            for address in blackholes.release(now, !absent.is_empty()) {
                info!(%address, "an address that was blackholed is given out again");
            }
            (blackholes.list(now), blackholes.news)
        };
        self.told.retain(|run, _| present.iter().any(|it| it.member == *run));
        let tell = |peer: Registration| {
            let (credentials, request) = (self.credentials.clone(), Holds(holds.clone()));
            async move {
                timeout(PATIENCE, ask(&peer, &credentials, &request)).await.ok()?.ok().map(|()| peer.member)
            }
        };
        let telling = JoinSet::from_iter(
            present.into_iter().filter(|it| self.told.get(&it.member) != Some(&news)).map(tell),
        );
        for peer in telling.join_all().await.into_iter().flatten() {
            self.told.insert(peer, news);
            self.board.state().blackholes.note_shared(&holds);
        }
    }

    /// Keeps the workers off the avoided addresses.
    async fn avoid<L: Layout>(&mut self) -> Result<()> {
        let avoided = self.board.state().blackholes.avoided();
        // This comes first, so that no version after `base` goes on avoiding an address that has been released.
        self.node.plan().downcast::<NodePlan>().avoided().retain(|it| avoided.contains(it));
        let base = within(&*self.node.plan()).clone();
        let plan = match &self.variant {
            None if avoided.is_empty() => return Ok(()),
            Some(_) if avoided.is_empty() => base.clone(),
            Some(known) if Arc::ptr_eq(&known.base, &base) && known.avoided == avoided => known.plan.clone(),
            _ => {
                let (base, avoided) = (base.clone(), avoided.clone());
                Arc::new(spawn_blocking(move || base.avoiding(&avoided)).await??)
            }
        };
        self.node.plan().downcast::<NodePlan>().avoided().clone_from(&avoided);
        let mut have_all = true;
        for worker in 0..self.node.workers() {
            let plan = plan.clone();
            let vary = |engine: &mut Engine<Middlebox<L>>, _| engine.function_mut().vary_plan(plan);
            let replaced = self.node.ask_worker(worker, vary).await;
            have_all &= replaced.is_some();
            // Flows may have opened by the plan before.
            if replaced.flatten().is_some() {
                self.cleared.clear();
            }
        }
        self.variant = (!avoided.is_empty() || !have_all).then_some(Variant { base, avoided, plan });
        Ok(())
    }

    async fn announce(&mut self, addresses: &[Ipv4Addr]) -> Result<()> {
        let Some(mut routes) = self.routes.take() else { return Ok(()) };
        let route =
            |address| format!("route {address}/32 blackhole {{ bgp_community.add({COMMUNITY}); }};\n");
        let text = String::from_iter(addresses.iter().map(route));
        let (outcome, routes) = spawn_blocking(move || (routes.set(&text), routes)).await?;
        self.routes = Some(routes);
        outcome
    }

    /// They would get no answer, and while they last their mappings keep new flows on the address. So do the mappings of PCP.
    /// `None` unless this node owns it.
    async fn end_flows(&self, address: Ipv4Addr) -> Option<()> {
        let plan = self.node.plan();
        let selection = Filter { external: Some((address.into(), None)), ..Filter::default() }.selection();
        let shard = within(&*plan).shard_of_external(address)?;
        let ended = self.node.end_flows(shard, plan.chooser(&selection, true)?, walk::BETWEEN_PIECES).await?;
        info!(%address, ended, "the flows of a blackholed address have been ended");
        Some(())
    }
}
