//! Copies of the nodes' folders, as an operator names them.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keel_state::ShardId;

use super::accounts::Sites;
use super::directory::{Directory, FLOWS, hour_of_folder};
use super::{Answer, Excerpt, FindReports, Found, Holding, Located, Search, Subject, Survey};

/// The files of any number of nodes, of any number of clusters.
pub struct Archive {
    nodes: Vec<Directory>,
    sites: Sites,
    /// The folders that have no log, or cannot be read, each with the reason.
    pub not_searched: Vec<String>,
}

impl Archive {
    /// Each folder is a node's, or holds nodes' folders as `log.directory` does.
    pub fn open(folders: &[PathBuf]) -> Result<Self> {
        let (mut roots, mut not_searched) = (Vec::new(), Vec::new());
        for folder in folders {
            ensure!(folder.is_dir(), "--archive {} is not a folder", folder.display());
            let known = roots.len();
            let (hours, others) =
                subfolders(folder).with_context(|| format!("cannot read {}", folder.display()))?;
            roots.extend((!hours.is_empty()).then(|| folder.clone()));
            for inner in others.into_iter().filter(|it| hours.is_empty() || !it.ends_with(FLOWS)) {
                match subfolders(&inner) {
                    Ok((hours, _)) => roots.extend((!hours.is_empty()).then_some(inner)),
                    Err(error) => not_searched.push(format!("{} ({error})", inner.display())),
                }
            }
            if roots.len() == known {
                not_searched
                    .push(format!("{} (it is not a node's folder, and holds none)", folder.display()));
            }
        }
        Ok(Self {
            nodes: roots.into_iter().map(Directory::new).collect(),
            sites: Sites::default(),
            not_searched,
        })
    }

    /// Where to search for each subject around its times.
    pub fn locate(&self, subjects: &[(Subject, RangeInclusive<u64>)]) -> Vec<Located> {
        let mut all = vec![Located::default(); subjects.len()];
        for attempt in 0..Located::ATTEMPTS {
            let (mut unknown, windows) = Located::wanted(&mut all, subjects, attempt);
            for files in &self.nodes {
                unknown.iter_mut().zip(files.locate(&windows)).for_each(|(it, found)| it.merge(found));
            }
        }
        all
    }

    /// [`Directory::search`] in all of them.
    pub fn search(&self, search: Search, times: &RangeInclusive<u64>) -> Result<Excerpt> {
        Ok(self.search_all(&[(search, times.clone())])?.remove(0))
    }

    /// [`Directory::search_all`] in all of them.
    pub fn search_all(&self, searches: &[(Search, RangeInclusive<u64>)]) -> Result<Vec<Excerpt>> {
        let mut excerpts = vec![Excerpt::default(); searches.len()];
        for files in &self.nodes {
            excerpts.iter_mut().zip(files.search_all(searches)?).for_each(|(it, found)| it.merge(found));
        }
        Ok(excerpts)
    }

    /// The reports of accounts in the folders of the cluster that gave out a `holding`. Another may have the same inside addresses.
    pub(crate) fn reports(&self, holding: &Holding, request: &FindReports) -> Found {
        let (mut found, times) = (Found::default(), request.times());
        found.not_searched.extend(self.not_searched.iter().cloned());
        let answers = Vec::from_iter(self.nodes.iter().map(|files| request.answer(files)));
        found.has_log = answers.iter().any(|it| it.as_ref().map_or(true, |it| it.has_log));
        if !found.has_log {
            return found;
        }
        let belonging = self.sites.belonging(&self.nodes, holding, times);
        for ((files, answer), belongs) in self.nodes.iter().zip(answers).zip(belonging) {
            match answer {
                _ if belongs == Some(false) => {}
                Ok(its) => {
                    let is_unplaced = belongs.is_none() && !its.is_empty();
                    found.unplaced.extend(is_unplaced.then(|| files.root().display().to_string()));
                    found.merge(its);
                }
                Err(error) => {
                    found.not_searched.insert(format!("{} ({})", files.root().display(), error.root_cause()));
                }
            }
        }
        found
    }

    /// What all shards' files say of a subscriber at `now_ms`, and which of them are damaged. `shards` is the operator's word.
    pub fn survey(
        &self,
        subscriber: IpAddr,
        times: &RangeInclusive<u64>,
        now_ms: u64,
        shards: Option<u16>,
    ) -> Result<(Answer, Vec<String>)> {
        let (mut survey, mut damage, mut shards) =
            (Survey::new(times.clone(), shards), Vec::new(), BTreeSet::<ShardId>::new());
        for window in Located::windows(Subject::Subscriber(subscriber), times) {
            shards.extend(self.nodes.iter().flat_map(|files| files.shards(&window)));
        }
        for shard in shards {
            let mut excerpt = self.search(Search::Subscriber(shard, subscriber), times)?;
            damage.append(&mut excerpt.damage);
            survey.add(shard, excerpt, now_ms);
        }
        Ok((survey.answer(), damage))
    }
}

/// Those that are named as hours of the log, and the others.
fn subfolders(folder: &Path) -> io::Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    let is_hour = |path: &PathBuf| path.file_name().and_then(|it| hour_of_folder(it.to_str()?)).is_some();
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| path.is_dir()).partition(is_hour))
}
