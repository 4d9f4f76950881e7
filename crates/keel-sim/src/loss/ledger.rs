//! The faults that were injected since the cluster was last whole, and whether they could have destroyed every copy of
//! a shard. The processes that have ended are known without Keel's word. With three copies, Keel's proposals say which
//! pairs of holders to consider, and the faults say whether each had to be alone.

use std::collections::BTreeSet;

use keel_state::Member;

pub struct Ledger {
    copies: usize,
    nodes: usize,
    /// The processes that have lost their memory.
    ended: Vec<Member>,
    /// The links that a fault has touched, each with its lower node first.
    impaired: BTreeSet<(usize, usize)>,
    /// With three copies: two processes that ran a shard alone, when the faults had left them no third.
    pairs: Vec<[Member; 2]>,
}

impl Ledger {
    pub fn new(copies: usize, nodes: usize) -> Self {
        let mut ledger =
            Self { copies, nodes, ended: Vec::new(), impaired: BTreeSet::new(), pairs: Vec::new() };
        // No node has started.
        (0..nodes).for_each(|node| ledger.impair_node(node));
        ledger
    }

    /// Every shard has all its copies, so no end so far can excuse a loss.
    pub fn clear(&mut self) {
        self.ended.clear();
        self.pairs.clear();
    }

    /// Every link works. That can be long after its fault, since Keel holds down a path that has lost datagrams.
    pub fn mend_links(&mut self) {
        self.impaired.clear();
    }

    pub fn note_end(&mut self, member: Member) {
        self.ended.push(member);
        self.impair_node(member.node.index());
    }

    pub fn impair_link(&mut self, one: usize, other: usize) {
        self.impaired.insert((one.min(other), one.max(other)));
    }

    pub fn impair_node(&mut self, node: usize) {
        (0..self.nodes).for_each(|other| self.impair_link(node, other));
    }

    /// Two processes are to run a shard alone. That counts only if faults lie between every other node and one of them.
    pub fn note_pair(&mut self, pair: [Member; 2]) {
        let nodes = pair.map(|member| member.node.index());
        let is_out_of_reach = |third: usize| {
            nodes.iter().any(|&it| it == third || self.impaired.contains(&(it.min(third), it.max(third))))
        };
        if (0..self.nodes).all(is_out_of_reach) && !self.has_pair(&pair) {
            self.pairs.push(pair);
        }
    }

    /// Whether the faults explain why a shard has no holders but these two.
    pub fn has_pair(&self, holders: &[Member]) -> bool {
        self.pairs.iter().any(|pair| pair.iter().all(|member| holders.contains(member)))
    }

    pub fn ended(&self) -> &[Member] {
        &self.ended
    }

    /// Whether a shard may have lost its flows, given that the process `next` ends too.
    pub fn permits_loss(&self, next: Option<Member>) -> bool {
        let ended: Vec<_> = self.ended.iter().copied().chain(next).collect();
        ended.len() >= self.copies || self.has_pair(&ended)
    }
}

#[cfg(test)]
mod tests {
    use keel_state::NodeId;

    use super::*;

    fn run_of(node: u16) -> Member {
        Member { node: NodeId(node), incarnation: 1 }
    }

    fn whole(copies: usize) -> Ledger {
        let mut ledger = Ledger::new(copies, 4);
        ledger.mend_links();
        ledger
    }

    #[test]
    fn only_as_many_ends_as_there_are_copies_permit_a_loss() {
        let mut ledger = whole(2);
        (0..4).for_each(|node| ledger.impair_node(node));
        ledger.note_end(run_of(0));
        assert!(!ledger.permits_loss(None));
        assert!(ledger.permits_loss(Some(run_of(1))));
        ledger.clear();
        assert!(!ledger.permits_loss(Some(run_of(1))));
    }

    #[test]
    fn two_holders_of_three_count_only_if_faults_left_them_alone() {
        let mut ledger = whole(3);
        ledger.impair_node(2);
        ledger.note_pair([run_of(0), run_of(1)]);
        assert!(!ledger.has_pair(&[run_of(0), run_of(1)]));

        ledger.impair_link(3, 0);
        ledger.note_pair([run_of(0), run_of(1)]);
        ledger.note_end(run_of(1));
        assert!(ledger.permits_loss(Some(run_of(0))));
        assert!(!ledger.permits_loss(Some(run_of(2))));
    }
}
