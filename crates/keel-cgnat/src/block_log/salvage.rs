//! Compares the folder of a node that is forgotten with the other nodes' disks, and gives those what they lack.
//!
//! The others can miss only what they have [heard of](super::tally). A log that ended before they heard of it may be on this
//! disk alone, so nothing short of reading it shows that it can go.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use keel_cluster::Registration;
use keel_node::admin::Credentials;

use super::directory::folder_name;
use super::inventory::{FileId, Listing, Page, Query, Reply, digest};
use super::{Contacts, Files, FlowStore, NO_LOG, flows, line};

/// A node that keeps a log.
struct Disk<'a> {
    node: &'a Registration,
    listing: Listing,
}

/// The places, among some disks, of those that have a line.
type Holders = Vec<usize>;

/// One folder, and the nodes that are left.
pub(crate) struct Salvage<'a> {
    pub files: &'a Files,
    /// Whether the folder's node has counted for how long each hour has been idle.
    pub counts_idle: bool,
    pub flows: FlowStore,
    pub nodes: &'a [Registration],
    pub credentials: &'a Credentials,
}

/// Whether it is a file of the log with a further suffix, such as `.gz`.
fn is_packed(path: &Path) -> bool {
    path.with_extension("").extension().is_some_and(|it| it == "jsonl" || it == "flows")
}

impl Salvage<'_> {
    /// Succeeds once every sound line of the folder is on two other disks, unless `log.keep_days` is over for it. Returns how many
    /// were on none.
    pub async fn run(&self) -> Result<usize> {
        let (own, disks) = (self.listing()?, self.disks().await?);
        let mut rescued = 0;
        for (&hour, listed) in own.hours.iter().rev() {
            let idle = self.counts_idle.then(|| self.files.idle_for(hour));
            let keepers = Vec::from_iter(disks.iter().filter(|it| it.listing.keeps(hour, idle)));
            for &shard in listed.lengths.keys().filter(|_| !keepers.is_empty()) {
                rescued += self.save(FileId { hour, shard }, &keepers).await?;
            }
        }
        let nodes = Vec::from_iter(disks.iter().map(|it| it.node));
        flows::salvage(&self.flows, &nodes, self.credentials).await.map(|()| rescued)
    }

    /// A scrub passes over an hour that it cannot list, and over compressed files. Here either could be the last copy.
    fn listing(&self) -> Result<Listing> {
        let (root, listing) = (self.files.root(), Listing::with_unread(self.files, None)?);
        if let Some((&hour, _)) = listing.hours.iter().find(|(_, it)| it.is_unread()) {
            bail!("cannot read its hour {}", folder_name(hour));
        }
        let folders = fs::read_dir(root).with_context(|| format!("cannot read {}", root.display()))?;
        for folder in folders.flatten().filter_map(|it| fs::read_dir(it.path()).ok()) {
            let packed = folder.flatten().map(|it| it.path()).find(|it| is_packed(it));
            ensure!(
                packed.is_none(),
                "{} is compressed; unpack the folder's files first",
                packed.unwrap_or_default().display()
            );
        }
        ensure!(listing.hours.values().any(|it| !it.lengths.is_empty()), "it has no file of the log");
        Ok(listing)
    }

    async fn disks(&self) -> Result<Vec<Disk<'_>>> {
        let mut disks = Vec::new();
        for node in self.nodes {
            match Query::Listing.ask(node, self.credentials).await {
                Ok(Reply::Listing(listing)) => disks.push(Disk { node, listing: listing.without_unread() }),
                Ok(_) => bail!("{}: its answer makes no sense", node.name),
                Err(error) if format!("{error:#}").contains(NO_LOG) => {}
                Err(error) => return Err(error),
            }
        }
        ensure!(disks.len() >= 2, "fewer than two other nodes keep a log");
        Ok(disks)
    }

    async fn save(&self, file: FileId, disks: &[&Disk<'_>]) -> Result<usize> {
        let mut holders = HashMap::<u64, Holders>::new();
        let mut targets = Vec::new();
        for (at, disk) in disks.iter().enumerate() {
            // Lines that are added behind a bad sector are no copy.
            if let Ok(digests) = self.digests(disk, file).await {
                digests.into_iter().for_each(|it| holders.entry(it).or_default().push(at));
                targets.push(at);
            }
        }
        targets.sort_by_key(|&at| disks[at].listing.bytes_of(file.hour));
        let contacts = Contacts {
            me: disks[0].node.clone(),
            present: disks[1..].iter().map(|it| it.node.clone()).collect(),
            absent: Vec::new(),
        };
        let are_apart = |one: usize, other: usize| contacts.are_apart(disks[one].node, disks[other].node);
        let is_safe = |has: &Holders| {
            has.len() == disks.len() || has.iter().any(|&one| has.iter().any(|&other| are_apart(one, other)))
        };
        let (mut next, mut rescued) = (Some(0), 0);
        while let Some(from) = next {
            let (page, mut lacked) = (Page::read(self.files, file, from, u64::MAX)?, BTreeMap::new());
            for line in page.lines().filter(|it| line::is_sound(file.shard, it.trim_ascii_end())) {
                let has = holders.entry(digest(line)).or_default();
                rescued += usize::from(has.is_empty());
                while !is_safe(has) {
                    let mut free = targets.iter().copied().filter(|at| !has.contains(at));
                    let target = free
                        .find(|&at| has.is_empty() || has.iter().any(|&other| are_apart(at, other)))
                        .with_context(|| {
                            format!("no two disks work for its hour {}", folder_name(file.hour))
                        })?;
                    lacked.entry(target).or_insert_with(Vec::new).extend_from_slice(line);
                    has.push(target);
                }
            }
            for (target, lines) in lacked {
                let append = Query::Append(file, lines, self.files.idle_for(file.hour));
                append.ask(disks[target].node, self.credentials).await?;
            }
            next = page.next;
        }
        Ok(rescued)
    }

    async fn digests(&self, disk: &Disk<'_>, file: FileId) -> Result<BTreeSet<u64>> {
        let (mut all, mut from) = (BTreeSet::new(), disk.listing.has(file).then_some(0));
        while let Some(byte) = from {
            let Reply::Digests { digests, next, .. } =
                Query::Digests(file, byte).ask(disk.node, self.credentials).await?
            else {
                bail!("its answer makes no sense")
            };
            all.extend(digests);
            from = next;
        }
        Ok(all)
    }
}
