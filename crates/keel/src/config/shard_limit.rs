//! How many shards a node may hold, if they are to be taken over within 300 ms.
//!
//! Each shard that a failed node held needs a rewrite of its entry, and etcd makes those one after another. On a busy machine 200 added
//! nothing that could be seen, and 400 added 200 ms or more (journal/bugs/cluster-many-shards-slow-takeover.md).

/// The most copies of shards for each node of a new cluster.
const COPIES_AT_FOUNDING: usize = 200;
/// Beyond this many on one node, `keel status` warns. Placement is not quite even, and nodes fail.
pub(crate) const MOST_COPIES_ON_NODE: usize = 256;
/// A smaller cluster outlasts no failure, however few its shards.
const LEAST_NODES: usize = 3;

/// The most shards that a new cluster of so many nodes may have.
pub(crate) fn most_shards(nodes: usize, copies: usize) -> usize {
    nodes.max(LEAST_NODES) * COPIES_AT_FOUNDING / copies
}

/// How many nodes a new cluster needs, if its shards are too many for the smallest.
pub(crate) fn nodes_needed(shards: usize, copies: usize) -> Option<usize> {
    Some((shards * copies).div_ceil(COPIES_AT_FOUNDING)).filter(|&nodes| nodes > LEAST_NODES)
}

/// Why so many shards cannot be had on so few nodes, if they cannot. `setting` is what the count of shards is called.
pub(crate) fn refusal(setting: &str, shards: usize, copies: usize, nodes: usize) -> Option<String> {
    let needed = nodes_needed(shards, copies).filter(|&needed| nodes < needed)?;
    Some(format!(
        "`{setting}` is {shards}, and among {nodes} nodes a takeover of so many would take over 300 ms; set it to {} or less, or \
         have {needed} nodes",
        most_shards(nodes, copies)
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_remedy_that_a_refusal_names_is_accepted() {
        for (nodes, copies) in (1..100).flat_map(|nodes| [(nodes, 2), (nodes, 3)]) {
            let most = most_shards(nodes, copies);
            assert_eq!(refusal("shards", most, copies, nodes), None);
            assert!(refusal("shards", most + 1, copies, nodes).is_some());
            assert_eq!(refusal("shards", most + 1, copies, nodes_needed(most + 1, copies).unwrap()), None);
        }
    }
}
