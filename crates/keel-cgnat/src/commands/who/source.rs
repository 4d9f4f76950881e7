//! Puts a question to the nodes, or to copies of their files.

use std::sync::Arc;

use anyhow::{Result, ensure};
use keel_functions::Plan;
use tokio::task::spawn_blocking;

use super::finding::Finding;
use super::inquiry::{Inquiry, NO_SUCH_PORT};
use super::question::Question;
use crate::admin::{Client, Location, Summary};
use crate::block_log::{Archive, Located, Subject};
use crate::config::Config;
use crate::process::calendar_ms;

#[derive(Clone)]
pub(super) enum Source {
    Cluster(Arc<(Client, Summary)>),
    /// With the plan of the operator's file, if there is one.
    Archive(Arc<Archive>, Option<Arc<Plan>>),
}

impl Source {
    pub async fn cluster(config: &Config) -> Result<Self> {
        let client = Client::find(config).await?;
        let (summary, ()) = tokio::join!(client.summary(), client.record_command());
        Ok(Self::Cluster(Arc::new((client, summary))))
    }

    pub async fn search(self, question: Question) -> Result<Finding> {
        match self {
            Self::Cluster(cluster) => {
                let (client, summary) = &*cluster;
                let mut finding = Inquiry { client, summary, question }.run().await?;
                finding.add_accounts(async |it| client.reports(summary, it).await).await;
                Ok(finding)
            }
            Self::Archive(archive, plan) => {
                let files = archive.clone();
                let mut finding =
                    spawn_blocking(move || search_archive(&files, plan.as_deref(), question)).await??;
                finding.add_accounts(async |it| archive.reports(it)).await;
                Ok(finding)
            }
        }
    }
}

fn search_archive(archive: &Archive, plan: Option<&Plan>, question: Question) -> Result<Finding> {
    let times = question.times();
    let Located { mut blocks, mut damage } = archive.locate(question.subject, &times);
    // The operator's file may know whose files are too damaged to say so. It can prove nothing.
    if let Some(location) =
        plan.filter(|_| blocks.is_empty()).map(|plan| Location::of(question.subject, plan))
    {
        ensure!(!location.is_unused_port, NO_SUCH_PORT);
        blocks.extend(location.search);
    }
    let mut finding = match question.subject {
        Subject::Subscriber(address) if !blocks.is_empty() => {
            let (answer, damaged) = archive.survey(address, &times, calendar_ms(), question.shards)?;
            damage.extend(damaged);
            Finding::new(question, answer)
        }
        _ => {
            let excerpts = blocks.into_iter().map(|search| Ok((search, archive.search(search, &times)?)));
            Finding::of_places(question, excerpts.collect::<Result<_>>()?)
        }
    };
    finding.nodes_not_searched.extend(archive.not_searched.iter().cloned());
    finding.damage.extend(damage);
    Ok(finding)
}
