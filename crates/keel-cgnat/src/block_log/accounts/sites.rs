//! Which of an archive's folders are those of one cluster. A line of accounts does not say, but the checkpoints beside it do.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader};
use std::net::SocketAddrV4;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::{Arc, Mutex};

use memchr::memmem::Finder;
use serde::Deserialize;

use crate::block_log::directory::{Directory, open};
use crate::block_log::hung::Progress;
use crate::block_log::time::HOUR_MS;
use crate::block_log::{Holding, Located, Subject, line};

/// For each folder, the number of its cluster, if any checkpoint names that.
type Numbers = Arc<[Option<usize>]>;

/// What has been found out, by hour.
#[derive(Default)]
pub(in crate::block_log) struct Sites(Mutex<BTreeMap<u64, Numbers>>);

impl Sites {
    /// For each of the `folders`, whether it is of the cluster that gave out a `holding`, if that can be told.
    pub fn belonging(
        &self,
        folders: &[Directory],
        holding: &Holding,
        times: &RangeInclusive<u64>,
    ) -> Vec<Option<bool>> {
        let hour = times.start() / HOUR_MS;
        let mut known = self.0.lock().expect("nothing panics under this lock");
        let numbers = known.entry(hour).or_insert_with(|| number(folders, hour)).clone();
        drop(known);
        if BTreeSet::from_iter(numbers.iter().flatten()).len() < 2 {
            return vec![Some(true); folders.len()];
        }
        let holders = folders.iter().zip(&*numbers).filter(|(files, _)| has(files, holding, times));
        let own = BTreeSet::from_iter(holders.filter_map(|(_, number)| *number));
        numbers.iter().map(|number| Some(own.contains(&number.filter(|_| !own.is_empty())?))).collect()
    }
}

/// A cluster has several names if its key was rotated, so folders that share any name get one number.
fn number(folders: &[Directory], hour: u64) -> Numbers {
    let names = Vec::from_iter(folders.iter().map(|files| names_in(files, hour)));
    let mut clusters = Vec::<BTreeSet<String>>::new();
    for own in &names {
        let shared = clusters.extract_if(.., |it| !it.is_disjoint(own)).flatten();
        let joined = BTreeSet::from_iter(shared.chain(own.iter().cloned()));
        clusters.push(joined);
    }
    names.iter().map(|own| clusters.iter().position(|it| !it.is_disjoint(own))).collect()
}

/// Those in one file of this `hour`, or else of an hour beside it.
fn names_in(files: &Directory, hour: u64) -> BTreeSet<String> {
    #[derive(Deserialize)]
    struct Named {
        cluster: String,
    }
    let of_file = |(hour, shard)| {
        let read = move |path: &Path, progress: Progress| -> io::Result<_> {
            let (finder, mut names) = (Finder::new(r#""cluster":"#), BTreeSet::new());
            for text in BufReader::new(progress.of(open(path)?)).split(b'\n').map_while(Result::ok) {
                if finder.find(&text).is_some() && line::is_sound(shard, &text) {
                    names.extend(serde_json::from_slice(&text).map(|it: Named| it.cluster));
                }
            }
            Ok(names)
        };
        files.hung.guard(&files.path(hour, shard), read).ok().filter(|it| !it.is_empty())
    };
    let in_hour =
        |hour: u64| files.shards(&(hour * HOUR_MS..=hour * HOUR_MS)).into_iter().map(move |it| (hour, it));
    [hour, hour.saturating_sub(1), hour + 1]
        .into_iter()
        .flat_map(in_hour)
        .find_map(of_file)
        .unwrap_or_default()
}

/// Whether a folder has an event of that holding.
fn has(files: &Directory, holding: &Holding, times: &RangeInclusive<u64>) -> bool {
    let subject = Subject::Port(SocketAddrV4::new(holding.address, holding.last_port));
    let windows = Vec::from_iter(Located::windows(subject, times).into_iter().map(|it| (subject, it)));
    let searches = BTreeSet::from_iter(files.locate(&windows).into_iter().flat_map(|it| it.blocks));
    let excerpts = searches.into_iter().flat_map(|search| files.search(search, times));
    let since_ms = holding.since.as_millisecond() as u64;
    excerpts
        .flat_map(|it| it.events)
        .any(|(it, _)| (it.subscriber, it.since_ms) == (holding.subscriber, since_ms))
}
