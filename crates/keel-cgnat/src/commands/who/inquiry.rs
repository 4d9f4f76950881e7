//! Puts questions to a running cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use keel_node::config::policy::FOUNDING;
use keel_state::ShardId;
use tokio::time::{Instant, sleep};

use super::finding::Finding;
use super::question::Question;
use crate::admin::{Client, Location, Request, Summary};
use crate::block_log::{Answer, CHECKPOINT_EVERY, Excerpt, Located, NO_LOG, Search, Subject, Survey};
use crate::output::Refused;
use crate::process::calendar_ms;

pub(super) const NO_SUCH_PORT: &str =
    "the log has no such port; for a tunnel, or anything else with port 0, give the address alone";
/// How long to wait for the log to reach a time that is only just past, or nearly here.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(400);
/// Enough to keep many nodes' disks busy, and few enough that a week of their checkpoints fits in memory.
const SHARDS_AT_ONCE: usize = 16;

pub(super) struct Inquiry<'a> {
    pub client: &'a Client,
    pub summary: &'a Summary,
}

/// A question, and where its subject has been.
struct Lead {
    question: Question,
    blocks: Vec<Search>,
    /// That of today's policy.
    current: Option<Search>,
    /// Until then it waits for the log to reach its time.
    give_up_at: Instant,
}

