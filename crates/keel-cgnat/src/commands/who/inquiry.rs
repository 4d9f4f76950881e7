//! Puts one question to a running cluster.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use keel_node::config::policy::FOUNDING;
use keel_state::ShardId;
use tokio::time::{Instant, sleep};

use super::finding::Finding;
use super::question::Question;
use crate::admin::{Client, Location, Request, Summary};
use crate::block_log::{Answer, CHECKPOINT_EVERY, Excerpt, Located, NO_LOG, Search, Subject, Survey};
use crate::process::calendar_ms;

pub(super) const NO_SUCH_PORT: &str = "that port is never given to anyone; check it";
/// How long to wait for the log to reach a time that is only just past, or nearly here.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(400);
/// Enough to keep many nodes' disks busy, and few enough that a week of their checkpoints fits in memory.
const SHARDS_AT_ONCE: usize = 16;

pub(super) struct Inquiry<'a> {
    pub client: &'a Client,
    pub summary: &'a Summary,
    pub question: Question,
}

impl Inquiry<'_> {
    pub async fn run(&self) -> Result<Finding> {
        let Self { client, summary, question } = *self;
        let (subject, times) = (question.subject, &question.times());
        let (location, (Located { mut blocks, damage }, silent)) =
            tokio::join!(client.locate(summary, subject), client.logged_blocks(summary, subject, times));
        ensure!(
            silent.len() < client.members().len() || !silent.iter().any(|why| why.contains(NO_LOG)),
            "there is no log of port blocks on any node that answers; set `log.directory` to keep one"
        );
        let Location { search: current, is_unused_port, policy } = location?;
        // This cluster's own may be too new for any file to tell of it.
        blocks.extend(current);
        if blocks.is_empty() {
            ensure!(!is_unused_port, crate::output::Refused(NO_SUCH_PORT.to_owned()));
            bail!(why_unknown(subject, silent.is_empty()));
        }
        let blocks = Vec::from_iter(blocks);
        let mut finding = match subject {
            // Only another policy, or another cluster, can have had a subscriber in another shard.
            Subject::Subscriber(address)
                if policy > FOUNDING || !self.is_all_kept(&blocks, current).await =>
            {
                self.survey(address, &blocks).await
            }
            _ => self.search_places(&blocks, current).await,
        };
        finding.damage.extend(damage);
        Ok(finding)
    }

    /// Whether the only log of these `blocks` is the one that the `current` shard still keeps, and no earlier cluster has a say.
    async fn is_all_kept(&self, blocks: &[Search], current: Option<Search>) -> bool {
        blocks == current.as_slice() && self.gather(blocks, |_| true).await.0[0].is_up_to_date()
    }

    async fn search_places(&self, blocks: &[Search], current: Option<Search>) -> Finding {
        let give_up_at = Instant::now() + self.patience();
        loop {
            let (excerpts, silent) = self.gather(blocks, |search| current == Some(search)).await;
            let is_doubtful = excerpts.iter().any(|excerpt| may_lack_step(excerpt, &silent));
            let mut finding =
                Finding::of_places(self.question, blocks.iter().copied().zip(excerpts).collect());
            finding.nodes_not_searched.extend(silent);
            if is_doubtful {
                finding.answer.doubt_calendar();
            }
            let may_close = finding.answer.gap.is_some() && Instant::now() < give_up_at;
            let Some(search) = current.filter(|_| may_close) else { return finding };
            self.await_checkpoints(&[search.shard()]).await;
        }
    }

    /// For a subscriber that may have been in any shard, besides those where it was `found`.
    async fn survey(&self, address: IpAddr, found: &[Search]) -> Finding {
        let (mut survey, mut finding) = (
            Survey::new(self.question.times(), self.question.shards),
            Finding::new(self.question, Answer::default()),
        );
        let is_own = |shard: ShardId| shard.index() < self.summary.shards;
        let own = (0..self.summary.shards as u16).map(ShardId);
        let mut wanted = BTreeSet::from_iter(found.iter().map(|search| search.shard()).chain(own));
        let (patience, mut give_up_at) = (self.patience(), None);
        while !wanted.is_empty() {
            let mut behind = Vec::new();
            let searches = Vec::from_iter(wanted.iter().map(|&shard| Search::Subscriber(shard, address)));
            for searches in searches.chunks(SHARDS_AT_ONCE) {
                let (excerpts, silent) = self.gather(searches, |search| is_own(search.shard())).await;
                let mut excerpts = Vec::from_iter(searches.iter().map(|search| search.shard()).zip(excerpts));
                self.client.count_shards(self.summary, &mut excerpts, &self.question.times()).await;
                for (shard, mut excerpt) in excerpts {
                    finding.damage.extend(excerpt.damage.drain(..));
                    let is_doubtful = may_lack_step(&excerpt, &silent);
                    let answer = survey.add(shard, excerpt, calendar_ms());
                    if is_doubtful {
                        answer.doubt_calendar();
                    }
                    behind.extend((answer.gap.is_some() && is_own(shard)).then_some(shard));
                }
                finding.nodes_not_searched.extend(silent);
            }
            wanted = survey.wanted().into_iter().collect();
            // The first pass may itself take longer than the wait.
            let give_up_at = *give_up_at.get_or_insert(Instant::now() + patience);
            if !behind.is_empty() && Instant::now() < give_up_at {
                self.await_checkpoints(&behind).await;
                wanted.extend(behind);
            }
        }
        finding.answer = survey.answer();
        finding
    }

    /// What the files have for each search, with the owner's word where it `is_current`; and the nodes that could not be searched.
    async fn gather(
        &self,
        searches: &[Search],
        is_current: impl Fn(Search) -> bool,
    ) -> (Vec<Excerpt>, Vec<String>) {
        let Self { client, summary, question } = *self;
        let (mut excerpts, silent) = client.block_events(summary, searches, &question.times()).await;
        let current = searches.iter().zip(&mut excerpts).filter(|(search, _)| is_current(**search));
        let (shards, current): (Vec<_>, Vec<_>) = current.map(|(search, it)| (search.shard(), it)).unzip();
        for (excerpt, present) in current.into_iter().zip(client.calendars(summary, &shards).await) {
            excerpt.add_present(present, summary.shards as u16);
        }
        (excerpts, silent)
    }

    /// How long to wait for the log to reach the time.
    fn patience(&self) -> Duration {
        let now_ms = calendar_ms();
        let recent = now_ms.saturating_sub(2 * CHECKPOINT_EVERY.as_millis() as u64)
            ..now_ms + PATIENCE.as_millis() as u64;
        if recent.contains(self.question.times().end()) { PATIENCE } else { Duration::ZERO }
    }

    async fn await_checkpoints(&self, shards: &[ShardId]) {
        let request = |&shard: &ShardId| {
            Some((self.summary.map[shard.index()].owner.as_deref()?, Request::Checkpoint(shard)))
        };
        for shards in shards.chunks(SHARDS_AT_ONCE) {
            self.client.ask_functions(self.summary, shards.iter().filter_map(request)).await;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// A step is on two disks. Without those and the owner, one may have come that nobody here knows of.
fn may_lack_step(excerpt: &Excerpt, silent: &[String]) -> bool {
    !excerpt.is_up_to_date() && silent.len() > 1
}

fn why_unknown(subject: Subject, all_answered: bool) -> String {
    let (address, setting, verb) = match subject {
        Subject::Port(external) => (Subject::Address(*external.ip()), "`nat.pool`", "has never been"),
        Subject::Address(_) => (subject, "`nat.pool`", "has never been"),
        Subject::Subscriber(_) => (subject, "subscribers' prefixes", "is not"),
    };
    let other = if let Subject::Subscriber(_) = subject { "leave out" } else { "add" };
    match all_answered {
        true => format!(
            "{address} {verb} in this cluster's {setting}, and its nodes have no earlier log of it for that \
             time; check the address and the time, {other} --subscriber, or use --archive"
        ),
        false => format!(
            "no node that answers has had {address} in {setting}, or has a log of it for that time; check the address, \
             the time and `keel status`"
        ),
    }
}
