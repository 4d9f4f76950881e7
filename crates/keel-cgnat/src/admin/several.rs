//! Many searches of the log in one request, for which a node reads each file once.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use keel_node::function::FunctionRequest;
use serde::{Deserialize, Serialize};

use super::{Request, Response};
use crate::block_log::{Files, HOUR_MS, Located, Search, Subject, check_times};

/// Each with its times, in milliseconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Several {
    LoggedBlocks(Vec<(Subject, RangeInclusive<u64>)>),
    BlockEvents(Vec<(Search, RangeInclusive<u64>)>),
}

impl FunctionRequest for Several {
    const TOPIC: u8 = 15;
    /// As if they had been asked [apart](Several::apart).
    type Response = Result<Vec<Response>, String>;
}

impl Several {
    /// Each answer has all checkpoints of some hours. With so many, they fill a third of the longest message.
    pub const MOST: usize = 256;

    /// Whether the events of a block at these `times` are few enough to come with others.
    pub fn is_short(times: &RangeInclusive<u64>) -> bool {
        times.end() - times.start() <= HOUR_MS
    }

    /// A request for each, as any format has them.
    pub fn apart(&self) -> Vec<Request> {
        match self.clone() {
            Self::LoggedBlocks(all) => {
                all.into_iter().map(|(subject, times)| Request::LoggedBlocks { subject, times }).collect()
            }
            Self::BlockEvents(all) => {
                all.into_iter().map(|(search, times)| Request::BlockEvents { search, times }).collect()
            }
        }
    }

    /// In parts that need different files, each after the places of its searches. One takes a node about as long as a single search.
    pub fn by_shard(self) -> Vec<(Vec<usize>, Self)> {
        let all = match self {
            Self::LoggedBlocks(all) => return vec![((0..all.len()).collect(), Self::LoggedBlocks(all))],
            Self::BlockEvents(all) => all,
        };
        let mut parts = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        all.into_iter().enumerate().for_each(|it| parts.entry(it.1.0.shard()).or_default().extend([it]));
        parts.into_values().map(|(places, searches)| (places, Self::BlockEvents(searches))).collect()
    }

    /// Whether a node takes them together, and gains by that.
    pub fn go_together(&self) -> bool {
        let is_many = |count| (2..=Self::MOST).contains(&count);
        match self {
            Self::LoggedBlocks(all) => is_many(all.len()),
            Self::BlockEvents(all) => {
                is_many(all.len())
                    && all.iter().all(|(it, times)| matches!(it, Search::Block(_)) && Self::is_short(times))
            }
        }
    }

    pub fn answer(&self, log: &Files) -> Result<Vec<Response>> {
        let check_count = |count| {
            ensure!(count < 2 || self.go_together(), "that is too much to search for at once");
            Ok(())
        };
        Ok(match self {
            Self::LoggedBlocks(all) => {
                all.iter().try_for_each(|(_, times)| check_times(times, Located::MARGIN_MS))?;
                check_count(all.len())?;
                log.locate(all).into_iter().map(|it| Response::LoggedBlocks(Ok(it))).collect()
            }
            Self::BlockEvents(all) => {
                all.iter().try_for_each(|(_, times)| check_times(times, 0))?;
                check_count(all.len())?;
                log.search_all(all)?.into_iter().map(|it| Response::BlockEvents(Ok(it))).collect()
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("several-searches", |format| match format.runtime {
            ..16 => String::new(),
            _ => keel_samples::message::<Several>("Several"),
        });
    }
}
