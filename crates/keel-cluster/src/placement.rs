//! Where each shard should be: a pure function of the registered nodes.
//!
//! Each shard ranks all nodes, and belongs on the first few that are up. So a failure moves only the failed
//! node's shards, and the backup that takes over is already where the shard belongs.

use keel_state::{NodeId, ShardId};

/// How many peers back up one node's shards. Few fill batches; many spread the load of a failure.
const WIDTH: usize = 4;

/// The ranking of nodes for every shard.
#[derive(Clone, Debug)]
pub struct Placement {
    nodes: Vec<NodeId>,
    shards: usize,
}

impl Placement {
    /// `nodes` are all that have registered, up or not, in order of id.
    pub fn new(nodes: impl IntoIterator<Item = NodeId>, shards: usize) -> Self {
        Self { nodes: nodes.into_iter().collect(), shards }
    }

    /// Every node once, the best owner for `shard` first.
    pub fn ranking(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        let count = self.nodes.len();
        // A node owns a run of consecutive shards, which therefore spread evenly over its workers.
        let owner = shard.index() * count / self.shards;
        let turn = shard.index() - (owner * self.shards).div_ceil(count.max(1));
        // Its shards take turns among the nodes that follow it on a ring. The next choice takes turns as well,
        // so that the copies made after a failure come from and go to many nodes.
        let width = WIDTH.min(count.saturating_sub(1));
        let offset = move |rank| match rank {
            0 => 0,
            1 => 1 + turn % width,
            _ if rank <= width => 1 + (turn + 1 + (turn / width + rank) % (width - 1)) % width,
            _ => rank,
        };
        (0..count).map(move |rank| self.nodes[(owner + offset(rank)) % count])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holders(nodes: u16, shards: u16, down: u16, rank: usize) -> Vec<usize> {
        let placement = Placement::new((0..nodes).map(NodeId), shards.into());
        let mut counts = vec![0; nodes.into()];
        for shard in (0..shards).map(ShardId) {
            counts[placement.ranking(shard).filter(|node| node.0 != down).nth(rank).unwrap().index()] += 1;
        }
        counts
    }

    #[test]
    fn ranks_every_node_once() {
        for (nodes, shards) in (0..12).flat_map(|nodes| [1, 5, 48, 100].map(|shards| (nodes, shards))) {
            let placement = Placement::new((0..nodes).map(NodeId), shards.into());
            for shard in (0..shards).map(ShardId) {
                let mut ranking: Vec<_> = placement.ranking(shard).collect();
                ranking.sort();
                assert_eq!(ranking, placement.nodes);
            }
        }
    }

    #[test]
    fn is_even_before_and_after_a_failure() {
        for rank in [0, 1] {
            assert_eq!(holders(4, 48, 9, rank), [12; 4]);
            assert_eq!(holders(4, 48, 1, rank), [16, 0, 16, 16]);
            assert_eq!(holders(48, 576, 99, rank), [12; 48]);
        }
    }
}
