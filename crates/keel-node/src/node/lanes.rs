//! Keeps the cards' keys and tables in step with the plan, and with the workers of the shards.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_packet::rss::{Abilities, Rss};
use keel_state::{ShardId, Side};
use tracing::{info, warn};

use super::Handle;
use crate::config::Config;
use crate::function::Plan;
use crate::wire::Card;
use crate::wire::lanes::{Choice, Trial};

/// Between looks. A change is made once two in a row agree, so that the moves of one decision take one rewrite.
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// Of whatever reads `wire.rss_file`.
const OF_READER: Abilities = Abilities { table_bits: 9, hashes_one_address: true };

struct Steerer {
    workers: usize,
    /// Both are by side.
    cards: [Option<Card>; 2],
    told: [Option<Rss>; 2],
    has_chosen: bool,
    file: Option<PathBuf>,
}

/// Starts a thread, if there is anything to tell.
pub(super) fn start(config: &Config, node: Handle) -> Result<()> {
    let (wire, workers) = (&config.wire, config.node.workers);
    let cards = [Side::Inside, Side::Outside].map(|side| Card::of(wire, side));
    let steerer =
        Steerer { workers, cards, told: [None, None], has_chosen: false, file: wire.rss_file.clone() };
    // That of an earlier run may name queues that this one lacks.
    steerer.file.iter().try_for_each(|file| steerer.write(file))?;
    if workers == 1 || steerer.file.is_none() && steerer.cards.iter().all(Option::is_none) {
        return Ok(());
    }
    if wire.shares_a_port() {
        warn!(
            "both sides are on one port, which has one RSS key, so workers pass packets to each other; give each side its own port"
        );
        return Ok(());
    }
    let shards = config.cluster.shards;
    super::spawn("lanes", move || steerer.run(&node, shards))
}

impl Steerer {
    fn run(mut self, node: &Handle, shards: u16) {
        let (mut tried, mut seen, mut in_force) = (None::<(Arc<dyn Plan>, _)>, Vec::new(), Vec::new());
        loop {
            std::thread::sleep(LOOK_AGAIN);
            let plan = node.plan();
            if tried.take_if(|(old, _)| !Arc::ptr_eq(old, &plan)).is_some() {
                in_force.clear();
            }
            let (_, trials) = tried.get_or_insert_with(|| (plan.clone(), self.try_keys(&*plan)));
            let worker_of = Vec::from_iter((0..shards).map(|shard| node.worker_of(ShardId(shard))));
            if std::mem::replace(&mut seen, worker_of) == seen && seen != in_force {
                self.tell(trials.each_ref().map(|trial| trial.choose(self.workers, &seen)));
                in_force.clone_from(&seen);
            }
        }
    }

    fn try_keys(&self, plan: &dyn Plan) -> [Trial; 2] {
        [Side::Inside, Side::Outside].map(|side| {
            let abilities = self.cards[side as usize].as_ref().map_or(OF_READER, Card::abilities);
            Trial::new(side, plan.card_keys(side, abilities), &plan.sample(side))
        })
    }

    fn tell(&mut self, choices: [Option<Choice>; 2]) {
        let is_first = !std::mem::replace(&mut self.has_chosen, true);
        for (side, choice) in [Side::Inside, Side::Outside].into_iter().zip(choices) {
            let (name, rss) = (name_of(side), choice.as_ref().map(|it| it.rss.clone()));
            if self.told[side as usize] == rss && !is_first {
                continue;
            }
            self.told[side as usize] = rss;
            let rss = self.told[side as usize].as_ref();
            let on_card =
                self.cards[side as usize].iter_mut().try_for_each(|card| card.set(rss, self.workers));
            match (on_card.and_then(|()| self.file.iter().try_for_each(|file| self.write(file))), choice) {
                (Err(error), _) => warn!("{error:#}; workers pass the {name}'s packets to each other"),
                (Ok(()), Some(Choice { right, .. })) => {
                    info!("the {name}'s card finds the worker for {:.1}% of addresses", 100.0 * right);
                }
                (Ok(()), None) => {
                    info!(
                        "no key finds the worker for most of the {name}'s addresses, so its card hashes flows"
                    )
                }
            }
        }
    }

    fn write(&self, file: &Path) -> Result<()> {
        let sides = [Side::Inside, Side::Outside].into_iter().zip(&self.told);
        let text = toml::to_string(&BTreeMap::from_iter(
            sides.filter_map(|(side, rss)| Some((name_of(side), rss.as_ref()?))),
        ))?;
        let draft = file.with_added_extension("new");
        std::fs::write(&draft, text)
            .and_then(|()| std::fs::rename(&draft, file))
            .with_context(|| format!("cannot write `wire.rss_file`, {}", file.display()))
    }
}

fn name_of(side: Side) -> &'static str {
    if side == Side::Inside { "inside" } else { "outside" }
}
