//! Circular, doubly linked lists, whose nodes are numbers. A node is in one list at a time, and at first in one of its own.

use keel_memory::{Flat, prefetch_element};

/// For each node, the one before and the one after. Each is stored by exclusive or with the node's own number, so that all zeros will do.
pub(super) struct Links(Flat<[u32; 2]>);

const BEFORE: usize = 0;
const AFTER: usize = 1;

impl Links {
    pub const BYTES_PER_NODE: usize = size_of::<[u32; 2]>();

    pub fn new(nodes: usize) -> Self {
        Self(Flat::zeroed(nodes))
    }

    /// Which of so many `lists` is that of a `key`.
    #[inline(always)]
    pub fn pick(key: u64, lists: u32) -> u32 {
        let round = |value: u64| (value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (((round(round(key)) >> 32) * u64::from(lists)) >> 32) as u32
    }

    pub fn touch(&mut self) {
        self.0.touch();
    }

    #[inline(always)]
    pub fn prefetch(&self, node: u32) {
        prefetch_element(&self.0, node as usize);
    }

    #[inline(always)]
    pub fn next(&self, node: u32) -> u32 {
        self.get(node, AFTER)
    }

    /// Once round the list of a node, from that node on.
    pub fn from(&self, first: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(first), move |&node| Some(self.next(node)).filter(|&it| it != first))
    }

    /// The `node` must be in a list of its own.
    #[inline(always)]
    pub fn insert_before(&mut self, node: u32, anchor: u32) {
        self.join(self.get(anchor, BEFORE), node);
        self.join(node, anchor);
    }

    #[inline(always)]
    pub fn remove(&mut self, node: u32) {
        self.join(self.get(node, BEFORE), self.next(node));
        self.join(node, node);
    }

    #[inline(always)]
    fn get(&self, node: u32, side: usize) -> u32 {
        self.0[node as usize][side] ^ node
    }

    #[inline(always)]
    fn join(&mut self, before: u32, after: u32) {
        self.0[before as usize][AFTER] = after ^ before;
        self.0[after as usize][BEFORE] = before ^ after;
    }
}
