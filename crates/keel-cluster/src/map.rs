//! A node's knowledge of the map, which only ever moves forward.

use keel_state::{Entry, Member, NodeId, ShardId, Time};

/// The newest entry known for each shard.
#[derive(Clone, Debug)]
pub struct Map {
    /// Each with the time it was learnt.
    entries: Vec<Option<(Entry, Time)>>,
    /// For each, a time by which it had surely been learnt. The time that came with it is not one: the caller reads its
    /// clock once in a round, and may stall before it takes the entry in. So this is the time of the next round.
    known_by: Vec<Time>,
    /// The time of the round in which the newest entries were learnt, until the next has begun.
    news_at: Option<Time>,
    height: u64,
    known: usize,
}

impl Map {
    /// A map with no entries.
    pub fn new(shards: usize) -> Self {
        Self {
            entries: vec![None; shards],
            known_by: vec![Time::NEVER; shards],
            news_at: None,
            height: 0,
            known: 0,
        }
    }

    /// Takes in a committed entry, and returns whether it was news.
    pub fn learn(&mut self, now: Time, shard: ShardId, entry: &Entry) -> bool {
        self.note_time(now);
        let Some(known) = self.entries.get_mut(shard.index()) else { return false };
        let epoch = known.as_ref().map_or(0, |(known, _)| known.epoch.0);
        let news = entry.epoch.0 > epoch && entry.is_well_formed();
        if news {
            self.height += u64::from(entry.epoch.0 - epoch);
            self.known += usize::from(known.is_none());
            *known = Some((entry.clone(), now));
            self.known_by[shard.index()] = Time::NEVER;
            self.news_at = Some(now);
        }
        news
    }

    /// Call this in every round.
    pub(crate) fn note_time(&mut self, now: Time) {
        if self.news_at.take_if(|at| now > *at).is_some() {
            self.known_by.iter_mut().for_each(|known_by| *known_by = now.min(*known_by));
        }
    }

    /// A shard's entry.
    pub fn get(&self, shard: ShardId) -> Option<&Entry> {
        self.entries.get(shard.index())?.as_ref().map(|(entry, _)| entry)
    }

    /// Every shard, with its entry if it has one.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, Option<&Entry>)> {
        (0..self.entries.len() as u16).map(|shard| (ShardId(shard), self.get(ShardId(shard))))
    }

    /// The nodes with which `member` shares a shard, in order. A kept copy counts, since it may have to take over.
    pub(crate) fn partners_of(&self, member: Member) -> Vec<NodeId> {
        let shared = self.iter().filter_map(|(_, entry)| entry).filter(|entry| entry.lists(member));
        let mut partners: Vec<_> = shared.flat_map(Entry::listed).map(|partner| partner.node).collect();
        partners.retain(|&node| node != member.node);
        partners.sort_unstable();
        partners.dedup();
        partners
    }

    /// The sum of the epochs. A node with a lower height than another is missing something.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// Whether every shard has an entry.
    pub fn is_complete(&self) -> bool {
        self.known == self.entries.len()
    }

    /// Whether a linearizable read of the whole store, begun at `asked_at`, lacks something that was known by
    /// then. That happens only if the store was restored from a backup, or wiped.
    pub(crate) fn is_ahead_of(&self, asked_at: Time, stored: &[(ShardId, Entry)]) -> bool {
        let mut by_shard = vec![None; self.entries.len()];
        for (shard, entry) in stored.iter().filter(|(shard, _)| shard.index() < self.entries.len()) {
            by_shard[shard.index()] = Some(entry);
        }
        self.entries.iter().zip(by_shard).zip(&self.known_by).any(|(pair, &known_by)| match pair {
            (None, _) => false,
            (Some((known, _)), Some(stored)) if stored.epoch >= known.epoch => {
                stored.epoch == known.epoch && stored != known
            }
            (Some(_), _) => known_by < asked_at,
        })
    }

    /// When this node learnt of a shard's entry.
    pub(crate) fn learnt_at(&self, shard: ShardId) -> Option<Time> {
        self.entries[shard.index()].as_ref().map(|&(_, at)| at)
    }

    /// The entries that `is_wanted`, which is told when each was learnt, in groups. The latest come first. An entry grows
    /// with its past, so a group is measured by the `members` that it names.
    pub(crate) fn pages(
        &self,
        members: usize,
        is_wanted: impl Fn(&Entry, Time) -> bool,
    ) -> Vec<Vec<(ShardId, &Entry)>> {
        let mut known: Vec<_> = (0..)
            .zip(&self.entries)
            .filter_map(|(at, known)| Some((at, known.as_ref()?)))
            .filter(|(_, (entry, learnt_at))| is_wanted(entry, *learnt_at))
            .collect();
        known.sort_by_key(|(_, (_, learnt_at))| std::cmp::Reverse(*learnt_at));
        let (mut pages, mut room) = (Vec::<Vec<_>>::new(), 0);
        for (at, (entry, _)) in known {
            let named =
                entry.holders().count() + entry.past.iter().map(|past| past.holders.len()).sum::<usize>();
            // Each size takes about as much room as a member, and so do a worker and a home.
            let named = named + entry.sizing.map_or(0, |sizing| if sizing.resize.is_some() { 3 } else { 1 });
            let named = named + usize::from(entry.worker.is_some() || entry.home.is_some());
            if named > room {
                pages.push(Vec::new());
                room = members;
            }
            room = room.saturating_sub(named);
            pages.last_mut().expect("there is no room before the first").push((ShardId(at), entry));
        }
        pages
    }
}
