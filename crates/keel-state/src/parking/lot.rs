//! Where one worker's parked packets wait, and how each is found by the number of its ticket.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use keel_memory::{Buffer, prefetch_to_write};

use crate::{ShardId, Time};

/// A window may keep so many places, however few packets it has.
const LEAST_PLACES: usize = 64;

/// Where a parked packet's bytes are.
pub(super) enum Stored {
    /// In the buffer that it arrived in.
    InBuffer(Buffer),
    #[expect(clippy::box_collection, reason = "it keeps a packet's place to half a cache line")]
    Copied(Box<Vec<u8>>),
}

impl Stored {
    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::InBuffer(buffer) => buffer,
            Self::Copied(copy) => copy,
        }
    }

    /// What it takes of its shard's room: bytes, and buffers. Buffers are few, so only a copy's place counts.
    #[inline(always)]
    pub fn size(&self) -> (usize, usize) {
        match self {
            Self::InBuffer(buffer) => (buffer.len(), 1),
            Self::Copied(copy) => (PLACE + copy.capacity(), 0),
        }
    }
}

pub(super) struct Parked {
    pub packet: Stored,
    pub stale_at: Time,
    pub shard: ShardId,
    pub headers_len: u8,
    /// Where its flow is counted, if it is.
    pub flow: Option<u16>,
}

impl Parked {
    /// Empties a place if its packet is in a buffer, and returns that.
    #[inline(always)]
    pub fn take_buffer(place: &mut Option<Self>) -> Option<Buffer> {
        match place.take() {
            Some(Self { packet: Stored::InBuffer(buffer), .. }) => Some(buffer),
            other => {
                std::hint::cold_path();
                std::mem::forget(std::mem::replace(place, other));
                None
            }
        }
    }
}

/// The bytes that a packet takes beside its own.
const PLACE: usize = size_of::<Option<Parked>>();

/// The newest packets, of all shards. It is kept short, and so in the cache.
pub(super) struct Window {
    /// Those from `first` to before `next`, each at the low bits of its number, with a gap for each that has left. Its length is a power of two.
    places: Box<[Option<Parked>]>,
    first: u64,
    next: u64,
    /// The packets before this have been prefetched.
    fetched: u64,
}

impl Window {
    pub fn counting_from(first: u64) -> Self {
        Self { places: Box::new([None]), first, next: first, fetched: first }
    }

    /// The number that the next packet will get.
    #[inline(always)]
    pub fn next_number(&self) -> u64 {
        self.next
    }

    /// Gives out so many numbers. Returns the first, and the places, which are to be filled where they lie.
    #[inline(always)]
    pub fn add(&mut self, count: usize) -> (u64, Places<'_>) {
        if self.span() + count > self.places.len() {
            self.resize(LEAST_PLACES.max((self.span() + count).next_power_of_two()));
        }
        let first = self.next;
        self.next += count as u64;
        (first, Places(&mut self.places))
    }

    /// Its places, and what tells whether a number is among them.
    #[inline(always)]
    pub fn places(&mut self) -> (Places<'_>, impl Fn(u64) -> bool + use<>) {
        let (first, span) = (self.first, self.next - self.first);
        (Places(&mut self.places), move |number: u64| number.wrapping_sub(first) < span)
    }

    /// Prefetches the headers of the packets up to some `further` after the one that has this `number`, each of them once.
    #[inline]
    pub fn prefetch_beyond(&mut self, number: u64, further: usize) {
        let (start, end) =
            (self.fetched.max(self.first), number.saturating_add(further as u64).min(self.next));
        if (self.first..self.next).contains(&number) && start < end {
            let mut places = Places(&mut self.places);
            for number in start..end {
                if let Some(Parked { packet: Stored::InBuffer(frame), .. }) = places.at(number) {
                    prefetch_to_write(frame, 0);
                }
            }
            self.fetched = end;
        }
    }

    /// Clears its front of gaps, and takes the packet that is then first if it `is_passed_over`. That is given its number too, and how many
    /// have been given out since.
    #[inline(always)]
    pub fn take_first_if(
        &mut self,
        is_passed_over: impl Fn(&Parked, u64, usize) -> bool,
    ) -> Option<(u64, Parked)> {
        let mut places = Places(&mut self.places);
        self.first = (self.first..self.next).find(|&number| places.at(number).is_some()).unwrap_or(self.next);
        let (first, span) = (self.first, (self.next - self.first) as usize);
        Some((first, places.at(first).take_if(|parked| is_passed_over(parked, first, span))?))
    }

    /// It goes through all its places, so what a stall has needed would keep it out of the cache.
    pub fn shrink(&mut self) {
        if self.places.len() > LEAST_PLACES.max(8 * self.span()) {
            self.resize(self.places.len() / 2);
        }
    }

    #[inline(always)]
    fn span(&self) -> usize {
        (self.next - self.first) as usize
    }

    #[cold]
    #[inline(never)]
    fn resize(&mut self, len: usize) {
        let mut places: Box<[_]> = std::iter::repeat_with(|| None).take(len).collect();
        for number in self.first..self.next {
            *Places(&mut places).at(number) = Places(&mut self.places).at(number).take();
        }
        self.places = places;
    }
}

impl Hash for Window {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.next.hash(hasher);
        for number in self.first..self.next {
            if let Some(parked) = &self.places[number as usize % self.places.len()] {
                (number, parked.packet.bytes()).hash(hasher);
            }
        }
    }
}

/// Those of a window, for a loop to keep in registers.
pub(super) struct Places<'a>(&'a mut [Option<Parked>]);

impl Places<'_> {
    #[inline(always)]
    pub fn at(&mut self, number: u64) -> &mut Option<Parked> {
        let mask = self.0.len() - 1;
        &mut self.0[number as usize & mask]
    }

    /// For a number that has just been given out.
    #[inline(always)]
    pub fn fill(&mut self, number: u64, parked: Parked) {
        let gap = self.at(number).replace(parked);
        debug_assert!(gap.is_none());
        std::mem::forget(gap);
    }
}

/// One shard's packets whose verdicts would come out of turn, by their numbers. One that has left keeps its place for a while.
#[derive(Default)]
pub(super) struct Stragglers(VecDeque<(u64, Option<Parked>)>);

impl Stragglers {
    /// Its number must be higher than theirs.
    pub fn push(&mut self, number: u64, parked: Parked) {
        self.0.push_back((number, Some(parked)));
    }

    /// The same for all of the `others`.
    pub fn append(&mut self, others: &mut Self) {
        self.0.extend(others.0.drain(..).filter(|(_, parked)| parked.is_some()));
    }

    pub fn take(&mut self, number: u64) -> Option<Parked> {
        let at = self.0.binary_search_by_key(&number, |&(number, _)| number).ok()?;
        self.0[at].1.take()
    }

    /// Takes the oldest, if it goes stale before `limit`.
    pub fn take_oldest_before(&mut self, limit: Time) -> Option<Parked> {
        let is_over =
            |(_, parked): &mut (u64, Option<Parked>)| parked.as_ref().is_none_or(|it| it.stale_at < limit);
        std::iter::from_fn(|| self.0.pop_front_if(is_over)).find_map(|(_, parked)| parked)
    }
}

impl Hash for Stragglers {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        Vec::from_iter(self.0.iter().filter_map(|(number, it)| Some((number, it.as_ref()?.packet.bytes()))))
            .hash(hasher);
    }
}