impl Inquiry<'_> {
    /// The findings are in the order of the `questions`.
    pub async fn run(&self, questions: &[Question]) -> Result<Vec<Result<Finding>>> {
        let Self { client, summary } = *self;
        let subjects = Vec::from_iter(questions.iter().map(|it| it.subject));
        let sought = Vec::from_iter(questions.iter().map(|it| (it.subject, it.times())));
        let (locations, (located, silent)) =
            tokio::join!(client.locate(summary, &subjects), client.logged_blocks(summary, &sought));
        ensure!(
            silent.len() < client.members().len() || !silent.iter().any(|why| why.contains(NO_LOG)),
            Refused(
                "there is no log of port blocks on any node that answers; set `log.directory` to keep one"
                    .to_owned()
            )
        );
        let (mut findings, mut leads) = (BTreeMap::new(), Vec::new());
        for (at, (location, Located { blocks, .. })) in locations?.into_iter().zip(&located).enumerate() {
            let (question, Location { search: current, is_unused_port, policy }) = (questions[at], location);
            // This cluster's own may be too new for any file to tell of it.
            let blocks = Vec::from_iter(blocks | &current.into_iter().collect());
            let lead = Lead { question, blocks, current, give_up_at: Instant::now() + patience(question) };
            let finding = match question.subject {
                _ if lead.blocks.is_empty() && is_unused_port => {
                    Err(anyhow!(Refused(NO_SUCH_PORT.to_owned())))
                }
                subject if lead.blocks.is_empty() => Err(match silent.is_empty() {
                    true => anyhow!(Refused(why_unknown(subject, true))),
                    false => anyhow!(why_unknown(subject, false)),
                }),
                // Only another policy, or another cluster, can have had a subscriber in another shard.
                Subject::Subscriber(address) if policy > FOUNDING || !self.is_all_kept(&lead).await => {
                    Ok(self.survey(question, address, &lead.blocks).await)
                }
                _ => {
                    leads.push((at, lead));
                    continue;
                }
            };
            findings.insert(at, finding);
        }
        findings.extend(self.search_places(leads).await.into_iter().map(|(at, it)| (at, Ok(it))));
        for (finding, Located { damage, .. }) in findings.values_mut().zip(located) {
            finding.iter_mut().for_each(|it| it.damage.extend(damage.iter().cloned()));
        }
        Ok(findings.into_values().collect())
    }

    /// Whether the only log of its blocks is the one that the current shard still keeps, and no earlier cluster has a say.
    async fn is_all_kept(&self, Lead { question, blocks, current, .. }: &Lead) -> bool {
        blocks == current.as_slice()
            && self.gather([(blocks[0], question.times(), true)]).await.0[0].is_up_to_date()
    }

    /// Each finding has the number of its lead.
    async fn search_places(&self, mut leads: Vec<(usize, Lead)>) -> BTreeMap<usize, Finding> {
        let mut findings = BTreeMap::new();
        while !leads.is_empty() {
            let searches = leads.iter().flat_map(|(_, lead)| {
                lead.blocks.iter().map(|&it| (it, lead.question.times(), lead.current == Some(it)))
            });
            let (excerpts, silent) = self.gather(searches).await;
            let (mut excerpts, now) = (excerpts.into_iter(), Instant::now());
            leads.retain(|(at, Lead { question, blocks, current, give_up_at })| {
                let places = Vec::from_iter(blocks.iter().copied().zip(&mut excerpts));
                let is_doubtful = places.iter().any(|(_, excerpt)| may_lack_step(excerpt, &silent));
                let mut finding = Finding::of_places(*question, places);
                finding.nodes_not_searched.extend(silent.iter().cloned());
                if is_doubtful {
                    finding.answer.doubt_calendar();
                }
                let may_close = finding.answer.gap.is_some() && now < *give_up_at && current.is_some();
                findings.insert(*at, finding);
                may_close
            });
            let behind =
                BTreeSet::from_iter(leads.iter().filter_map(|(_, it)| it.current).map(Search::shard));
            if !behind.is_empty() {
                self.await_checkpoints(&Vec::from_iter(behind)).await;
            }
        }
        findings
    }

    /// For a subscriber that may have been in any shard, besides those where it was `found`.
    async fn survey(&self, question: Question, address: IpAddr, found: &[Search]) -> Finding {
        let (mut survey, mut finding) =
            (Survey::new(question.times(), question.shards), Finding::new(question, Answer::default()));
        let is_own = |shard: ShardId| shard.index() < self.summary.shards;
        let own = (0..self.summary.shards as u16).map(ShardId);
        let mut wanted = BTreeSet::from_iter(found.iter().map(|search| search.shard()).chain(own));
        let (patience, mut give_up_at) = (patience(question), None);
        while !wanted.is_empty() {
            let mut behind = Vec::new();
            let searches = Vec::from_iter(wanted.iter().map(|&shard| Search::Subscriber(shard, address)));
            for searches in searches.chunks(SHARDS_AT_ONCE) {
                let (excerpts, silent) =
                    self.gather(searches.iter().map(|&it| (it, question.times(), is_own(it.shard())))).await;
                let mut excerpts = Vec::from_iter(searches.iter().map(|search| search.shard()).zip(excerpts));
                self.client.count_shards(self.summary, &mut excerpts, &question.times()).await;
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

    /// What the files have for each search, with the owner's word if it is marked as current; and the nodes that could not be searched.
    async fn gather(
        &self,
        searches: impl IntoIterator<Item = (Search, RangeInclusive<u64>, bool)>,
    ) -> (Vec<Excerpt>, Vec<String>) {
        let Self { client, summary } = *self;
        let (searches, current): (Vec<_>, Vec<_>) = searches
            .into_iter()
            .map(|(it, times, is_current)| ((it, times), is_current.then_some(it.shard())))
            .unzip();
        let (mut excerpts, silent) = client.block_events(summary, &searches).await;
        let shards = Vec::from_iter(BTreeSet::from_iter(current.iter().flatten().copied()));
        let calendars = BTreeMap::from_iter(shards.iter().zip(client.calendars(summary, &shards).await));
        for (excerpt, shard) in excerpts.iter_mut().zip(current) {
            shard.inspect(|shard| excerpt.add_present(calendars[shard].clone(), summary.shards as u16));
        }
        (excerpts, silent)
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

/// How long to wait for the log to reach the time.
fn patience(question: Question) -> Duration {
    let now_ms = calendar_ms();
    let recent =
        now_ms.saturating_sub(2 * CHECKPOINT_EVERY.as_millis() as u64)..now_ms + PATIENCE.as_millis() as u64;
    if recent.contains(question.times().end()) { PATIENCE } else { Duration::ZERO }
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
