//! Puts questions to the nodes, or to copies of their files.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use keel_functions::Plan;
use keel_state::ShardId;
use tokio::task::{spawn_blocking, spawn_local};

use super::finding::Finding;
use super::inquiry::{Inquiry, NO_SUCH_PORT};
use super::question::Question;
use crate::admin::{Client, Location, Several, Summary};
use crate::block_log::{Archive, FindReports, Found, HOUR_MS, Holding, Located, Subject};
use crate::config::Config;
use crate::process::calendar_ms;

/// Of a file's searches. Each keeps a disk busy on every node.
const AT_ONCE: usize = 4;

/// The [scopes](FindReports::scope) that have no log of accounts. To find that out, a node looks for the files of two months.
type Unlogged = Rc<RefCell<BTreeSet<(ShardId, [u64; 2])>>>;

#[derive(Clone)]
pub(super) enum Source {
    /// With whether the operator's file has room for sessions.
    Cluster(Arc<(Client, Summary, bool)>),
    /// With the plan of the operator's file, if there is one.
    Archive(Arc<Archive>, Option<Arc<Plan>>),
}

impl Source {
    pub async fn cluster(config: &Config) -> Result<Self> {
        let client = Client::find(config).await?;
        let (summary, ()) = tokio::join!(client.summary(), client.record_command());
        Ok(Self::Cluster(Arc::new((client, summary, config.plan.sessions_per_shard() > 0))))
    }

    pub async fn search(self, question: Question) -> Result<Finding> {
        self.clone().with_accounts(self.search_log(vec![question]).await?.remove(0), Rc::default()).await
    }

    /// The findings are in the order of the `questions`.
    pub async fn search_all(self, questions: &[Question]) -> Result<Vec<Result<Finding>>> {
        let (batches, mut findings) = (batches(questions), BTreeMap::new());
        let search =
            |batch: &Vec<usize>| self.clone().search_log(batch.iter().map(|&at| questions[at]).collect());
        for (batch, found) in batches.iter().zip(few_at_once(batches.iter().map(search)).await?) {
            let fail = |error| batch.iter().map(|_| Err(anyhow!("{error:#}"))).collect();
            findings.extend(batch.iter().zip(found.unwrap_or_else(fail)));
        }
        let unlogged = Rc::default();
        few_at_once(findings.into_values().map(|it| self.clone().with_accounts(it, Rc::clone(&unlogged))))
            .await
    }

    async fn search_log(self, questions: Vec<Question>) -> Result<Vec<Result<Finding>>> {
        match self {
            Self::Cluster(cluster) => {
                Inquiry { client: &cluster.0, summary: &cluster.1 }.run(&questions).await
            }
            Self::Archive(archive, plan) => {
                spawn_blocking(move || search_archive(&archive, plan.as_deref(), &questions)).await?
            }
        }
    }

    async fn with_accounts(self, finding: Result<Finding>, unlogged: Unlogged) -> Result<Finding> {
        let search = async |holding: &Holding, request: &FindReports| {
            let is_unlogged = unlogged.borrow().contains(&request.scope());
            let found = match &self {
                _ if is_unlogged => Found::default(),
                Self::Cluster(cluster) => cluster.0.reports(&cluster.1, request, cluster.2).await,
                Self::Archive(archive, _) => archive.reports(holding, request),
            };
            unlogged.borrow_mut().extend((!found.has_log).then(|| request.scope()));
            found
        };
        let mut finding = finding?;
        finding.add_accounts(search).await;
        Ok(finding)
    }
}

/// The places of the `questions`, in groups that need the same files: those about ports, by their hour. Any other may have a large
/// answer, and goes alone.
fn batches(questions: &[Question]) -> Vec<Vec<usize>> {
    let (mut by_hour, mut alone) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (at, question) in questions.iter().enumerate() {
        match question.subject {
            Subject::Port(_) if Several::is_short(&question.times()) => {
                by_hour.entry(question.times().start() / HOUR_MS).or_default().push(at)
            }
            _ => alone.push(vec![at]),
        }
    }
    by_hour.values().flat_map(|it| it.chunks(Several::MOST)).map(<[_]>::to_vec).chain(alone).collect()
}

/// Runs the `tasks` in the present `LocalSet`, and returns their results in order.
async fn few_at_once<T: 'static>(
    tasks: impl Iterator<Item = impl Future<Output = T> + 'static>,
) -> Result<Vec<T>> {
    let mut tasks = tasks.map(spawn_local);
    let (mut running, mut results) = (VecDeque::from_iter(tasks.by_ref().take(AT_ONCE)), Vec::new());
    while let Some(task) = running.pop_front() {
        results.push(task.await?);
        running.extend(tasks.next());
    }
    Ok(results)
}

fn search_archive(
    archive: &Archive,
    plan: Option<&Plan>,
    questions: &[Question],
) -> Result<Vec<Result<Finding>>> {
    let mut located = archive.locate(&Vec::from_iter(questions.iter().map(|it| (it.subject, it.times()))));
    let (location, mut searches) = (|subject| plan.map(|plan| Location::of(subject, plan)), Vec::new());
    for (question, Located { blocks, .. }) in questions.iter().zip(&mut located) {
        // The operator's file may know whose files are too damaged to say so. It can prove nothing.
        if blocks.is_empty() {
            blocks.extend(location(question.subject).and_then(|it| it.search));
        }
        if !matches!(question.subject, Subject::Subscriber(_)) {
            searches.extend(blocks.iter().map(|&it| (it, question.times())));
        }
    }
    let mut excerpts = archive.search_all(&searches)?.into_iter();
    let judge = |(&question, Located { blocks, mut damage }): (&Question, Located)| {
        ensure!(
            !blocks.is_empty() || location(question.subject).is_none_or(|it| !it.is_unused_port),
            NO_SUCH_PORT
        );
        let mut finding = match question.subject {
            Subject::Subscriber(address) if !blocks.is_empty() => {
                let (answer, damaged) =
                    archive.survey(address, &question.times(), calendar_ms(), question.shards)?;
                damage.extend(damaged);
                Finding::new(question, answer)
            }
            _ => Finding::of_places(question, blocks.into_iter().zip(&mut excerpts).collect()),
        };
        finding.nodes_not_searched.extend(archive.not_searched.iter().cloned());
        finding.damage.extend(damage);
        Ok(finding)
    };
    Ok(questions.iter().zip(located).map(judge).collect())
}
