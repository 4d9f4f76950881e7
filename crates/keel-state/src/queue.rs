//! A bounded queue of packets, in one buffer.

use keel_memory::append;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Splice;

/// Packets in the order they came, each with a label of type `L`.
pub(crate) struct PacketQueue<L> {
    /// For each packet its length, its label and its bytes.
    bytes: Vec<u8>,
    head: usize,
    /// It can fall a little below zero, since a packet may grow once it has been admitted.
    limit: isize,
    /// Packets that were [offered](Self::offer) and found no room, for whoever counts them to take.
    pub turned_away: usize,
    labels: std::marker::PhantomData<L>,
}

impl<L: FromBytes + IntoBytes + Immutable> PacketQueue<L> {
    const OVERHEAD: usize = size_of::<u16>() + size_of::<L>();

    /// The buffer grows to the most that was ever queued, which is far below `limit` in normal times.
    pub fn new(limit: usize) -> Self {
        Self {
            bytes: Vec::new(),
            head: 0,
            limit: limit.try_into().unwrap_or(isize::MAX),
            turned_away: 0,
            labels: std::marker::PhantomData,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    #[inline]
    pub fn has_room_for(&self, packet: &[u8]) -> bool {
        packet.len() <= u16::MAX.into() && self.has_room_for_all(1, packet.len())
    }

    /// Whether so many `packets` would fit, which have so many `bytes` together.
    #[inline(always)]
    pub fn has_room_for_all(&self, packets: usize, bytes: usize) -> bool {
        (self.bytes.len() - self.head + packets * Self::OVERHEAD + bytes) as isize <= self.limit
    }

    /// Counts so many `packets` that wait elsewhere against its limit, as if they and their `bytes` were here.
    #[inline(always)]
    pub fn set_aside(&mut self, packets: usize, bytes: usize) {
        self.limit -= (packets * Self::OVERHEAD + bytes) as isize;
    }

    /// Stops counting them.
    #[inline(always)]
    pub fn take_back(&mut self, packets: usize, bytes: usize) {
        self.limit += (packets * Self::OVERHEAD + bytes) as isize;
    }

    /// Queues a copy of `packet`. `label` may change the copy, and withdraws it by returning an error.
    #[inline(always)]
    pub fn push<E>(&mut self, packet: &[u8], label: impl FnOnce(&mut [u8]) -> Result<L, E>) -> Result<(), E> {
        // A length that was cut short would have the rest of this packet taken for others, labels and all.
        let len = u16::try_from(packet.len()).expect("the caller has checked for room");
        let start = self.bytes.len();
        let entry = append(&mut self.bytes, &[0; 32][..Self::OVERHEAD], packet);
        let (overhead, copy) = entry.split_at_mut(Self::OVERHEAD);
        overhead[..size_of::<u16>()].copy_from_slice(&len.to_le_bytes());
        match label(copy) {
            Ok(label) => overhead[size_of::<u16>()..].copy_from_slice(label.as_bytes()),
            Err(error) => {
                self.bytes.truncate(start);
                return Err(error);
            }
        }
        Ok(())
    }

    /// Queues a label with no bytes.
    #[inline(always)]
    pub fn push_label(&mut self, label: L) {
        let Ok(()) = self.push(&[], |_| Ok::<_, std::convert::Infallible>(label));
    }

    /// Changes the newest packet, which has `len` bytes.
    #[inline(always)]
    pub fn splice_newest(&mut self, len: usize, splice: &Splice) {
        let start = self.bytes.len() - len;
        splice.apply_to_copy(&mut self.bytes, start);
        let len = u16::try_from(self.bytes.len() - start).expect("no function makes a packet that long");
        self.bytes[start - Self::OVERHEAD..][..size_of::<u16>()].copy_from_slice(&len.to_le_bytes());
    }

    /// Queues a copy of `packet` if there is room, and returns whether there was.
    pub fn offer(&mut self, packet: &[u8], label: L) -> bool {
        let fits = self.has_room_for(packet) && self.push(packet, |_| Ok::<_, ()>(label)).is_ok();
        self.turned_away += usize::from(!fits);
        fits
    }

    /// The packets, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (L, &[u8])> {
        let mut rest = &self.bytes[self.head..];
        std::iter::from_fn(move || {
            let (label, packet);
            (label, packet, rest) = Self::split_first(rest)?;
            Some((label, packet))
        })
    }

    #[inline(always)]
    fn split_first(queued: &[u8]) -> Option<(L, &[u8], &[u8])> {
        let (len, after) = queued.split_first_chunk()?;
        let (label, after) = L::read_from_prefix(after).ok()?;
        let (packet, after) = after.split_at(u16::from_le_bytes(*len).into());
        Some((label, packet, after))
    }

    /// Removes packets from the front for as long as `take` returns true.
    #[inline]
    pub fn pop_while(&mut self, mut take: impl FnMut(L, &[u8]) -> bool) {
        let mut rest = &self.bytes[self.head..];
        while let Some((label, packet, after)) = Self::split_first(rest)
            && take(label, packet)
        {
            rest = after;
        }
        self.head = self.bytes.len() - rest.len();
        // Going back to the start keeps the buffer in the cache. Waiting until little is left makes it cheap.
        if self.head >= 4 * (self.bytes.len() - self.head) {
            self.bytes.drain(..self.head);
            self.head = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_order_and_its_bound() {
        let mut queue = PacketQueue::<u8>::new(40);
        let mut next = 0..;
        let mut seen = Vec::new();
        for _ in 0..50 {
            while queue.has_room_for(&[0; 7]) {
                assert_eq!(queue.push(&[0; 7], |_| Err("withdrawn")), Err("withdrawn"));
                queue.push(&[0; 7], |_| next.next().ok_or(())).unwrap();
            }
            assert_eq!(queue.iter().count(), 4);
            let wanted = seen.len() + 3;
            queue.pop_while(|label, _| seen.len() < wanted && (seen.push(label), true).1);
        }
        assert_eq!(seen, (0..150).collect::<Vec<u8>>());
    }
}
